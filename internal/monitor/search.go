package monitor

import (
	"slices"

	"rove.example/rove/internal/rules"
)

// search finds a match by backtracking over the levels of a plan, newest candidates first.
//
// Order constraints are operations on sets, and the facts' marks prune most dead ends. Each failure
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

	// sets holds two sets of width words for each level: see domain and candidates.
	sets   set
	width  int
	shadow set
	joined set

	evaluator rules.Evaluator
	// The search gives up when evaluator.Work passes limit. spare is what this Fold has left,
	// and lent how much of it the present limit includes.
	limit, spare, lent int64
	// goOn, if set, is asked once the effort passes askAt.
	goOn      func() bool
	askAt     int64
	abandoned bool
	edges     int64 // of the events that have become ready

	// What was derived from the facts since the state was loaded:
	epoch  uint64
	terms  []termIndex
	values []rules.Value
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

// The work of trying a candidate, apart from its checks.
const candidateWork = 4

func (s *search) reset() {
	s.epoch++
	s.goOn, s.abandoned = nil, false
	s.values = s.values[:0]
}

// domain holds the facts that a level may take, whatever the other levels take.
func (s *search) domain(level int) set { return s.sets[2*level*s.width:][:s.width] }

// candidates holds those that it may take, given the earlier levels.
func (s *search) candidates(level int) set { return s.sets[(2*level+1)*s.width:][:s.width] }

func (m *Monitor) pickCurrent(role *rules.Role) pick {
	return pick{len(m.history.facts), role.Slots, m.current.values}
}

func (m *Monitor) pickFact(p *pick, term *rules.Term, f int) {
	if p.fact = f; len(term.Paths) > 0 {
		p.slots, p.values = term.Role(m.typeOf(f)).Slots, m.valuesOf(f)
	}
}

// upTo returns the facts in the past of a pick, and the pick itself if it is a fact.
func (m *Monitor) upTo(f int) set {
	if f == len(m.history.facts) {
		return m.current.past
	}
	return m.history.upTo(f)
}

