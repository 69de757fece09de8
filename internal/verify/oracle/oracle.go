// Package oracle evaluates rules by brute force, to test the monitor against.
//
// It holds a key's whole history, works out every event's past, and tries every
// way to give events to terms. It shares no evaluation code with the rules and
// monitor packages, and is written to be plainly right, not fast.
package oracle

import (
	"fmt"
	"slices"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Evaluate compiles a rules file and evaluates it on events.
func Evaluate(rulesYAML []byte, events []event.Event) ([]verdict.Verdict, error) {
	rules, err := Compile(rulesYAML)
	if err != nil {
		return nil, err
	}
	return rules.Evaluate(events)
}

// Evaluate returns the verdicts for events that arrive in the given order, as if
// all timeouts ran out after the last one. Verdicts have no message. Keys come
// in the order of their first events. The events need not be sealed.
func (r *Rules) Evaluate(events []event.Event) ([]verdict.Verdict, error) {
	type name struct{ entity, key string }
	var names []name
	byName := map[name][]*event.Event{}
	for i := range events {
		e := &events[i]
		if _, ok := r.entities[e.Entity]; !ok {
			return nil, fmt.Errorf("event %d: entity %q has no rules", i+1, e.Entity)
		}
		n := name{e.Entity, e.Key}
		if byName[n] == nil {
			names = append(names, n)
		}
		byName[n] = append(byName[n], e)
	}
	var all []verdict.Verdict
	for _, n := range names {
		for _, v := range r.judgeKey(n.entity, byName[n]) {
			v.Entity, v.Key = n.entity, n.key
			all = append(all, v)
		}
	}
	return all, nil
}

func (r *Rules) judgeKey(entity string, events []*event.Event) []verdict.Verdict {
	h := record(events)
	if h.noteStarts(r.starts[entity]); !r.settles(entity, h) {
		return judge(r.entities[entity], h)
	}
	sure := record(events)
	sure.noteStarts(r.starts[entity])
	for _, n := range sure.nodes {
		n.unsure = false
	}
	return judgeSettled(r.entities[entity], h, sure)
}

// judge gives one key's verdicts. Of several causes for the "*" verdict, a drop
// or a conflict goes first, then a match that doubt may hide, then an unknown in a never rule, then a gap.
func judge(rules []*rule, h *history) []verdict.Verdict {
	var out []verdict.Verdict
	var hidden, unknowns []verdict.Reason
	for _, r := range rules {
		verdicts, isUnknown := r.judge(h)
		if r.shadow {
			out = append(out, r.onTrial(h, verdicts, isUnknown)...)
			continue
		}
		if out = append(out, verdicts...); r.mayMissMatch(h) {
			hidden = append(hidden, verdict.Unsure)
		}
		if isUnknown {
			unknowns = append(unknowns, verdict.RuleError)
		}
	}
	causes := slices.Concat(h.causes, hidden, unknowns)
	for _, n := range h.nodes {
		if !n.ready {
			causes = append(causes, verdict.MissingEvent)
			break
		}
	}
	if len(causes) > 0 {
		out = append(out, verdict.Verdict{Instance: verdict.Instance{Rule: verdict.Monitor}, Outcome: verdict.Inconclusive, Reason: causes[0]})
	}
	return out
}

// judge gives a rule's verdicts on one key, and says whether a never rule hangs on an unknown.
func (r *rule) judge(h *history) (out []verdict.Verdict, isUnknown bool) {
	if r.kind == never {
		found := r.search(h, nil)
		if found == yes {
			out = append(out, r.verdict(event.ID{}, verdict.Violated, verdict.Match))
		}
		return out, found == unknown
	}
	for _, n := range h.nodes {
		if guard := r.when.matches(n, nil); guard != no && (!n.ready || n.neededDrop || r.applies(h, n) != no) {
			outcome, why := r.decide(h, n, guard)
			out = append(out, r.verdict(n.ID, outcome, why))
		}
	}
	if r.unordered && slices.ContainsFunc(h.nodes, func(n *node) bool { return r.races(h, n) }) {
		out = append(out, r.verdict(event.ID{}, verdict.Inconclusive, verdict.Unordered))
	}
	return out, false
}

// onTrial adds what would have marked the key to a shadow rule's verdicts, unless its instance with no trigger has one.
func (r *rule) onTrial(h *history, out []verdict.Verdict, isUnknown bool) []verdict.Verdict {
	if !isUnknown && !r.mayMissMatch(h) || slices.ContainsFunc(out, func(v verdict.Verdict) bool { return v.Trigger.Seq == 0 }) {
		return out
	}
	why := verdict.RuleError
	if slices.ContainsFunc(h.nodes, func(n *node) bool { return n.ready && n.unsure }) {
		why = verdict.Unsure
	}
	return append(out, r.verdict(event.ID{}, verdict.Inconclusive, why))
}

func (r *rule) verdict(trigger event.ID, o verdict.Outcome, why verdict.Reason) verdict.Verdict {
	return verdict.Verdict{Instance: verdict.Instance{Rule: r.name, Trigger: trigger}, Outcome: o, Reason: why, Shadow: r.shadow}
}

// races reports whether n is a ready, sure trigger for which the rule is unordered.
func (r *rule) races(h *history, n *node) bool {
	switch {
	case !n.ready || r.when.matches(n, nil) != yes || r.applies(h, n) != yes:
		return false
	case r.kind == assert:
		return r.racesWithTotalled(h, n)
	}
	return r.racesWithMatch(h, n)
}

// decide gives the verdict for one trigger, whose guard is yes or unknown.
func (r *rule) decide(h *history, trigger *node, guard truth) (verdict.Outcome, verdict.Reason) {
	switch {
	case trigger.neededDrop:
		return verdict.Inconclusive, verdict.Dropped
	case !trigger.ready:
		return verdict.Inconclusive, verdict.MissingEvent
	case guard == unknown:
		return verdict.Inconclusive, verdict.RuleError
	}
	applies, waits := r.applies(h, trigger), r.kind == expect || r.kind == until
	switch {
	case applies == unknown && (trigger.unsure || trigger.unstarted):
		return verdict.Inconclusive, trigger.doubt()
	case applies == unknown || waits && r.allowed(trigger) == 0:
		return verdict.Inconclusive, verdict.RuleError
	case r.kind == assert:
		return r.conclude(h, trigger, r.assert(h, trigger))
	case r.kind == until:
		return r.conclude(h, trigger, r.until(h, trigger))
	}
	return r.conclude(h, trigger, r.search(h, trigger))
}

// conclude gives the verdict for a trigger that has an instance, from what was found for it.
func (r *rule) conclude(h *history, trigger *node, found truth) (verdict.Outcome, verdict.Reason) {
	switch {
	case r.doubted(trigger, found), found != yes && r.anyOrder && trigger.unstarted:
		return verdict.Inconclusive, trigger.doubt()
	case found == yes && r.kind == forbid:
		return verdict.Violated, verdict.Match
	case found == yes:
		return verdict.Satisfied, verdict.Match
	case r.kind == expect || r.kind == until:
		return verdict.Inconclusive, verdict.Overdue
	case found == unknown:
		return verdict.Inconclusive, verdict.RuleError
	case r.kind == forbid:
		return verdict.Satisfied, verdict.NoMatch
	case r.unlinked && r.lacksOnlyLinks(h, trigger):
		return verdict.Inconclusive, verdict.Unordered
	case r.unlinked && h.hasDrops:
		return verdict.Inconclusive, verdict.MissingEvent
	default:
		return verdict.Violated, verdict.NoMatch
	}
}
