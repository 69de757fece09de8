package search

import (
	"math"
	"math/bits"
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// runningTotal has a total for each step, over the facts at or before it. Each starts from that of a step
// that it follows, so it costs as much as the facts that are new there. See journal/totals.md.
type runningTotal struct {
	// ofStep has places in subtotals, which most steps share with the one before.
	ofStep    []int32
	subtotals []rules.Subtotal
	// copied counts the values that were added to the sets of those. Where flows often join, that grows with the square of the facts.
	copied int
	// sights serves in place of those for a Scoped rule, or once too much is copied. The one that was used last comes first.
	sights []sight
}

// sight is some facts that a trigger has seen, and the total over them.
type sight struct {
	facts    bitset.Set
	subtotal rules.Subtotal
}

// maxSights is how many flows of a key can each go on from their last.
const maxSights = 8

// copiesPerFact bounds runningTotal.copied, as if there were at least fewFacts.
const copiesPerFact, fewFacts = 4, 10_000

func (r *runningTotal) reset() {
	r.ofStep, r.subtotals, r.sights, r.copied = r.ofStep[:0], r.subtotals[:0], r.sights[:0], 0
}

// Assert returns the truth of an assert rule for the event being judged, a sure trigger.
func (s *Search) Assert(rule *rules.Rule) rules.Truth {
	judged := s.g.Facts()
	s.pickFact(&s.trigger, rule.When, judged)
	s.sure, s.totals, s.oldestTotalled = false, s.totals[:0], judged
	for _, total := range rule.Assertion.Totals {
		subtotal := s.totalOfPast(rule, total)
		s.addItself(total, &subtotal, judged)
		s.totals = append(s.totals, total.Result(&subtotal))
	}
	return s.TruthOf(rule.Assertion.Checks)
}

// OldestTotalled is a bound on the facts in those totals, if the rule is Scoped.
func (s *Search) OldestTotalled() int { return s.oldestTotalled }

// totalOfPast returns a total over what its rule sees of the judged event's past.
func (s *Search) totalOfPast(rule *rules.Rule, total *rules.Total) (subtotal rules.Subtotal) {
	members, shared := s.Possible(total.Term), s.g.Large() && !total.ReadsTrigger
	if shared && !rule.Scoped() {
		if run, ok := s.runTotal(total, members); ok {
			return run
		}
	}
	c := &s.others
	c.Open(s.g, members, s.g.Facts(), s.g.Facts(), nil)
	var doubtful bitset.Set
	if rule.Scoped() {
		doubtful = s.narrowTo(c, rule, total.Term)
	}
	if s.g.Large() {
		s.Join(c, total.Checks, total.Term, rules.Own, EveryLevel)
	}
	s.inSight = s.inSight.Emptied(bitset.BlocksFor(s.g.Facts()))
	for f := c.Next(); f != none && !s.Exhausted(); f = c.Next() {
		s.oldestTotalled = min(s.oldestTotalled, f)
		switch {
		case doubtful.Has(f):
			s.pickFact(&s.own, total.Term, f)
			s.addOwn(total, &subtotal, rules.Unknown)
		case shared:
			s.inSight[f>>6] |= bitset.BitIn(f>>6, f) | c.TakeBlock(doubtful.Word(f>>6))
		default:
			s.AddFact(total, &subtotal, f)
		}
	}
	if oldest := s.inSight.NextFrom(c.Floor()); oldest != none {
		// A window leaves these behind one by one. Until it has, the total of the others only grows.
		for f := oldest; rule.Window != nil && f>>6 == oldest>>6; f = s.inSight.NextFrom(f) {
			s.AddFact(total, &subtotal, f)
			s.inSight.Drop(f)
		}
		s.oldestTotalled = min(s.oldestTotalled, oldest)
		rest := subtotal
		subtotal = s.totalInSight(total, s.inSight)
		s.Evaluator.Merge(total, &subtotal, rest)
	}
	return subtotal
}

// totalInSight returns a total over some facts. It starts from an earlier trigger's, if that had no others.
func (s *Search) totalInSight(total *rules.Total, facts bitset.Set) rules.Subtotal {
	if facts.Within(nil) {
		return rules.Subtotal{}
	}
	r := &s.notesOn(total.Term, Guard, false).total
	i := slices.IndexFunc(r.sights, func(earlier sight) bool { return earlier.facts.Within(facts) })
	if i < 0 {
		r.sights = append(r.sights[:min(len(r.sights), maxSights-1)], sight{})
		i = len(r.sights) - 1
	}
	seen := r.sights[i]
	defer s.Excuse(s.Charged())
	for block, word := range facts {
		for word &^= seen.facts.Word(block); word != 0 && !s.Stopped(); word &= word - 1 {
			s.AddFact(total, &seen.subtotal, block<<6+bits.TrailingZeros64(word))
		}
	}
	copy(r.sights[1:], r.sights[:i])
	r.sights[0] = sight{append(seen.facts[:0], facts...), seen.subtotal}
	return seen.subtotal
}

// runTotal is totalOfPast by way of the running total, which it brings up to date. It fails once that takes too much memory.
func (s *Search) runTotal(total *rules.Total, members *order.Selection) (_ rules.Subtotal, ok bool) {
	r := &s.notesOn(total.Term, Guard, false).total
	if r.copied == math.MaxInt {
		return rules.Subtotal{}, false
	}
	if len(r.ofStep) == 0 {
		r.ofStep, r.subtotals = append(r.ofStep, 0), append(r.subtotals, rules.Subtotal{})
	}
	defer s.Excuse(s.Charged())
	for step := len(r.ofStep); step < s.g.Steps() && !s.Stopped(); step++ {
		base, subtotal := s.totalBefore(total, members, r, s.g.LinksOf(int32(step)))
		if f := s.g.FactAt(int32(step)); members.Facts().Has(f) {
			s.AddFact(total, &subtotal, f)
		}
		if r.copied += subtotal.Events() - r.subtotals[base].Events(); total.Distinct() && r.copied > copiesPerFact*max(s.g.Facts(), fewFacts) {
			*r = runningTotal{copied: math.MaxInt}
			return rules.Subtotal{}, false
		}
		if subtotal.Events() != r.subtotals[base].Events() {
			base, r.subtotals = int32(len(r.subtotals)), append(r.subtotals, subtotal)
		}
		r.ofStep = append(r.ofStep, base)
	}
	if s.Stopped() {
		return rules.Subtotal{}, true
	}
	_, subtotal := s.totalBefore(total, members, r, s.g.LinksTo(s.g.Facts()))
	return subtotal, true
}

// totalBefore returns the total over the past that l gives, and the place of the subtotal that it started from.
func (s *Search) totalBefore(total *rules.Total, members *order.Selection, r *runningTotal, l order.Links) (base int32, subtotal rules.Subtotal) {
	var fullest int32
	alike := l.Spelled == nil
	for _, step := range s.g.SomeSteps(l) {
		place := r.ofStep[step]
		alike = alike && (place == base || place == 0 || base == 0)
		if r.subtotals[place].Events() > r.subtotals[base].Events() {
			base, fullest = place, step
		}
	}
	subtotal = r.subtotals[base]
	if alike {
		return base, subtotal
	}
	var fresh bitset.Row
	for band := 0; band*bitset.BandSize <= members.Newest(); band++ {
		if !s.g.Added(&fresh, l, fullest, band) {
			continue
		}
		for i, word := range &fresh {
			block := band*bitset.BandBlocks + i
			for word &= members.Facts().Word(block); word != 0 && !s.Stopped(); word &= word - 1 {
				s.AddFact(total, &subtotal, block*bitset.BlockSize+bits.TrailingZeros64(word))
			}
		}
	}
	return base, subtotal
}

// StandIn says what a fact adds to a total in place of others: a subtotal, or else so many copies of itself.
type StandIn struct {
	Copies   int
	Subtotal rules.Subtotal
}

// AddFact adds a fact, with all that it stands in for.
func (s *Search) AddFact(total *rules.Total, subtotal *rules.Subtotal, f int) {
	switch ev, x := &s.Evaluator, s.facts.StandIn(total.Term, f); {
	case x.Copies > 0:
		s.addItself(total, &x.Subtotal, f)
		ev.Merge(total, subtotal, ev.Multiple(total, x.Subtotal, x.Copies))
	case x.Subtotal.Events() > 0:
		ev.Merge(total, subtotal, x.Subtotal)
	default:
		s.addItself(total, subtotal, f)
	}
}

func (s *Search) addItself(total *rules.Total, subtotal *rules.Subtotal, f int) {
	if guard := s.facts.Truth(total.Term, f, Guard); guard != rules.False {
		s.pickFact(&s.own, total.Term, f)
		s.addOwn(total, subtotal, guard)
	}
}

// addOwn adds the search's own pick, given what the part of the guard that reads only that event says.
func (s *Search) addOwn(total *rules.Total, subtotal *rules.Subtotal, guard rules.Truth) {
	s.Charge(effort.Candidate)
	if guard = min(guard, s.TruthOf(total.Checks)); guard == rules.False {
		return
	}
	if total.Element != nil {
		s.loadArgs(total.Element, none)
	}
	s.Evaluator.Add(total, subtotal, guard)
}

// TruthOf says whether all checks hold.
func (s *Search) TruthOf(checks []rules.Check) rules.Truth {
	truth := rules.True
	for i := 0; i < len(checks) && truth != rules.False; i++ {
		s.loadArgs(&checks[i], none)
		truth = min(truth, s.Evaluator.Test(checks[i].Condition))
	}
	return truth
}