// matchBefore looks for a match of a rule in the past of the current event, its trigger.
// After a sure one, the picks hold it, in the order of the plan returned.
func (m *Monitor) matchBefore(trigger *rules.Role) (rules.Truth, *rules.Plan) {
	s := &m.search
	m.allowSearch()
	s.trigger, s.fixed, s.unsure = m.pickCurrent(trigger), 0, false
	for found := rules.True; found == rules.True || found == rules.Unknown && s.unsure; found-- {
		for _, plan := range trigger.Rule.Plans {
			if !m.prepare(plan, found) {
				continue
			}
			if _, ok := m.fill(0); ok {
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

// prepare works out the domains for a match that is at least as true as wanted.
// It returns false if one is too small.
func (m *Monitor) prepare(plan *rules.Plan, wanted rules.Truth) bool {
	s := &m.search
	n := len(plan.Levels)
	s.plan, s.sure, s.width = plan, wanted == rules.True, wordsFor(len(m.history.facts))
	s.picks = slices.Grow(s.picks[:0], n)[:n]
	s.sets = slices.Grow(s.sets[:0], 2*n*s.width)[:2*n*s.width]
	for i := int(s.fixed); i < n; i++ {
		level, domain := &plan.Levels[i], s.domain(i)
		layer := prefixLayer
		if i == 0 {
			layer = wholeLayer
		}
		copy(domain, m.matching(level.Term, layer, s.sure))
		if s.fixed == 0 {
			domain.keep(m.current.past)
		}
		if domain.last() == none {
			return false
		}
		if level.Next == rules.None && level.Not != nil {
			domain.exclude(m.shadowOf(level.Not, len(m.history.facts)))
		}
		if i > 0 && level.Twins > 0 && domain.count() <= level.Twins {
			return false
		}
		if i > 0 && s.fixed == 0 {
			s.domain(0).dropUpToFirst(domain) // level 0 takes the newest event
		}
	}
	return true
}

// shadowOf returns the facts that have an event of term strictly between them and fact f.
func (m *Monitor) shadowOf(term *rules.Term, f int) set {
	// An unknown x counts against a sure match, and only a sure x counts against any.
	return m.pastOfAny(m.matching(term, guardLayer, !m.search.sure), m.upTo(f), f)
}

// pastOfAny returns the facts that happened before any fact below limit that is in both a and b.
func (m *Monitor) pastOfAny(a, b set, limit int) set {
	s := &m.search
	s.shadow = s.shadow.emptied(wordsFor(len(m.history.facts) + 1))
	for i := min(len(a), len(b)) - 1; i >= 0; i-- {
		// A fact that is in the result already brings nothing new.
		todo := set{a[i] & b[i] &^ s.shadow[i]}
		for bit := todo.before(max(limit-i<<6, 0)); bit != none; bit = todo.before(bit) {
			past := m.history.upTo(i<<6 + bit)
			s.shadow.include(past)
			s.shadow.remove(i<<6 + bit)
			todo[0] &^= s.shadow[i]
			s.evaluator.Work += int64(len(past) / 4)
		}
	}
	return s.shadow
}

// restrict works out a level's candidates, and returns the levels that ruled any out.
func (m *Monitor) restrict(i int) (culprits uint64) {
	s := &m.search
	level, candidates := &s.plan.Levels[i], s.candidates(i)
	copy(candidates, s.domain(i))
	s.evaluator.Work += int64(s.width)
	note := func(level int, removed bool) {
		if removed {
			culprits |= 1 << level
		}
	}
	switch {
	case level.Next != rules.None:
		next := s.picks[level.Next].fact
		note(level.Next, candidates.keep(m.upTo(next)))
		note(level.Next, candidates.keepBelow(next))
		if level.Not != nil && candidates.last() != none {
			note(level.Next, candidates.exclude(m.shadowOf(level.Not, next)))
		}
	case i > 0:
		note(0, candidates.keepBelow(s.picks[0].fact))
		note(0, s.plan.Concurrent && candidates.exclude(m.upTo(s.picks[0].fact)))
		if level.Twin != rules.None {
			note(level.Twin, candidates.keepBelow(s.picks[level.Twin].fact))
		}
	}
	return culprits
}

// joinAfter is how many candidates fail before a level uses an index for its comparisons.
const joinAfter = 8

// fill gives events to level i and all later ones. If it cannot, it says why.
func (m *Monitor) fill(i int) (why blame, ok bool) {
	s := &m.search
	if i == len(s.plan.Levels) {
		return blame{}, true
	}
	why = blame{identity: m.restrict(i)}
	term, candidates, me := s.plan.Levels[i].Term, s.candidates(i), uint64(1)<<i
	var hopeless hopelessValues
	for f, tried := candidates.last(), 1; f != none; f, tried = candidates.before(f), tried+1 {
		if s.evaluator.Work += candidateWork; s.exhausted() {
			return blame{}, false
		}
		m.pickFact(&s.picks[i], term, f)
		b, seen := hopeless.find(&s.picks[i], len(term.Paths))
		if !seen {
			if b, ok = m.try(i); ok {
				return blame{}, true
			}
		}
		switch {
		case b.levels()&me == 0:
			return b, false
		case b.levels()&^s.fixed == me:
			s.domain(i).remove(f)
		}
		if !seen && b.identity&me == 0 {
			hopeless.add(s.picks[i], b)
		}
		why.identity, why.attributes = why.identity|b.identity&^me, why.attributes|b.attributes&^me
		if tried == joinAfter {
			why.attributes |= m.join(i) &^ me
		}
	}
	return why, false
}

// try tests level i's pick and fills the later levels. If it fails, it says why.
func (m *Monitor) try(i int) (why blame, ok bool) {
	if check := m.failedCheck(i); check != nil {
		return blame{attributes: check.Levels}, false
	}
	picks := m.search.picks
	for j := range i {
		if picks[j].fact == picks[i].fact {
			return blame{identity: 1<<i | 1<<j}, false
		}
	}
	return m.fill(i + 1)
}

// failedCheck returns the first of a level's checks that the picks do not pass, or nil.
func (m *Monitor) failedCheck(level int) *rules.Check {
	s := &m.search
	checks := s.plan.Levels[level].Checks
	for i := range checks {
		s.evaluator.Args = s.evaluator.Args[:0]
		for _, arg := range checks[i].Args {
			s.evaluator.Args = append(s.evaluator.Args, s.argument(arg))
		}
		truth := s.evaluator.Test(checks[i].Condition)
		s.unsure = s.unsure || truth == rules.Unknown
		if truth == rules.False || truth == rules.Unknown && s.sure {
			return &checks[i]
		}
	}
	return nil
}

func (s *search) argument(arg rules.Arg) *rules.Value {
	if arg.Level == rules.Trigger {
		return s.trigger.value(arg.Path)
	}
	return s.picks[arg.Level].value(arg.Path)
}

// hopelessValues remembers the first few picks of a level that failed by their attributes alone.
type hopelessValues struct {
	n     int
	picks [4]pick
	why   [4]blame
}

func (h *hopelessValues) add(p pick, why blame) {
	if h.n < len(h.picks) {
		h.picks[h.n], h.why[h.n] = p, why
		h.n++
	}
}

func (h *hopelessValues) find(p *pick, paths int) (blame, bool) {
	for i := range h.n {
		same := true
		for path := 0; same && path < paths; path++ {
			same = p.value(path).Same(h.picks[i].value(path))
		}
		if same {
			return h.why[i], true
		}
	}
	return blame{}, false
}
