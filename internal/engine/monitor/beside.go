package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/verdict"
)

// A missing edge leads from an event that is recorded beside a root to that root. Such an event is a neighbour. It matters to a rule
// that seeks it if it is also beside a trigger, or beside an unsure event whose past the rule reads, which makes a knot.
// While a doubt is pending, every event counts as a neighbour. Of two events one becomes ready last, so it is enough to look then.

// lookBeside is due before the current event is judged. It spoils the holds and the settled verdicts that it may lie in the true past of.
func (s settler) lookBeside() {
	c, d := &s.current, &s.doubts
	if c.beside = c.beside[:0]; !d.hasRoots() && d.raised == 0 || d.flags&lasting != 0 && len(d.rules) == 0 && len(d.open()) == 0 {
		return
	}
	if s.findBeside(); len(c.beside) == 0 {
		return
	}
	var seeking bitset.Set
	for _, role := range c.roles() {
		switch rule := s.rules.Rules[role.Rule.Index]; {
		case !role.Term.Sought:
		case s.isWithdrawn(rule): // its guards are not evaluated, but its verdicts stand
			if !rule.Shadow {
				s.markIfSettled(rule)
			}
		case c.guards[role.Index] != rules.False:
			seeking.Add(rule.Index)
			s.markIfSettled(rule)
			s.seekKnot(rule, role.Term)
		}
	}
	if len(seeking) == 0 || len(d.open()) == 0 {
		return
	}
	s.indexHolds()
	var beside []int
	for rule := range seeking.Members() {
		beside = s.takeBeside(beside, s.rules.Rules[rule])
	}
	for _, i := range beside {
		s.sayNeighbour(len(s.history.facts))
		s.fill(i, spoiled, verdict.Inconclusive, verdict.Unordered)
	}
}

// findBeside lists the facts that are not known to lie in the current event's past.
func (s settler) findBeside() {
	c, facts := &s.current, len(s.history.facts)
	if c.beside = c.beside[:0]; s.history.FollowsAll() {
		return
	}
	c.beside = s.history.AppendShadow(c.beside, facts, nil)[:bitset.BlocksFor(facts)]
	for block, word := range c.beside {
		c.beside[block] = bitset.BitsBelow(block, facts) &^ word
	}
	c.beside = c.beside.Trimmed()
}

const cameAfterSettling = " may lie in the past of an unsure event, but came only after that doubt had settled, so "

// markIfSettled marks the key if a rule's settled verdict did not allow for the current event, which the rule seeks.
func (s settler) markIfSettled(rule *rules.Rule) {
	c, x := &s.current, s.doubts.of(rule.Index)
	if c.beside.Meets(x.anchors) || x.flags&reliant != 0 && c.beside.Meets(s.doubts.settled) {
		s.markInDoubt(rule, "event ", wording.Name(c.id), cameAfterSettling, "rule ", wording.Clip(rule.Name), " has been judged without it")
	}
}

// seekKnot looks for one between the current event, which may match a term, and a fact.
func (s settler) seekKnot(rule *rules.Rule, term *rules.Term) {
	c, d := &s.current, &s.doubts
	if !rule.MindsOrder() || !s.tracksDoubt() {
		return
	}
	anyUnsure := s.doubtsAllFor(rule)
	if term.Follower && (c.unsure || anyUnsure) {
		if _, found := s.neighbourBeside(rule); found {
			s.knot(rule, term)
		}
	}
	if d.raised == 0 && !c.beside.Meets(d.settled) {
		return
	}
	for _, follower := range rule.Sought {
		if !follower.Follower {
			continue
		}
		found := s.lostBesideCurrent(rule)
		for f := range s.search.Possible(follower).Facts().Common(c.beside, 0) {
			if s.work.Visit(1); anyUnsure || s.old.IsOld(f) || s.history.isUnsure(s.history.placeOf(f)) {
				found = true
				break
			}
		}
		if found {
			s.knot(rule, follower)
		}
	}
}

func (s settler) knot(rule *rules.Rule, follower *rules.Term) {
	if s.raiseFor(rule, knotted); follower.UsesPast && (rule.Kind == rules.Never || rule.Unordered) && !slices.Contains(rule.Given.Demanded(), follower) {
		s.markUnseenMatch(rule, "an event")
	}
}

