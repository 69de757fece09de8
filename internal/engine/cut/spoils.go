package cut

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// This file says when an uncertainty or a loss could change an answer.

func (p *Past) lossesOf(rule *rules.Rule) []loss {
	if subject := p.rules.Subject(rule); subject < len(p.losses) {
		return p.losses[subject]
	}
	return nil
}

// anyLoss reports whether a subject has a loss of some kinds that passes a test, and lies in any window of the search's trigger.
func (p *Past) anyLoss(rule *rules.Rule, kinds lossKind, test func(loss) bool) bool {
	losses, start := p.lossesOf(rule), search.Dawn
	if len(losses) > 0 && rule.Scoped() && rule.Window != nil {
		start, _ = p.search.WindowStart(rule)
	}
	p.work.Visit(len(losses))
	return slices.ContainsFunc(losses, func(l loss) bool { return l.kind&kinds != 0 && !l.latest.Before(start) && test(l) })
}

func anywhere(loss) bool { return true }

// newestInPast returns the newest sure member of a term in the past of a fact or the event being judged, or none.
func (p *Past) newestInPast(term *rules.Term, f int) int {
	return p.search.NewestBefore(f, p.search.Sure(term), nil)
}

// seesLoss reports whether facts that the event being judged, a trigger, would see have been given up.
func (p *Past) seesLoss(rule *rules.Rule) bool {
	return p.lossInSight(rule, lostMatches, p.g.Facts())
}

// lossInSight is that for some kinds of loss, and any trigger.
func (p *Past) lossInSight(rule *rules.Rule, kinds lossKind, trigger int) bool {
	return p.anyLoss(rule, kinds, func(l loss) bool {
		if !p.seesCohort(l.fact, trigger) || l.marker > 0 && p.g.Before(l.marker-1, trigger) {
			return false
		}
		if rule.Since == nil {
			return true
		}
		marker := p.newestInPast(rule.Since, trigger)
		return p.IsOld(marker) || !p.g.Before(l.fact, marker)
	})
}

// seesCohort reports whether a border or a recent event has the cohort of a witness in its past.
func (p *Past) seesCohort(witness, f int) bool { return witness == f || p.g.Before(witness, f) }

// mayFollowUnrecorded reports whether the judged event's uncertainty may hide events that a full monitor did not record. Any blur may, since cohorts follow those too.
func (p *Past) mayFollowUnrecorded(rule *rules.Rule) bool {
	return p.judged.widest() == lostPast || p.judged.shares().has(rule) && p.key.WasBlind()
}

// mayFollowMore reports whether the event being judged is uncertain, and some old facts of a subject are not known to lie in its past.
func (p *Past) mayFollowMore(rule *rules.Rule) bool {
	current := p.g.Facts()
	if !p.isUncertain(rule, current) {
		return false
	}
	return p.mayFollowUnrecorded(rule) || slices.ContainsFunc(p.lossesOf(rule), func(l loss) bool { return !p.g.Before(l.fact, current) }) ||
		slices.ContainsFunc(append(rule.Demanded(), rule.Since), func(term *rules.Term) bool { return term != nil && p.lacksOldMember(term, false) })
}

// lacksOldMember reports whether a term has an old one that is not known to lie in the judged event's past.
func (p *Past) lacksOldMember(term *rules.Term, sure bool) bool {
	c := &p.scratch
	c.OpenBeside(p.g, p.search.Matching(term, search.Guard, sure))
	c.Below(p.facts)
	return c.Next() != none
}

// shields reports whether the judged event's past has a sure member of a term that follows all which its uncertainty may hide. term may be nil.
func (p *Past) shields(rule *rules.Rule, term *rules.Term) bool {
	if term == nil || term.Tied() {
		return false
	}
	x := p.newestInPast(term, p.g.Facts())
	if x == none {
		return false
	}
	followed := p.uncertaintyAt(x).of(shareOf(rule))
	return !slices.ContainsFunc(p.judged.of(shareOf(rule)), func(b blur) bool { return !slices.Contains(followed, b) })
}

// clarity has the facts below seen that are not uncertain for a share.
type clarity struct {
	clear        bitset.Set
	seen         int
	anyUncertain bool
}

