package ruletest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/explain"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// none is the expectation that there is no verdict.
const none = "none"

var unordered = verdict.Unordered.String()

// expectation is what one instance, or all of a rule's, should get.
type expectation struct {
	verdict.Instance        // a zero Trigger covers every instance of the rule
	want             string // an outcome, a reason for being inconclusive, or none
	unlinked         bool   // the rule says "unordered" of single triggers
}

func (x expectation) covers(v verdict.Verdict) bool {
	// The instance that says "unordered" is one of its own, beside those of the triggers.
	if !x.unlinked && (x.want == unordered) != (v.Reason == verdict.Unordered) {
		return false
	}
	return v.Rule == x.Rule && (x.Trigger == event.ID{} || x.Trigger == v.Trigger)
}

func (x expectation) accepts(v verdict.Verdict) bool {
	return x.want == v.Outcome.String() || x.want == v.Reason.String()
}

func parseExpectations(entity *rules.Entity, h *history, expect map[string]any) ([]expectation, error) {
	if len(expect) == 0 {
		return nil, fmt.Errorf(`it has no "expect"; to say that a rule gives no verdict, write RULE: %s`, none)
	}
	var names []string
	for _, rule := range entity.Rules {
		names = append(names, rule.Name)
	}
	var all []expectation
	for _, rule := range slices.Sorted(maps.Keys(expect)) {
		if rule != verdict.Monitor && !slices.Contains(names, rule) {
			return nil, fmt.Errorf("expect: there is no rule %q, only %s", rule, strings.Join(names, ", "))
		}
		some, err := parseExpectation(h, rule, expect[rule])
		if err != nil {
			return nil, fmt.Errorf("expect: %s: %w", rule, err)
		}
		for _, x := range some {
			x.unlinked = rule != verdict.Monitor && entity.Rules[slices.Index(names, rule)].Unlinked
			all = append(all, x)
		}
	}
	return all, nil
}

func parseExpectation(h *history, rule string, value any) (all []expectation, err error) {
	byTrigger, ok := value.(map[string]any)
	if !ok || len(byTrigger) == 0 {
		want, err := parseWant(value)
		return []expectation{{Instance: verdict.Instance{Rule: rule}, want: want}}, err
	}
	for _, name := range slices.Sorted(maps.Keys(byTrigger)) {
		if wanted, ok := byTrigger[name].(bool); ok && name == unordered {
			if wanted {
				all = append(all, expectation{Instance: verdict.Instance{Rule: rule}, want: unordered})
			}
			continue
		}
		i, err := h.find(name)
		if err != nil {
			return nil, fmt.Errorf("a trigger must be one of the events: %w", err)
		}
		want, err := parseWant(byTrigger[name])
		if err != nil {
			return nil, err
		}
		all = append(all, expectation{Instance: verdict.Instance{Rule: rule, Trigger: h.events[i].ID}, want: want})
	}
	return all, nil
}

func parseWant(value any) (string, error) {
	want, _ := value.(string)
	_, notOutcome := verdict.ParseOutcome(want)
	reason, _ := verdict.ParseReason(want)
	if want != none && notOutcome != nil && reason < verdict.MissingEvent {
		return "", fmt.Errorf("%v is not satisfied, violated, inconclusive, %s, or a reason such as overdue", value, none)
	}
	return want, nil
}

// compare lists the differences. A verdict that nothing covers may only be satisfied.
func compare(entity *rules.Entity, h *history, expectations []expectation, verdicts []verdict.Verdict) (failures []Failure) {
	fail := func(instance verdict.Instance, want, got string, why ...string) {
		f := Failure{Rule: instance.Rule, Want: want, Got: got, Details: why}
		if i := h.index(instance.Trigger); i >= 0 {
			f.Trigger, f.Details = h.label(i), append(f.Details, h.around(i)...)
		}
		failures = append(failures, f)
	}
	for _, v := range verdicts {
		got := v.Outcome.String()
		if v.Outcome == verdict.Inconclusive {
			got += " (" + v.Reason.String() + ")"
		}
		i := slices.IndexFunc(expectations, func(x expectation) bool { return x.covers(v) })
		if i < 0 && v.Outcome != verdict.Satisfied {
			fail(v.Instance, "satisfied or "+none, got, whyVerdict(entity, h, v)...)
		} else if i >= 0 && !expectations[i].accepts(v) {
			fail(v.Instance, expectations[i].want, got, whyVerdict(entity, h, v)...)
		}
	}
	for _, x := range expectations {
		if x.want != none && !slices.ContainsFunc(verdicts, x.covers) {
			fail(x.Instance, x.want, "no verdict", whyNoVerdict(entity, x))
		}
	}
	return failures
}

// whyVerdict returns a verdict's message, and then the attribute values that stood in the way, which no message holds.
func whyVerdict(entity *rules.Entity, h *history, v verdict.Verdict) []string {
	in := explain.Input{Rules: entity, Monitor: schema.Monitor{Verdicts: []verdict.Verdict{v}}}
	for _, e := range h.arrivals(asWritten(len(h.events))) {
		in.Arrivals = append(in.Arrivals, explain.Arrival{Event: e})
	}
	lines := []string{v.Message}
	for _, finding := range explain.Explain(&in).Findings {
		for _, cause := range finding.Causes {
			if finding.VerdictID == v.ID() && slices.Contains([]schema.CauseKind{schema.GuardFailed, schema.WhereFailed, schema.AssertFailed}, cause.Kind) {
				lines = append(lines, cause.Text)
			}
		}
	}
	return lines
}

// whyNoVerdict explains the silence of a rule.
func whyNoVerdict(entity *rules.Entity, x expectation) string {
	i := slices.IndexFunc(entity.Rules, func(r *rules.Rule) bool { return r.Name == x.Rule })
	switch {
	case i < 0:
		return "the monitor missed nothing"
	case entity.Rules[i].Unlinked:
	case x.want == unordered && !entity.Rules[i].Unordered:
		return "the rule does not report unlinked events"
	case x.want == unordered:
		return "nothing that the rule forbids or totals is concurrent with a trigger"
	case entity.Rules[i].When == nil:
		return fmt.Sprintf("nothing matches %s; a never rule that holds gives no verdict, so expect %s", entity.Rules[i].Pattern, none)
	}
	why := fmt.Sprintf("the trigger, %s, did not match or did not arrive", entity.Rules[i].When)
	if given := entity.Rules[i].Given; given != nil {
		why += fmt.Sprintf(", or its past has no match of given, %s", given.Pattern)
	}
	return why
}
