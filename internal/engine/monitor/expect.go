package monitor

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// triggerIndex finds the open instances of one rule that waits.
type triggerIndex struct {
	// instances has for each fact its instance, or none.
	instances []int32
	// hopeless has facts that are known to have no instance that an event could still answer,
	// and answered steps with no open instance at or before them.
	hopeless, answered bitset.Set
	// allowed has the times of the events that can count for the instances.
	allowed periods
	// tallies is for an until rule, by instance. They hold while revised is that of the instances.
	tallies map[int]search.Tally
	revised int
	ceiling search.Ceiling
}

func (x *triggerIndex) reset() {
	x.instances, x.hopeless, x.answered = x.instances[:0], x.hopeless[:0], x.answered[:0]
	x.allowed, x.tallies, x.ceiling = x.allowed[:0], nil, search.Ceiling{}
}

// triggersOf returns the index of such a rule, up to date.
func (m *Monitor) triggersOf(rule *rules.Rule) *triggerIndex {
	for in := range m.instances.OpenFrom(m.derived.indexed) {
		if m.work.Visit(indexWork); m.work.Stopped() {
			break
		}
		if f := in.Trigger(); f != none && in.Awaits() {
			x := &m.notesOn(in.Rule()).triggers
			x.allowed.add(f, m.allowed(in))
			for len(x.instances) <= f {
				x.instances = append(x.instances, none)
			}
			x.instances[f] = int32(in.Number)
		}
	}
	m.derived.indexed = m.instances.Size()
	return &m.notesOn(rule).triggers
}

// open returns the open instance of fact f, which may be none, or else none.
func (x *triggerIndex) open(all *instance.Table, f int) int {
	if uint(f) < uint(len(x.instances)) && x.instances[f] != none && all.Awaits(int(x.instances[f])) {
		return int(x.instances[f])
	}
	return none
}

// judgeAwaited satisfies the open instances of an expect rule that the current event answers.
func (m *Monitor) judgeAwaited(role *rules.Role) {
	rule, s := role.Rule, &m.search
	if m.instances.Count() == 0 {
		return
	}
	m.allowSearch(rule)
	s.Start(rule.Plans[0], true)
	s.Pick(0, role.Term, len(m.history.facts))
	m.derived.answers = m.derived.answers[:0]
	complete := true
	if rule.Where == nil && !rule.AnyOrder && m.current.time.IsZero() && m.instances.WallClock() == 0 && !m.missesADeadline(m.current.emitted) && !m.history.AnySpelled() {
		m.answerAll(m.triggersOf(rule), m.instances.OldestTrigger())
	} else {
		complete = m.answerPassing(rule)
	}
	m.conclude(rule, func() { m.out.SayMatch(rule) }, m.derived.answers...)
	if !complete {
		m.overran(rule)
	}
}

// answerAll lists the open instances in the current event's past, from fact oldest on. They will
// all be settled, so no step needs a second visit. The past must have no spelled set.
func (m *Monitor) answerAll(x *triggerIndex, oldest int) {
	h := &m.history
	if oldest >= len(h.facts) {
		return
	}
	m.derived.todo = append(m.derived.todo[:0], m.history.LinksTo(len(m.history.facts)).Steps...)
	for len(m.derived.todo) > 0 {
		step := m.derived.todo[len(m.derived.todo)-1]
		m.derived.todo = m.derived.todo[:len(m.derived.todo)-1]
		if step < h.StepOf(oldest) || x.answered.Has(int(step)) {
			continue
		}
		x.answered.Add(int(step))
		if i := x.open(&m.instances, h.FactAt(step)); i != none {
			m.derived.answers = append(m.derived.answers, i)
		}
		m.derived.todo = append(m.derived.todo, h.LinksOf(step).Steps...)
	}
}

// answerPassing lists those that also pass the rule's checks, and whose time has not run out. It returns false if it ran out of work.
func (m *Monitor) answerPassing(rule *rules.Rule) bool {
	s, anchor := &m.search, len(m.history.facts)
	if rule.AnyOrder {
		anchor = none
	}
	c, at := &m.derived.scratch, periodOf(m.answeredAt())
	x := m.openTriggers(c, rule, len(m.history.facts), anchor)
	if m.worthJoining() {
		m.search.Join(c, s.Plan().Levels[0].Checks, rule.When, rules.Trigger, 1)
	}
	for f, i := m.nextOpen(c, x, at); f != none; f, i = m.nextOpen(c, x, at) {
		if s.Exhausted() {
			return false
		}
		if m.tooLateFor(m.instances.At(i)) || m.history.placeOf(f) == m.current.at { // a repeat may be the trigger itself
			continue
		}
		s.Pick(rules.Trigger, rule.When, f)
		switch check := m.search.FailedCheck(0); {
		case check == nil:
			m.derived.answers = append(m.derived.answers, i)
		case check.Levels == 0: // it fails whatever the answer
			x.hopeless.Add(f)
		case !slices.ContainsFunc(check.Args, func(a rules.Arg) bool { return a.Level == rules.Trigger }):
			return true
		}
	}
	return true
}

// isLate reports whether an event that was emitted at a time has missed a cutoff.
func isLate(emitted, cutoff time.Duration) bool { return emitted-limits.AnswerSlack > cutoff }

// MayBeLate reports whether an event that was emitted at a time can be too late for an open instance.
func (m *Monitor) MayBeLate(emitted time.Duration) bool {
	return m.missesADeadline(emitted) || m.instances.Count() > 0 && m.instances.WallClock() != 0
}

// TestsStamps is MayBeLate, but allows for the instances of triggers that are not ready yet.
func (m *Monitor) TestsStamps(emitted time.Duration) bool {
	return m.MayBeLate(emitted) || m.waiting.triggers > 0 && slices.ContainsFunc(m.waiting.waiters, func(w waiter) bool {
		return w.trigger && !w.left && w.emitted != 0
	})
}

// missesADeadline is MayBeLate for the triggers that have no time of their own.
func (m *Monitor) missesADeadline(emitted time.Duration) bool {
	if m.instances.Count() == 0 {
		return false
	}
	next, _ := m.nextTimer()
	return next.at != 0 && isLate(emitted, next.at-m.instances.MostEarly())
}

// tooLateFor reports whether the current event was emitted after an instance's time. The instance then stays open,
// since a timely answer may still be on its way.
func (m *Monitor) tooLateFor(in instance.Instance) bool {
	if !in.Time().IsZero() {
		return missesTimed(in, m.answeredAt(), cmp.Or(m.current.emitted, m.current.now))
	}
	return isLate(m.current.emitted, in.Cutoff())
}
