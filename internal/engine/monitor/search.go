package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// search finds a match by backtracking over the levels of a plan, newest candidates first.
//
// Cursors give the candidates that are in order, and the facts' marks prune most dead ends. Each failure
// also names the choices that are to blame, which keeps what remains from growing exponentially:
// the search jumps back past innocent levels, drops for good a candidate that fails by itself,
// and skips candidates whose attributes equal those of one that failed by its attributes alone.
type search struct {
	plan *rules.Plan
	// sure says that unknown counts against a match. unsure says that this made a difference.
	sure, unsure bool
	// fixed has bit 0 if level 0 is the current event, which the search cannot change.
	fixed   uint64
	picks   []pick
	trigger pick
	levels  []level
	// beside says that the match must lie beside the trigger, not in its past. See matchBeside.
	beside   bool
	unlinked int
	later    set // see orderOnceLinked
	// own is the event that a barrier or a total is looking at, and others gives those.
	own    pick
	others cursor
	totals []rules.Value
	// oldestTotalled bounds the facts in the totals of a Scoped rule.
	oldestTotalled int

	spare, triggers  cursor
	skipped          set   // by triggers
	inSight          set   // for totalOfPast
	hidden, doubtful set   // for narrowTo
	answers          []int // instances
	todo             []int32
	rulings          []ruling

	evaluator rules.Evaluator
	// The search gives up when evaluator.Work passes limit.
	limit int64
	// goOn, if set, is asked once the effort passes askAt.
	goOn      func() bool
	askAt     int64
	abandoned bool
	edges     int64 // of the events that have become ready
	visits    int64 // of walks, and other work that no limit applies to

	// What was derived from the facts since the state was loaded:
	epoch      uint64
	selections byTerm[selection]
	outsiders  byTerm[selection] // by subject
	notes      byTerm[notes]
	indexed    int // how many instances the trigger indexes cover
	values     []rules.Value
	owners     owners
}

// level is what a search knows about one level of its plan. The level's domain is the facts
// that it may take, whatever the other levels take.
type level struct {
	among, not *selection
	candidates cursor
	// dropped has the facts that are out of sight or have failed by themselves, and all below floor.
	dropped  set
	floor    int
	hopeless hopelessValues
	tried    int // candidates that have failed since the cursor was opened
	// witness is a fact of the domain, and no newer one is of any use. joined says that it also
	// passes the domain's joins.
	witness int
	joined  bool
}

// pick is the event that a term has been given.
type pick struct {
	fact   int // len(facts) for the current event
	slots  []int
	values []rules.Value
}

func (p *pick) value(path int) *rules.Value { return &p.values[p.slots[path]] }

// blame names the levels whose picks explain a failure, by their identity or by their attributes alone.
type blame struct{ identity, attributes uint64 }

func (b blame) levels() uint64 { return b.identity | b.attributes }

func (b *blame) add(other blame, except uint64) {
	b.identity, b.attributes = b.identity|other.identity&^except, b.attributes|other.attributes&^except
}

const everyLevel = ^uint64(0)

// The work of trying a candidate, apart from its checks.
const candidateWork = 4

func (s *search) reset() {
	s.epoch++
	s.owners = owners{}
	s.values, s.rulings, s.indexed = s.values[:0], s.rulings[:0], 0
}

// forgetSelections is for a change in what the marks of facts mean.
func (s *search) forgetSelections() { s.epoch, s.indexed = s.epoch+1, 0 }

func (s *search) start(plan *rules.Plan, sure bool) {
	n := len(plan.Levels)
	s.plan, s.sure = plan, sure
	s.picks, s.levels = slices.Grow(s.picks[:0], n)[:n], slices.Grow(s.levels[:0], n)[:n]
}

func (m *Monitor) pickCurrent(role *rules.Role) pick {
	return pick{len(m.history.facts), role.Slots, m.current.values}
}

func (m *Monitor) pickFact(p *pick, term *rules.Term, f int) {
	p.fact, p.slots = f, nil
	if len(term.Paths) > 0 {
		p.slots, p.values = term.Role(m.typeOf(f)).Slots, m.valuesOf(f)
	}
}

