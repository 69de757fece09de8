// Package search finds matches of a rule's pattern among a key's facts, and works out its totals. It gives no verdicts.
//
// Invariant: a search that is not exhausted finds a match just if trying every choice of facts would, and a total is that of
// adding up every fact in sight. What it learns on the way only prunes later searches, and is forgotten at a Reset.
package search

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// none stands for no fact or level.
const none = -1

// Facts is what is known of the graph's facts. The number after the last stands for the event being judged.
type Facts interface {
	// Truth says whether one matches a term. Only a fact has layers besides Guard.
	Truth(term *rules.Term, f int, l Layer) rules.Truth
	// TruthIsAlike reports whether a term's Guard is true of the same facts as that of the term which it is Alike.
	TruthIsAlike(term *rules.Term) bool
	// Values returns the attributes of one that may match a term, and the place among those of each of the term's paths.
	Values(term *rules.Term, f int) (slots []int, values []rules.Value)
	StandIn(term *rules.Term, f int) StandIn
	Service(f int) string
	// Doubted reports whether a missing edge could spoil a fact's match of a term that NeedsSure.
	Doubted(term *rules.Term, f int) bool
}

// Search finds a match by backtracking over the levels of a plan, newest candidates first.
//
// Iterators give the candidates that are in order, and the facts' marks prune most dead ends. Each failure
// also names the choices that are to blame, which keeps what remains from growing exponentially:
// the search jumps back past innocent levels, drops for good a candidate that fails by itself,
// and skips candidates whose attributes equal those of one that failed by its attributes alone.
type Search struct {
	*effort.Meter
	facts Facts
	g     *order.Graph

	plan *rules.Plan
	// sure says that unknown counts against a match. unsure says that this made a difference.
	sure, unsure bool
	// fixed has bit 0 if level 0 is the event being judged, which the search cannot change.
	fixed   uint64
	picks   []pick
	trigger pick
	levels  []level
	// beside says that the match must lie beside the trigger, not in its past. See matchBeside.
	beside   bool
	wary     bool // see BeWary
	unlinked int
	later    bitset.Set // see orderOnceLinked
	// own is the event that a barrier or a total is looking at, and others gives those.
	own    pick
	others Iterator
	totals []rules.Value
	// oldestTotalled bounds the facts in the totals of a Scoped rule.
	oldestTotalled int

	scratch, triggers Iterator
	skipped           bitset.Set // by triggers
	inSight           bitset.Set // for totalOfPast
	hidden, doubtful  bitset.Set // for narrowTo
	rulings           []ruling

	// What was derived from the facts since the state was loaded:
	epoch      uint64
	selections byTerm[selection]
	notes      byTerm[notes]
	indexes    map[*order.Selection][]*valueIndex
}

// level is what a search knows about one level of its plan. The level's domain is the facts
// that it may take, whatever the other levels take.
type level struct {
	among, not *order.Selection
	candidates Iterator
	// dropped has the facts that are out of sight or have failed by themselves, and all below floor.
	dropped  bitset.Set
	floor    int
	hopeless hopelessValues
	tried    int // candidates that have failed since the iterator was opened
	// witness is a fact of the domain, and no newer one is of any use. joined says that it also
	// passes the domain's joins.
	witness int
	joined  bool
}

// blame names the levels whose picks explain a failure, by their identity or by their attributes alone.
type blame struct{ identity, attributes uint64 }

func (b blame) levels() uint64 { return b.identity | b.attributes }

func (b *blame) add(other blame, except uint64) {
	b.identity, b.attributes = b.identity|other.identity&^except, b.attributes|other.attributes&^except
}

// EveryLevel has the bits of all levels.
const EveryLevel = ^uint64(0)

// Bind must come first, and then Reset.
func (s *Search) Bind(facts Facts, g *order.Graph, work *effort.Meter) {
	s.facts, s.g, s.Meter = facts, g, work
}

// Reset forgets all that was learnt, and keeps the memory. It is due when the graph is reset.
func (s *Search) Reset() {
	s.rulings = s.rulings[:0]
	s.ForgetTruths()
}

// ForgetTruths is due when the Truth of some facts has changed.
func (s *Search) ForgetTruths() { s.epoch, s.indexes = s.epoch+1, nil }

// Start readies the levels of a plan. With sure, unknown counts against a match.
func (s *Search) Start(plan *rules.Plan, sure bool) {
	n := len(plan.Levels)
	s.plan, s.sure = plan, sure
	s.picks, s.levels = slices.Grow(s.picks[:0], n)[:n], slices.Grow(s.levels[:0], n)[:n]
}