// hasUncertain reports whether the past of a fact, or of the event being judged, has an uncertain member of a term that is newer than some fact.
func (p *Past) hasUncertain(rule *rules.Rule, term *rules.Term, above, anchor int) bool {
	if !p.uncertain.has(rule) {
		return false
	}
	x := p.clarity[shareOf(rule)]
	if x == nil {
		if x = new(clarity); p.clarity == nil {
			p.clarity = map[shareSet]*clarity{}
		}
		p.clarity[shareOf(rule)] = x
	}
	for ; x.seen < p.g.Facts(); x.seen++ {
		if p.isUncertain(rule, x.seen) {
			x.anyUncertain = true
		} else {
			x.clear.Add(x.seen)
		}
	}
	if !x.anyUncertain {
		return false
	}
	p.scratch.Open(p.g, p.search.Possible(term), anchor, anchor, nil)
	p.scratch.Skip(x.clear)
	p.scratch.NoWalks()
	return p.scratch.Next() > above
}

// isInSight reports whether the search's trigger may see any old event.
func (p *Past) isInSight(rule *rules.Rule) bool {
	if p.mayFollowUnrecorded(rule) {
		return true
	}
	if p.facts == 0 || rule.Window == nil {
		return p.facts > 0
	}
	if !p.uncertain.has(rule) || p.anyLoss(rule, allLosses, anywhere) {
		return true
	}
	start, _ := p.search.WindowStart(rule)
	return slices.ContainsFunc(rule.Demanded(), func(term *rules.Term) bool {
		t := p.search.TimelineOf(term)
		return t.MayReach(start, p.facts)
	})
}

// SpoilsSearch reports whether the whole history might not give what a search of the judged event's past has just found.
func (p *Past) SpoilsSearch(trigger *rules.Role, rule *rules.Rule, found rules.Truth) bool {
	if p.search.Pick(rules.Trigger, trigger.Term, p.g.Facts()); !p.isInSight(rule) {
		return false
	}
	if found == rules.True {
		return p.SpoilsMatch(rule)
	}
	if p.seesLoss(rule) {
		return true
	}
	more := p.mayFollowMore(rule)
	exposed := func(chain rules.Chain) bool { return rule.Window != nil || !p.shields(rule, chain[len(chain)-1].Not) }
	if more && (found == rules.Unknown || !p.shields(rule, rule.Since) && slices.ContainsFunc(rule.Pattern.Chains, exposed)) {
		return true
	}
	uncertain, current := false, p.g.Facts()
	for _, chain := range rule.Pattern.Chains {
		for _, step := range chain {
			if !p.uncertain.has(rule) || !more && !p.search.InPast(current, p.search.Possible(step.Term), nil) {
				return false
			}
			uncertain = uncertain || step.Term.UsesPast && p.hasUncertain(rule, step.Term, none, current) ||
				found == rules.Unknown && step.Not != nil && p.hasUncertain(rule, step.Not, none, current)
		}
	}
	return uncertain || found == rules.Unknown && rule.Since != nil && p.hasUncertain(rule, rule.Since, none, current)
}

// SpoilsMatch reports whether the match in the search's picks may be none, since one of its old events precedes more than is known.
func (p *Past) SpoilsMatch(rule *rules.Rule) bool {
	s := p.search
	mayIntervene := func(term *rules.Term, from, to int) bool {
		return p.hasUncertain(rule, term, from, to) || p.isUncertain(rule, to) && (to < p.g.Facts() || p.mayFollowMore(rule))
	}
	for i := range s.Plan().Levels {
		level, f, next := &s.Plan().Levels[i], s.Picked(i), s.Trigger()
		if !p.IsOld(f) {
			continue
		}
		if level.Next != rules.None {
			next = s.Picked(level.Next)
		}
		not := rule.Pattern.NotAfter(level.Term)
		if not != nil && (mayIntervene(not, f, next) || rule.Window != nil && p.anyLoss(rule, lostMatches, anywhere)) ||
			rule.Since != nil && mayIntervene(rule.Since, f, s.Trigger()) ||
			s.Plan().Concurrent && p.isUncertain(rule, s.Picked(1-i)) {
			return true
		}
	}
	return false
}

// SpoilsTotals reports whether the whole history might not give an assertion the truth that it has just got.
func (p *Past) SpoilsTotals(rule *rules.Rule, truth rules.Truth) bool {
	if !p.isInSight(rule) {
		return false
	}
	more := p.mayFollowMore(rule)
	if rule.Since != nil && p.IsOld(p.search.OldestTotalled()) && (more || p.hasUncertain(rule, rule.Since, p.search.OldestTotalled(), p.g.Facts())) {
		return true
	}
	return !rule.Assertion.Stands(truth) && (more && !p.shields(rule, rule.Since) || p.seesLoss(rule))
}

