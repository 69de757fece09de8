package ruletest

import (
	"fmt"
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// Warning is something in valid rules that is probably not what their author meant.
type Warning struct {
	Entity  string `json:"entity"`
	Rule    string `json:"rule,omitempty"`
	Line    int    `json:"line,omitempty"`
	Message string `json:"message"`
}

func (w Warning) String() string {
	if w.Rule == "" {
		return fmt.Sprintf("entity %q: %s", w.Entity, w.Message)
	}
	return fmt.Sprintf("line %d: rule %q: %s", w.Line, w.Rule, w.Message)
}

type warnings []Warning

// add notes a warning about a rule, or about the whole entity if rule is nil.
func (ws *warnings) add(entity *rules.Entity, rule *rules.Rule, format string, args ...any) {
	w := Warning{Entity: entity.Name, Message: fmt.Sprintf(format, args...)}
	if rule != nil {
		w.Rule, w.Line = rule.Name, rule.Line
	}
	if !slices.Contains(*ws, w) {
		*ws = append(*ws, w)
	}
}

// Lint looks for likely mistakes in the rules alone. It takes the entities whose "ends" another set gives.
func Lint(set *rules.Set, endedElsewhere ...string) []Warning {
	var ws warnings
	for _, entity := range set.Entities() {
		if len(entity.Rules) == 0 {
			ws.add(entity, nil, "it has no rules")
		}
		if len(entity.Ends) == 0 && !slices.Contains(endedElsewhere, entity.Name) {
			ws.add(entity, nil, `it has no "ends", so every key counts as live until it has been idle for --retain-idle`)
		}
		ws.nearTypes(entity)
		for i, rule := range entity.Rules {
			ws.selfRequirement(entity, rule)
			ws.hoarding(entity, rule)
			for _, earlier := range entity.Rules[:i] {
				ws.overlap(entity, rule, earlier)
			}
		}
	}
	return ws
}

// nearTypes warns where the less used of two almost equal types is named.
func (ws *warnings) nearTypes(entity *rules.Entity) {
	for i, a := range entity.NamedTypes() {
		for _, b := range entity.Types[:i] {
			if !rules.OneSlipApart(a.Name, b.Name) {
				continue
			}
			rare, common := a, b
			if len(a.Roles) > len(b.Roles) {
				rare, common = b, a
			}
			if len(rare.Roles) == 0 {
				ws.add(entity, nil, "%q has %s, which is almost %s: is it a typing error?", listOf(rare), rare.Label, common.Label)
			} else {
				ws.add(entity, rare.Roles[0].Rule, "type %s is almost %s: is it a typing error?", rare.Label, common.Label)
			}
		}
	}
}

// listOf names the field of the entity that lists a type.
func listOf(t *rules.Type) string {
	if t.Starts {
		return "starts"
	}
	return "ends"
}

// selfRequirement warns about a rule that a key's first trigger must break.
func (ws *warnings) selfRequirement(entity *rules.Entity, rule *rules.Rule) {
	if rule.Kind != rules.Require || rule.When.Guard != nil || rule.Given != nil {
		return
	}
	for _, step := range slices.Concat(rule.Pattern.Chains...) {
		if (rule.When.Any || !step.Term.Any) && !slices.ContainsFunc(step.Term.Types, func(t string) bool { return !rule.When.HasType(t) }) {
			ws.add(entity, rule, "a key's first %s can never satisfy it: the pattern needs an earlier %s, and the trigger is not in its own past",
				rule.When, step.Term)
		}
	}
}

// hoarding warns about a rule whose needs grow with a key that never ends.
func (ws *warnings) hoarding(entity *rules.Entity, rule *rules.Rule) {
	if term := rule.Hoarded(); term != nil && len(entity.Ends) == 0 {
		ws.add(entity, rule, `it needs every different value that %s has ever had on a key, so past about 20,000 of them its verdicts may be "limit": a "window" or "since" bounds that`, term.Label)
	}
}

func (ws *warnings) overlap(entity *rules.Entity, rule, earlier *rules.Rule) {
	if body(rule) != body(earlier) {
		return
	}
	if rule.Kind == earlier.Kind {
		ws.add(entity, rule, "it says the same as rule %q", earlier.Name)
	} else {
		ws.add(entity, rule, "it is the opposite of rule %q, so every trigger violates one of them", earlier.Name)
	}
}

// body is the same for a rule and its opposite.
func body(rule *rules.Rule) string {
	other := *rule
	if other.Kind == rules.Forbid {
		other.Kind = rules.Require
	}
	return other.Definition()
}
