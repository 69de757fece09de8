package rules

import "fmt"

// Definition writes the rule on one line, without its name and labels.
func (r *Rule) Definition() string {
	text := fmt.Sprintf("%v %s", r.Kind, r.demandText())
	if r.Given != nil {
		text = fmt.Sprintf("given %s, %s", r.Given.demandText(), text)
	}
	if r.When != nil {
		text = fmt.Sprintf("when %v, %s", r.When, text)
	}
	if r.AnyOrder {
		text += " in any order"
	}
	switch {
	case r.Unlinked:
		text += ", waiting " + r.WithinText() + " for unlinked events"
	case r.Waits():
		text += " within " + r.WithinText()
	}
	return text
}

func (r *Rule) demandText() string {
	if r.Where == nil {
		return r.Demand() + r.ScopeText()
	}
	return r.Demand() + " where " + r.Where.Source + r.ScopeText()
}

// fullDefinition is Definition with the options that it leaves out.
func (r *Rule) fullDefinition() string {
	text := r.Definition()
	if r.Window != nil {
		text += ", window by " + r.Window.Source
	}
	if r.Stated != nil {
		text += ", at most " + FormatDuration(r.Within)
	}
	if !r.Unordered && r.mayBeUnordered() {
		text += ", unordered ignore"
	}
	return text
}

func (r *Rule) mayBeUnordered() bool {
	return r.Kind == Forbid || r.Kind == Assert && r.Assertion != nil && len(r.Assertion.Totals) > 0
}