// MayHideAnswers reports whether the event being judged, which a rule waits for, may follow old triggers unseen that it does not yet Doubt.
func (p *Past) MayHideAnswers(rule *rules.Rule) bool {
	return !rule.AnyOrder && p.doubted[rule.Index].below < p.facts && p.isUncertain(rule, p.g.Facts()) && p.lacksOldMember(rule.When, true)
}

// MayHideMatch reports whether that event may be part of a never rule's match, or of an unlinked one, which a search can't find.
func (p *Past) MayHideMatch(role *rules.Role) bool {
	switch rule := role.Rule; {
	case role.Use == rules.AsStep && rule.Kind == rules.Never:
		return role.Term.UsesPast && p.mayFollowMore(rule) || p.anyLoss(rule, lostMatches, anywhere)
	case role.Use == rules.AsStep && p.key.Tracks(rule):
		return role.Term.UsesPast && p.mayFollowMore(rule) || p.mayMissUnlinkedTrigger(rule)
	case role.Use == rules.AsTrigger && p.key.Tracks(rule) && rule.Kind == rules.Forbid:
		p.search.Pick(rules.Trigger, role.Term, p.g.Facts())
		unlinked := func(term *rules.Term) bool { return p.search.NewestBeside(p.search.Sure(term)) != none }
		return p.lostBeside(rule) || len(rule.Plans[0].Levels) > 1 && p.anyLoss(rule, lostMatches, anywhere) && slices.ContainsFunc(rule.Demanded(), unlinked)
	}
	return false
}

// LostSince reports whether a rule with "order: any" has lost answers from some Unix second on.
func (p *Past) LostSince(rule *rules.Rule, second int64) bool {
	return p.anyLoss(rule, allLosses, func(l loss) bool { return l.latest.Unix() >= second })
}

// LostAmong reports whether a subject has lost facts that it seeks, in the place of some which are left.
func (p *Past) LostAmong(rule *rules.Rule, facts bitset.Set) bool {
	return slices.ContainsFunc(p.lossesOf(rule), func(l loss) bool { return l.kind != lostTriggers && facts.Has(l.fact) })
}

// lostBeside reports whether facts that are not in the past of the search's trigger have been given up.
func (p *Past) lostBeside(rule *rules.Rule) bool {
	return p.anyLoss(rule, lostMatches|lostUnlinked, func(l loss) bool { return !p.g.Before(l.fact, p.search.Trigger()) })
}

// mayMissUnlinkedTrigger reports whether the event being judged may end a match beside a trigger, which a cut has hidden.
func (p *Past) mayMissUnlinkedTrigger(rule *rules.Rule) bool {
	s, current := p.search, p.g.Facts()
	if slices.ContainsFunc(p.lossesOf(rule), func(l loss) bool { return l.kind&lostTriggers != 0 && !p.g.Before(l.fact, current) }) {
		return true
	}
	if len(rule.Plans[0].Levels) == 1 {
		return false
	}
	if p.lacksOldMember(rule.When, true) {
		return true
	}
	p.triggers.OpenBeside(p.g, p.search.Sure(rule.When))
	for t := p.triggers.Next(); t != none && len(p.lossesOf(rule)) > 0 && !s.Stopped(); t = p.triggers.Next() {
		if s.Pick(rules.Trigger, rule.When, t); p.lostBeside(rule) || p.anyLoss(rule, lostMatches, anywhere) {
			return true
		}
	}
	return false
}

// MayBeLinked reports whether one of two events that seem concurrent may lie in the past of the other.
func (p *Past) MayBeLinked(rule *rules.Rule, a, b int) bool {
	return p.IsOld(min(a, b)) && p.isUncertain(rule, max(a, b))
}

// SpoilsMatchBeside is SpoilsMatch for a match beside the search's trigger.
func (p *Past) SpoilsMatchBeside(rule *rules.Rule) bool {
	t := p.search.Trigger()
	return p.facts > 0 && (p.search.AnyPicked(func(f int) bool { return p.MayBeLinked(rule, f, t) || p.IsOld(max(f, t)) }) ||
		p.SpoilsMatch(rule))
}