// neighbourBeside reports whether a rule seeks a neighbour beside the current event, and returns it unless a cut has taken it.
func (s settler) neighbourBeside(rule *rules.Rule) (f int, found bool) {
	if len(s.current.beside) == 0 {
		return none, false
	}
	for _, term := range rule.Sought {
		for f := range s.search.Possible(term).Facts().Common(s.current.beside, 0) {
			if s.doubts.raised != 0 || s.isNeighbour(f) {
				return f, true
			}
		}
	}
	return none, s.lostBesideCurrent(rule)
}

// isNeighbour takes an old fact for one, since it may stand in for others.
func (s settler) isNeighbour(f int) bool {
	if s.old.IsOld(f) {
		return true
	}
	s.current.past = s.history.AppendShadow(s.current.past[:0], f, nil)
	for block, word := range s.doubts.settled {
		if word&bitset.BitsBelow(block, f)&^s.current.past.Word(block) != 0 {
			return true
		}
	}
	for root := s.doubts.settled.NextFrom(f + 1); root != none; root = s.doubts.settled.NextFrom(root + 1) {
		if s.work.Visit(effort.Candidate); !s.history.Before(f, root) {
			return true
		}
	}
	return false
}

// lostBesideCurrent reports whether a cut has taken facts that a rule seeks, and that may lie beside the current event.
func (s settler) lostBesideCurrent(rule *rules.Rule) bool {
	return s.old.LostAmong(rule, s.current.beside) || rule.Given != nil && s.old.LostAmong(rule.Given, s.current.beside)
}

// sayBeside writes why a missing edge could change a rule's verdict on the current event, and reports whether it could.
func (s settler) sayBeside(rule *rules.Rule) bool {
	f, found := s.neighbourBeside(rule)
	switch {
	case f != none:
		s.sayNeighbour(f)
	case found || s.doubts.of(rule.Index).flags&knotted != 0:
		s.out.Say("it", MayHaveMorePast, ", and some events that the rule looks for have no recorded order")
		s.blameDoubt()
	default:
		return false
	}
	return true
}

// NothingOrders stands before the event that keeps a trigger's doubt from settling.
const NothingOrders = ", and nothing orders it with "

// sayNeighbour names one that is beside a trigger: a fact, or the current event.
func (s settler) sayNeighbour(f int) {
	s.out.Say("it", MayHaveMorePast, NothingOrders)
	s.out.SayEvent(f)
	s.blameDoubt()
}

func (s settler) isDoubtedFact(term *rules.Term, f int) bool {
	role := term.Role(s.typeOf(f))
	return role != nil && (s.history.isUnsure(s.history.placeOf(f)) || s.doubtsAllFor(s.rules.Rules[role.Rule.Index]))
}

// doubtsAllFor reports whether a rule takes every event for unsure, since the key tracks its doubt towards connectors.
func (s settler) doubtsAllFor(rule *rules.Rule) bool {
	return s.doubts.flags&connected != 0 && s.rules.MayMissConnector(rule)
}

// doubtsMatch reports whether doubt may undo the match of a never rule that the search has just found.
func (s settler) doubtsMatch(role *rules.Role) bool {
	if s.doubts.flags == 0 {
		return false
	}
	for i, level := range s.search.Plan().Levels {
		if level.Term.NeedsSure && (i == 0 && s.isUnsureFor(role.Rule) || i > 0 && s.isDoubtedFact(level.Term, s.search.Picked(i))) {
			return true
		}
	}
	return false
}

// findSureMatch replaces that match with one that no doubt can undo, and reports whether there is one.
func (s settler) findSureMatch(role *rules.Role) bool {
	if role.Term.NeedsSure && s.isUnsureFor(role.Rule) {
		return false
	}
	s.search.BeWary(true)
	found := s.search.Replace(func() bool {
		return s.search.EndingHere(role.Term.Whole, role.Term, rules.True) == rules.True && !s.work.Exhausted() && !s.old.SpoilsMatch(role.Rule)
	})
	s.search.BeWary(false)
	return found
}
