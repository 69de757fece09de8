package cut

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// A cut keeps what a search of the recorded order needs. A linkable match (search/linkable.go) is one in another order, so it
// may need more. This file says when. See journal/bugs/missing-links-in-a-cut.md.

// isWhole reports whether cuts have left a rule all its facts. They try to if its linkable matches depend on the order of
// events that the trigger does not see, since no few of those can stand for the rest.
func (p *Past) isWhole(rule *rules.Rule) bool {
	return rule.Unlinked && rule.Window == nil && !p.key.LacksFacts(rule) && (len(rule.Demanded()) > 1 || rule.Since != nil)
}

// keepsWhole reports whether this cut does so too.
func (c *cutter) keepsWhole(rule *rules.Rule) bool {
	return c.past.isWhole(rule) && !c.frugal.has(rule)
}

// wholeTerms returns those whose facts it then keeps.
func wholeTerms(rule *rules.Rule) []*rules.Term {
	if rule.Since == nil {
		return rule.Demanded()
	}
	return append(rule.Demanded(), rule.Since)
}

// mayBeBarred reports whether an event in between can rule out a match of a rule.
func mayBeBarred(rule *rules.Rule) bool {
	return rule.Since != nil || len(rule.Demanded()) > len(rule.Plans[0].Levels)
}

// loseLinkable notes that a fact of a stage goes. alike says that those which stay in its place have its class.
func (t *thinning) loseLinkable(s *stage, f int, alike, endsChain, dead bool) {
	plan := t.rule.Plans[0]
	if endsChain && (!alike || len(t.rule.Pattern.Chains) > 1 && t.barred) {
		t.loseMember(t.rule, s.term, f, lostUnlinked)
	}
	switch {
	case len(plan.Levels) == len(t.rule.Pattern.Chains):
	case endsChain && dead:
		t.loseMember(t.rule, s.term, f, lostUnlinked)
	case t.loose:
		t.loseMember(t.rule, s.term, f, lostLoose)
	default:
		t.loseMember(t.rule, s.term, f, lostLinked)
	}
}

// HidesLinkable reports whether the whole history might have the match that search.Linkable has not found for the search's trigger.
func (p *Past) HidesLinkable(rule *rules.Rule, newest int) bool {
	trigger, levels := p.search.Trigger(), rule.Plans[0].Levels
	isEmpty := func(l rules.Level) bool { return p.search.Possible(l.Term).Facts().Within(nil) }
	switch {
	case p.steps == 0, p.isWhole(rule), newest != none && len(levels) == 1:
		return false
	case p.IsOld(trigger) && !slices.ContainsFunc(levels, isEmpty): // a fact that follows it may stand in for one that does not
		return true
	case len(p.lossesOf(rule)) == 0:
		return false
	}
	inSight := lostMatches | lostLoose
	if p.search.HasLooseArrow(rule) {
		inSight |= lostLinked
	}
	return p.anyLoss(rule, inSight|lostUnlinked, func(l loss) bool { return !p.seesCohort(l.fact, trigger) }) || p.lossInSight(rule, inSight, trigger)
}

// SpoilsLinkable reports whether the linkable match in the search's picks may be none in the whole history.
func (p *Past) SpoilsLinkable(rule *rules.Rule) bool {
	s := p.search
	if p.facts == 0 {
		return false
	}
	facts, old := []int{s.Trigger()}, 0
	for i := range s.Plan().Levels {
		if facts = append(facts, s.Picked(i)); p.IsOld(s.Picked(i)) {
			old++
		}
	}
	oldest := slices.Min(facts)
	if p.IsOld(oldest) && slices.ContainsFunc(facts, func(f int) bool { return p.isUncertain(rule, f) }) {
		return true
	}
	if old == 0 || !mayBeBarred(rule) {
		return false
	}
	mayIntervene := func(term *rules.Term) bool {
		return term != nil && slices.ContainsFunc(facts, func(f int) bool { return p.hasUncertain(rule, term, oldest, f) })
	}
	// The cut kept only what stands between an old pick and later events in the recorded order.
	leadsToOld := func(l rules.Level) bool { return l.Next != rules.Trigger && p.IsOld(s.Picked(l.Next)) }
	return !p.isWhole(rule) && (old > 1 || slices.ContainsFunc(s.Plan().Levels, leadsToOld)) ||
		p.anyLoss(rule, lostMatches, anywhere) || slices.ContainsFunc(append(rule.Demanded(), rule.Since), mayIntervene)
}
