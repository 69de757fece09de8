package wording

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/verdict"
)

// SayEvent names a fact, or the event being judged.
func (d *Draft) SayEvent(f int) {
	d.Say(Clip(d.events.Label(f)), " (")
	d.text = append(AppendName(d.text, d.events.ID(f)), ')')
}

// SayMatch names the events of the match that the search has just found.
func (d *Draft) SayMatch(rule *rules.Rule) {
	plan := d.search.Plan()
	if plan.Concurrent && plan.Levels[1].Twin != rules.None {
		d.sayTwins()
		return
	}
	separator := "matched "
	for _, chain := range rule.Pattern.Chains {
		for _, step := range chain {
			d.Say(separator)
			d.SayEvent(d.search.PickOf(step.Term))
			separator = " -> "
			if step.Not != nil {
				d.Say(" -> not ", Clip(step.Not.Label))
			}
		}
		separator = ", "
		if rule.Pattern.Concurrent {
			separator = " || "
		}
	}
}

// sayTwins names two concurrent events that fit either term. Their sources decide which comes first, and not their arrival.
func (d *Draft) sayTwins() {
	a, b := d.search.Picked(0), d.search.Picked(1)
	if d.events.ID(a).Source > d.events.ID(b).Source {
		a, b = b, a
	}
	d.Say("matched ")
	d.SayEvent(a)
	d.Say(" || ")
	d.SayEvent(b)
}

// SayNoMatch says which step of a rule has no match in the past of a trigger.
// It looks at nothing else, so the words do not depend on the order of arrival. Format 5 does not know the cause verdict.Unmet.
func (d *Draft) SayNoMatch(rule *rules.Rule, trigger int, knowsUnmet bool) {
	chains := rule.Pattern.Chains
	if d.Blame(verdict.Absent, rule.Wanted); rule.Scoped() {
		d.Say("its past has no match of ", Clip(rule.Pattern.String()), Clip(rule.ScopeText()))
		d.sayWhere(rule)
		return
	}
	for _, chain := range chains {
		for _, step := range chain {
			if !d.hasEvent(trigger, step.Term, search.Guard) {
				d.Blame(verdict.Absent, step.Term.Label)
				d.Say("no ", Clip(step.Term.Label), " in its past")
				return
			}
		}
	}
	if (rule.Where != nil || !rule.Monotone()) && knowsUnmet {
		d.Blame(verdict.Unmet, rule.Wanted)
	}
	for _, chain := range chains {
		if d.sayBrokenChain(rule, trigger, chain) {
			return
		}
	}
	switch {
	case rule.Pattern.Concurrent:
		d.Say("its past has no concurrent ", Clip(chains[0][0].Term.Label), " and ", Clip(chains[1][0].Term.Label))
	case slices.ContainsFunc(rule.Terms(), (*rules.Term).Tied):
		d.Say("its past has no match of ", Clip(rule.Pattern.String()))
	case len(chains) > 1:
		d.Say("its past has no separate event for every term")
	default:
		d.Say("its past has ", Clip(chains[0].String()), ", but none")
	}
	d.sayWhere(rule)
}

func (d *Draft) sayWhere(rule *rules.Rule) {
	if rule.Where != nil {
		d.Say(" where ", Clip(rule.Where.Source))
	}
}

// hasEvent reports whether a trigger's past may have an event of term.
func (d *Draft) hasEvent(trigger int, term *rules.Term, l search.Layer) bool {
	return d.search.InPast(trigger, d.search.Matching(term, l, false), nil)
}

// hasPair reports whether it may have an event of first before one of second.
func (d *Draft) hasPair(trigger int, first *rules.Term, l search.Layer, second *rules.Term) bool {
	return d.g.Precedes(trigger, d.search.Matching(first, l, false), d.search.Possible(second))
}

// sayBrokenChain says where a chain breaks whose terms all have events, or returns false if it does not.
func (d *Draft) sayBrokenChain(rule *rules.Rule, trigger int, chain rules.Chain) bool {
	k := slices.IndexFunc(chain, func(s rules.Step) bool { return !d.hasEvent(trigger, s.Term, search.Prefix) })
	switch {
	case k == 0:
		d.Say("its past has ", Clip(chain[0].Term.Label), ", but none")
		d.sayWhere(rule)
		return true
	case k > 0:
		d.sayBrokenLink(rule, trigger, chain, k)
		return true
	}
	last := chain[len(chain)-1]
	if last.Not == nil || last.Not.Tied() || d.search.InPast(trigger, d.search.Matching(last.Term, search.Prefix, false), d.search.Sure(last.Not)) {
		return false
	}
	d.Say(Clip(last.Term.Label), " was followed by ", Clip(last.Not.Label), " in its past")
	return true
}

// sayBrokenLink says why no event of step k follows a match of the steps before it.
func (d *Draft) sayBrokenLink(rule *rules.Rule, trigger int, chain rules.Chain, k int) {
	first, second := chain[k-1].Term, chain[k].Term
	a, b := Clip(first.Label), Clip(second.Label)
	switch not := chain[k-1].Not; {
	case d.hasPair(trigger, first, search.Prefix, second):
		d.Say(a, " happened before ", b, ", but never")
		if not != nil {
			d.Say(" without ", Clip(not.Label), " between them")
		}
		d.sayWhere(rule)
	case d.hasPair(trigger, first, search.Guard, second):
		d.Say("no ", b, " in its past follows a match of ", Clip(chain[:k].String()))
	case first.Label == second.Label:
		d.Blame(verdict.Absent, rule.Wanted)
		d.Say("no ", b, " in its past follows another")
	case d.hasPair(trigger, second, search.Guard, first):
		d.blameArrow(trigger, verdict.Reversed, first, second)
		d.Say(b, " happened before ", a, ", not after it")
	default:
		d.blameArrow(trigger, verdict.Unlinked, first, second)
		d.Say(a, " and ", b, " both happened, but no context links them")
	}
}

// SayOverdue says what a rule has waited for in vain.
func (d *Draft) SayOverdue(rule *rules.Rule) {
	if rule.Kind == rules.Until {
		d.SayAssertion(rule, " did not become true")
	} else {
		d.Say("no ", Clip(rule.Pattern.Chains[0][0].Term.Label))
		if d.sayWhere(rule); rule.AnyOrder {
			d.Say(" came")
		} else {
			d.Say(" followed it")
		}
	}
	d.Say(" within ", Clip(rule.WithinText()))
}

// SayAssertion quotes a rule's assertion, and what became of it.
func (d *Draft) SayAssertion(rule *rules.Rule, result string) {
	d.Say(Clip(rule.Assertion.Source))
	d.sayWhere(rule)
	d.Say(Clip(rule.ScopeText()), result)
}
