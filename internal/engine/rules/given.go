package rules

import (
	"slices"
	"strings"
)

// given reads the pattern that a trigger's past must match for the trigger to have an instance. It returns the names
// that the pattern binds, after the trigger's.
func (r *reader) given(f field, rule *Rule, trigger bindings) bindings {
	trigger.names = slices.Clone(trigger.names)
	rule.Given = &Rule{Name: rule.Name, Kind: Require, When: rule.When, Pattern: r.pattern(f, Require, &trigger)}
	return trigger
}

// shareWhere reads "where" for a rule with a Given, which gets the parts that read its names.
func (r *reader) shareWhere(f field, rule *Rule, names bindings) {
	all := bindings{names: slices.Concat(names.names, names.given), complete: names.complete}
	where := r.where(f, all, true)
	if where == nil {
		return
	}
	ofGiven := func(in input) bool { return slices.Contains(names.given, in.name) }
	ofDemand := func(in input) bool { return !ofGiven(in) && (rule.When == nil || in.name != rule.When.Name) }
	for _, c := range where.conditions {
		switch {
		case !slices.ContainsFunc(c.inputs, ofGiven):
			rule.addCondition(c)
		case !slices.ContainsFunc(c.inputs, ofDemand):
			rule.Given.addCondition(c)
		default:
			r.report(startOf(f.value), "a part of where reads names of both given and "+rule.Kind.String()+": "+c.source,
				`given only chooses triggers, so compare each side with the trigger, and join the parts with "&&"`)
		}
	}
}

func (r *Rule) addCondition(c *Condition) {
	if r.Where == nil {
		r.Where = &Where{}
	} else {
		r.Where.Source += " && "
	}
	if strings.Contains(c.source, " || ") || strings.Contains(c.source, " ? ") {
		r.Where.Source += "(" + c.source + ")"
	} else {
		r.Where.Source += c.source
	}
	r.Where.conditions = append(r.Where.conditions, c)
}