// matchBefore looks for a match of a rule in the past of the current event, its trigger.
// After a sure one, the picks hold it, in the order of the plan returned.
func (m *Monitor) matchBefore(trigger *rules.Role, rule *rules.Rule) (rules.Truth, *rules.Plan) {
	s := &m.search
	m.allowSearch(rule)
	if rule.Pattern.Concurrent && m.history.large() && m.history.totallyOrdered(m.current.links) {
		return rules.False, nil
	}
	s.trigger, s.fixed, s.unsure = m.pickCurrent(trigger), 0, false
	for found := rules.True; found == rules.True || found == rules.Unknown && s.unsure; found-- {
		for _, plan := range rule.Plans {
			if !m.prepare(plan, found) {
				continue
			}
			_, ok := m.fill(0)
			m.noteRuling(ok)
			if ok {
				return found, plan
			}
		}
	}
	return rules.False, nil
}

// matchEndingHere looks for a match of plan that gives level 0 the current event.
// The result is at most bound.
func (m *Monitor) matchEndingHere(plan *rules.Plan, role *rules.Role, bound rules.Truth) rules.Truth {
	s := &m.search
	s.fixed, s.unsure = 1, bound == rules.Unknown
	for found := bound; found == rules.True || found == rules.Unknown && s.unsure; found-- {
		if !m.prepare(plan, found) {
			continue
		}
		s.picks[0] = m.pickCurrent(role)
		if _, ok := m.try(0); ok {
			return found
		}
	}
	return rules.False
}

// layerOf returns the layer of marks that a level's candidates must have.
func layerOf(level int) layer {
	if level == 0 {
		return wholeLayer
	}
	return prefixLayer
}

func (s *search) notesAt(level int) *notes {
	return s.notesOn(s.plan.Levels[level].Term, layerOf(level), s.sure)
}

// prepare sets the levels up for a match that is at least as true as wanted.
// It returns false if a domain is too small.
func (m *Monitor) prepare(plan *rules.Plan, wanted rules.Truth) bool {
	s := &m.search
	s.start(plan, wanted == rules.True)
	for i := int(s.fixed); i < len(plan.Levels); i++ {
		step, l := &plan.Levels[i], &s.levels[i]
		l.among = m.matching(step.Term, layerOf(i), s.sure)
		if l.among.newest == none {
			return false
		}
		l.not, l.dropped, l.joined = nil, l.dropped[:0], false
		if step.Not != nil {
			// An unknown x counts against a sure match, and only a sure x counts against any.
			l.not = m.matching(step.Not, guardLayer, !s.sure)
		}
		if s.beside && step.Next == rules.None {
			m.dropForTrigger(i)
		}
		if l.floor = 0; plan.Scope != nil {
			l.floor = m.hide(&l.dropped, plan.Scope, step.Term, s.sure)
		}
		if m.current.wary && s.sure && step.Term.NeedsSure {
			settler{m}.dropDoubted(&l.dropped, step.Term)
		}
		if i == 0 {
			continue
		}
		m.openDomain(&s.spare, i, len(m.history.facts))
		l.witness = m.next(&s.spare)
		if l.witness == none {
			return false
		}
		for range step.Twins {
			if !s.beside && m.next(&s.spare) == none {
				return false
			}
		}
	}
	return true
}

// openDomain starts c on the facts of level i's domain that lie below limit.
func (m *Monitor) openDomain(c *cursor, i, limit int) {
	s := &m.search
	switch l, trigger := &s.levels[i], len(m.history.facts); {
	case s.fixed != 0 || s.beside:
		m.open(c, l.among, limit, none, nil)
	case s.plan.Levels[i].Next == rules.None:
		m.open(c, l.among, limit, trigger, l.not)
	default:
		m.open(c, l.among, limit, trigger, nil)
	}
	c.skip, c.floor = s.levels[i].dropped, max(c.floor, s.levels[i].floor)
}

// openCandidates starts level i's cursor, given the earlier levels. It returns those that restrict it.
//
// Level 0 takes the newest event, so all others lie below it. That is not held against it:
// its later picks are older, and would leave even less.
func (m *Monitor) openCandidates(i int) (culprits uint64) {
	s := &m.search
	step, l := &s.plan.Levels[i], &s.levels[i]
	c := &l.candidates
	switch {
	case i == 0:
		m.openDomain(c, i, len(m.history.facts))
	case step.Next != rules.None:
		next := s.picks[step.Next].fact
		m.open(c, l.among, next, next, l.not)
		c.skip, c.floor, culprits = l.dropped, max(c.floor, l.floor), 1<<step.Next
	case step.Twin != rules.None:
		m.openDomain(c, i, s.picks[step.Twin].fact)
		culprits = 1 << step.Twin
	default:
		m.openDomain(c, i, s.picks[0].fact)
	}
	if i > 0 && s.plan.Concurrent {
		c.apart, culprits = s.picks[0].fact, 1
	}
	return culprits
}