// Before looks for a match of a rule in the past of the event being judged, which matches the term when.
func (s *Search) Before(when *rules.Term, rule *rules.Rule) rules.Truth {
	if rule.Pattern.Concurrent && s.g.TotallyOrdered() {
		return rules.False
	}
	s.pickFact(&s.trigger, when, s.g.Facts())
	s.fixed, s.unsure = 0, false
	for found := rules.True; found == rules.True || found == rules.Unknown && s.unsure; found-- {
		for _, plan := range rule.Plans {
			if !s.prepare(plan, found) {
				continue
			}
			_, ok := s.fill(0)
			s.noteRuling(ok)
			if ok {
				return found
			}
		}
	}
	return rules.False
}

// EndingHere looks for a match of a plan that gives level 0 the event being judged, in the role of a term.
// The result is at most bound.
func (s *Search) EndingHere(plan *rules.Plan, term *rules.Term, bound rules.Truth) rules.Truth {
	s.fixed, s.unsure = 1, bound == rules.Unknown
	for found := bound; found == rules.True || found == rules.Unknown && s.unsure; found-- {
		if !s.prepare(plan, found) {
			continue
		}
		s.pickFact(&s.picks[0], term, s.g.Facts())
		if _, ok := s.try(0); ok {
			return found
		}
	}
	return rules.False
}

// layerOf returns the layer of marks that a level's candidates must have.
func layerOf(level int) Layer {
	if level == 0 {
		return Whole
	}
	return Prefix
}

func (s *Search) notesAt(level int) *notes {
	return s.notesOn(s.plan.Levels[level].Term, layerOf(level), s.sure)
}

// prepare sets the levels up for a match that is at least as true as wanted.
// It returns false if a domain is too small.
func (s *Search) prepare(plan *rules.Plan, wanted rules.Truth) bool {
	s.Start(plan, wanted == rules.True)
	for i := int(s.fixed); i < len(plan.Levels); i++ {
		step, l := &plan.Levels[i], &s.levels[i]
		l.among = s.Matching(step.Term, layerOf(i), s.sure)
		if l.among.Empty() {
			return false
		}
		l.not, l.dropped, l.joined = nil, l.dropped[:0], false
		if step.Not != nil {
			// An unknown x counts against a sure match, and only a sure x counts against any.
			l.not = s.Matching(step.Not, Guard, !s.sure)
		}
		if s.beside && step.Next == rules.None {
			s.dropForTrigger(i)
		}
		if l.floor = 0; plan.Scope != nil {
			l.floor = s.hide(&l.dropped, plan.Scope, step.Term, s.sure)
		}
		if s.wary && s.sure && step.Term.NeedsSure {
			s.dropDoubted(&l.dropped, step.Term)
		}
		if i == 0 {
			continue
		}
		s.openDomain(&s.scratch, i, s.g.Facts())
		l.witness = s.scratch.Next()
		if l.witness == none {
			return false
		}
		for range step.Twins {
			if !s.beside && s.scratch.Next() == none {
				return false
			}
		}
	}
	return true
}

// openDomain starts c on the facts of level i's domain that lie below limit.
func (s *Search) openDomain(c *Iterator, i, limit int) {
	switch l, trigger := &s.levels[i], s.g.Facts(); {
	case s.fixed != 0 || s.beside:
		c.Open(s.g, l.among, limit, none, nil)
	case s.plan.Levels[i].Next == rules.None:
		c.Open(s.g, l.among, limit, trigger, l.not)
	default:
		c.Open(s.g, l.among, limit, trigger, nil)
	}
	c.Skip(s.levels[i].dropped)
	c.From(s.levels[i].floor)
}

// openCandidates starts level i's iterator, given the earlier levels. It returns those that restrict it.
//
// Level 0 takes the newest event, so all others lie below it. That is not held against it:
// its later picks are older, and would leave even less.
func (s *Search) openCandidates(i int) (culprits uint64) {
	step, l := &s.plan.Levels[i], &s.levels[i]
	c := &l.candidates
	switch {
	case i == 0:
		s.openDomain(c, i, s.g.Facts())
	case step.Next != rules.None:
		next := s.picks[step.Next].fact
		c.Open(s.g, l.among, next, next, l.not)
		c.Skip(l.dropped)
		c.From(l.floor)
		culprits = 1 << step.Next
	case step.Twin != rules.None:
		s.openDomain(c, i, s.picks[step.Twin].fact)
		culprits = 1 << step.Twin
	default:
		s.openDomain(c, i, s.picks[0].fact)
	}
	if i > 0 && s.plan.Concurrent {
		c.NotBefore(s.picks[0].fact)
		culprits = 1
	}
	return culprits
}

