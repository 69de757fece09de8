package oracle

import (
	"slices"

	"cel.dev/cel-go/common/types"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// InCluster returns the rules as a cluster runs them, where a client library's doubt settles by default. Evaluate then gives the
// verdicts for doubt that settles only after the last event. If it settles sooner, Misleads says what must still hold.
func (r *Rules) InCluster() *Rules {
	rules := *r
	rules.inCluster = true
	return &rules
}

// settles reports whether a key has doubt, all of which may settle.
func (r *Rules) settles(entity string, h *history) bool {
	switch setting := r.settle[entity]; {
	case setting == "never", setting == "" && (!r.inCluster || slices.ContainsFunc(h.nodes, func(n *node) bool { return n.Unsure || event.DoubtsDatabase(n.After) })):
		return false
	}
	return len(h.readyWhere(func(n *node) bool { return n.unsure })) > 0
}

// judgeSettled is judge for such a key. sure is the same history, with no doubt.
func judgeSettled(rules []*rule, h, sure *history) (out []verdict.Verdict) {
	asSure, inDoubt := judge(rules, sure), judge(rules, h)
	find := func(all []verdict.Verdict, in verdict.Instance) int {
		return slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Instance == in })
	}
	mark := verdict.Instance{Rule: verdict.Monitor}
	marked := find(asSure, mark) >= 0
	if marked {
		out = append(out, asSure[find(asSure, mark)])
	}
	unseen := func(r *rule) bool {
		whole := verdict.Instance{Rule: r.name}
		return (r.kind == never || r.kind == forbid && r.unordered) && r.knotted(h.readyWhere(anyEvent), r.pattern.usersOfPast()) ||
			r.kind == never && find(asSure, whole) >= 0 && find(inDoubt, whole) < 0 && r.knotted(h.readyWhere(anyEvent), r.followers())
	}
	if !marked && slices.ContainsFunc(rules, func(r *rule) bool { return !r.shadow && unseen(r) }) {
		out, marked = append(out, verdict.Verdict{Instance: mark, Outcome: verdict.Inconclusive, Reason: verdict.Unsure}), true
	}
	for _, r := range rules {
		whole := verdict.Instance{Rule: r.name}
		switch i, k := find(asSure, whole), find(inDoubt, whole); {
		case r.kind == never && k >= 0 && inDoubt[k].Outcome == verdict.Violated:
			out = append(out, inDoubt[k])
		case i >= 0 && r.kind != never:
			out = append(out, asSure[i])
		case r.shadow && (unseen(r) || marked && r.mayMissMatch(h)):
			out = append(out, r.verdict(event.ID{}, verdict.Inconclusive, verdict.Unsure))
		case i >= 0 && (!marked || r.shadow):
			asSure[i].Settled = asSure[i].Outcome == verdict.Violated
			out = append(out, asSure[i])
		}
		for _, v := range inDoubt {
			switch i := find(asSure, v.Instance); {
			case v.Rule != r.name || v.Trigger.Seq == 0:
			case v.Reason != verdict.Unsure || marked:
				out = append(out, v)
			case r.mayLackEdge(h, h.byID[v.Trigger]):
				out = append(out, r.verdict(v.Trigger, verdict.Inconclusive, verdict.Unordered))
			case i >= 0:
				asSure[i].Settled = true
				out = append(out, asSure[i])
			}
		}
	}
	return out
}

func anyEvent(*node) bool { return true }

// mayLackEdge reports whether a missing edge among the events that the rule seeks could change its verdict on an unsure trigger.
func (r *rule) mayLackEdge(h *history, trigger *node) bool {
	others := h.readyWhere(func(n *node) bool { return !before(trigger, n) })
	return slices.ContainsFunc(others, func(n *node) bool { return r.seeks(n) && concurrent(n, trigger) }) || r.knotted(others, r.followers())
}

// knotted reports whether some events have an unsure one that fits one of the terms, and one beside it that the rule seeks.
func (r *rule) knotted(nodes []*node, terms []*term) bool {
	return slices.ContainsFunc(nodes, func(b *node) bool {
		return b.unsure && fitsAny(terms, b) && slices.ContainsFunc(nodes, func(a *node) bool { return concurrent(a, b) && r.seeks(a) })
	})
}

func fitsAny(terms []*term, n *node) bool {
	return slices.ContainsFunc(terms, func(t *term) bool { return t != nil && t.matches(n, nil) != no })
}

// seeks reports whether the rule may look for an event in a past.
func (r *rule) seeks(n *node) bool {
	switch {
	case r.given != nil && r.given.seeks(n), fitsAny(r.followers(), n):
		return true
	case r.kind == expect || r.kind == until:
		return false
	case r.kind != assert:
		return fitsAny(r.pattern.terms, n)
	}
	return slices.ContainsFunc(r.assertion.totals, func(t *total) bool {
		return t.of.hasType(n) && (t.function != "count" || t.argument == nil || t.argument.value(map[string]any{"attrs": n.attrs()}) != types.False)
	})
}

// followers lists the terms for whose events it matters what they follow. Some may be nil.
func (r *rule) followers() []*term {
	terms := []*term{r.scope.marker}
	if r.given != nil {
		terms = append(terms, r.given.followers()...)
	}
	if r.pattern != nil {
		for _, a := range r.pattern.arrows {
			terms = append(terms, a.not)
		}
		terms = append(terms, r.pattern.usersOfPast()...)
	}
	return terms
}

// usersOfPast lists the terms of a match whose events must, or must not, follow another's.
func (p *pattern) usersOfPast() (terms []*term) {
	for i, t := range p.terms {
		if p.concurrent || slices.ContainsFunc(p.arrows, func(a arrow) bool { return a.to == i }) {
			terms = append(terms, t)
		}
	}
	return terms
}
