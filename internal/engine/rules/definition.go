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