// barren reports whether level i's domain has nothing left below level 0's pick, which ends the search.
// With joined, it uses the indexes.
func (s *Search) barren(i int, joined bool) bool {
	step, l := &s.plan.Levels[i], &s.levels[i]
	if l.witness == none || l.witness < s.picks[0].fact && !l.dropped.Has(l.witness) && (l.joined || !joined) {
		return l.witness == none
	}
	s.openDomain(&s.scratch, i, min(l.witness+1, s.picks[0].fact))
	l.joined = l.joined || joined
	if l.joined {
		s.Join(&s.scratch, step.Checks, step.Term, i, s.fixed|1<<i)
	}
	l.witness = s.scratch.Next()
	return l.witness == none
}

// JoinAfter is how many candidates fail before a level uses an index for its comparisons.
// In a large history, one is enough.
const JoinAfter = 8

// fill gives events to level i and all later ones. If it cannot, it says why.
func (s *Search) fill(i int) (why blame, ok bool) {
	if i == len(s.plan.Levels) {
		return blame{}, true
	}
	why = blame{identity: s.openCandidates(i)}
	step, l, me := &s.plan.Levels[i], &s.levels[i], uint64(1)<<i
	hopeless := &l.hopeless
	hopeless.n, hopeless.misses, hopeless.surveyed = 0, 0, 0
	joined := false
	l.tried = 0
	for f := l.candidates.Next(); f != none; f = l.candidates.Next() {
		s.Charge(effort.Candidate)
		if s.Exhausted() {
			return blame{}, false
		}
		s.pickFact(&s.picks[i], step.Term, f)
		b, seen := hopeless.find(&s.picks[i])
		if !seen {
			if b, ok = s.try(i); ok {
				return blame{}, true
			}
		}
		switch {
		case b.levels()&me == 0:
			return b, false
		case b.levels()&^s.fixed == me:
			l.dropped.Add(f)
		}
		if !seen && b.identity&me == 0 {
			hopeless.add(s.picks[i], b)
		}
		why.add(b, me)
		l.tried++
		if !joined && (l.tried == JoinAfter || s.g.Large()) {
			why.attributes |= s.Join(&l.candidates, step.Checks, step.Term, i, EveryLevel) &^ me
			joined = true
		}
		if i == 0 && l.tried == precedentAfter && s.followsPrecedents() {
			l.candidates.LeaveOut(s.ruledOut())
		}
		if seen && l.tried >= maxKinds && s.allHopeless(i, hopeless, &why) {
			break
		}
	}
	if i > 0 && why.levels()&^s.fixed != 0 && s.barren(i, joined) {
		return blame{}, false
	}
	return why, false
}

// try tests level i's pick and fills the later levels. If it fails, it says why.
func (s *Search) try(i int) (why blame, ok bool) {
	if check := s.FailedCheck(i); check != nil {
		return blame{attributes: check.Levels}, false
	}
	picks, level := s.picks, &s.plan.Levels[i]
	for j := range i {
		if picks[j].fact == picks[i].fact {
			return blame{identity: 1<<i | 1<<j}, false
		}
	}
	// The rest of a chain lies before its last event. No fact follows the event being judged, nor does that follow an unlinked one.
	if f, t := picks[i].fact, s.trigger.fact; s.beside && level.Next == rules.None && f < s.g.Facts() && (f == t || s.g.Before(t, f)) {
		return blame{identity: 1 << i}, false
	}
	for k := range level.Barriers {
		if b := &level.Barriers[k]; s.barred(b) {
			return blame{identity: b.Levels}, false
		}
	}
	return s.fill(i + 1)
}

// FailedCheck returns the first of a level's checks that the picks do not pass, or nil.
func (s *Search) FailedCheck(level int) *rules.Check {
	return s.failedOf(s.plan.Levels[level].Checks)
}

func (s *Search) failedOf(checks []rules.Check) *rules.Check {
	for i := range checks {
		s.loadArgs(&checks[i], none)
		truth := s.Evaluator.Test(checks[i].Condition)
		s.unsure = s.unsure || truth == rules.Unknown
		if truth == rules.False || truth == rules.Unknown && s.sure {
			return &checks[i]
		}
	}
	return nil
}

// loadArgs gives the evaluator a check's arguments, with nil in the place that is left out, if any.
func (s *Search) loadArgs(check *rules.Check, leftOut int) {
	args := s.Evaluator.Args[:0]
	for i, arg := range check.Args {
		switch {
		case i == leftOut:
			args = append(args, nil)
		case arg.Level == rules.Trigger:
			args = append(args, s.trigger.value(arg.Path))
		case arg.Level == rules.Own:
			args = append(args, s.own.value(arg.Path))
		case arg.Level == rules.Totalled:
			args = append(args, &s.totals[arg.Path])
		default:
			args = append(args, s.picks[arg.Level].value(arg.Path))
		}
	}
	s.Evaluator.Args = args
}