// barren reports whether level i's domain has nothing left below level 0's pick, which ends the search.
// With joined, it uses the indexes.
func (m *Monitor) barren(i int, joined bool) bool {
	s := &m.search
	step, l := &s.plan.Levels[i], &s.levels[i]
	if l.witness == none || l.witness < s.picks[0].fact && !l.dropped.has(l.witness) && (l.joined || !joined) {
		return l.witness == none
	}
	m.openDomain(&s.spare, i, min(l.witness+1, s.picks[0].fact))
	l.joined = l.joined || joined
	if l.joined {
		m.join(&s.spare, step.Checks, step.Term, i, s.fixed|1<<i)
	}
	l.witness = m.next(&s.spare)
	return l.witness == none
}

// joinAfter is how many candidates fail before a level uses an index for its comparisons.
// In a large history, one is enough.
const joinAfter = 8

// fill gives events to level i and all later ones. If it cannot, it says why.
func (m *Monitor) fill(i int) (why blame, ok bool) {
	s := &m.search
	if i == len(s.plan.Levels) {
		return blame{}, true
	}
	why = blame{identity: m.openCandidates(i)}
	step, l, me := &s.plan.Levels[i], &s.levels[i], uint64(1)<<i
	hopeless := &l.hopeless
	hopeless.n, hopeless.misses, hopeless.surveyed = 0, 0, 0
	joined := false
	l.tried = 0
	for f := m.next(&l.candidates); f != none; f = m.next(&l.candidates) {
		s.evaluator.Work += candidateWork
		if s.exhausted() {
			return blame{}, false
		}
		m.pickFact(&s.picks[i], step.Term, f)
		b, seen := hopeless.find(&s.picks[i])
		if !seen {
			if b, ok = m.try(i); ok {
				return blame{}, true
			}
		}
		switch {
		case b.levels()&me == 0:
			return b, false
		case b.levels()&^s.fixed == me:
			l.dropped.add(f)
		}
		if !seen && b.identity&me == 0 {
			hopeless.add(s.picks[i], b)
		}
		why.add(b, me)
		l.tried++
		if !joined && (l.tried == joinAfter || m.history.large()) {
			why.attributes |= m.join(&l.candidates, step.Checks, step.Term, i, everyLevel) &^ me
			joined = true
		}
		if i == 0 && l.tried == precedentAfter && m.followsPrecedents() {
			l.candidates.leaveOut(m.ruledOut())
		}
		if seen && l.tried >= maxKinds && m.allHopeless(i, hopeless, &why) {
			break
		}
	}
	if i > 0 && why.levels()&^s.fixed != 0 && m.barren(i, joined) {
		return blame{}, false
	}
	return why, false
}

// try tests level i's pick and fills the later levels. If it fails, it says why.
func (m *Monitor) try(i int) (why blame, ok bool) {
	if check := m.failedCheck(i); check != nil {
		return blame{attributes: check.Levels}, false
	}
	s := &m.search
	picks, level := s.picks, &s.plan.Levels[i]
	for j := range i {
		if picks[j].fact == picks[i].fact {
			return blame{identity: 1<<i | 1<<j}, false
		}
	}
	// The rest of a chain lies before its last event. No fact follows the current event, nor does that follow an unlinked one.
	if f, t := picks[i].fact, s.trigger.fact; s.beside && level.Next == rules.None && f < len(m.history.facts) && (f == t || m.happenedBefore(t, f)) {
		return blame{identity: 1 << i}, false
	}
	for k := range level.Barriers {
		if b := &level.Barriers[k]; m.barred(b) {
			return blame{identity: b.Levels}, false
		}
	}
	return m.fill(i + 1)
}

// failedCheck returns the first of a level's checks that the picks do not pass, or nil.
func (m *Monitor) failedCheck(level int) *rules.Check {
	return m.failedOf(m.search.plan.Levels[level].Checks)
}

func (m *Monitor) failedOf(checks []rules.Check) *rules.Check {
	s := &m.search
	for i := range checks {
		s.loadArgs(&checks[i], none)
		truth := s.evaluator.Test(checks[i].Condition)
		s.unsure = s.unsure || truth == rules.Unknown
		if truth == rules.False || truth == rules.Unknown && s.sure {
			return &checks[i]
		}
	}
	return nil
}

// loadArgs gives the evaluator a check's arguments, with nil in the place that is left out, if any.
func (s *search) loadArgs(check *rules.Check, leftOut int) {
	args := s.evaluator.Args[:0]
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
	s.evaluator.Args = args
}
