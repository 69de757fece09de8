package monitor

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// triggerIndex finds the open instances of one expect rule.
type triggerIndex struct {
	// instances has for each fact its instance, or none.
	instances []int32
	// hopeless has facts that are known to have no instance that an event could still answer,
	// and answered steps with no open instance at or before them.
	hopeless, answered set
}

func (x *triggerIndex) reset() {
	x.instances, x.hopeless, x.answered = x.instances[:0], x.hopeless[:0], x.answered[:0]
}

// triggersOf returns the index of an expect rule, up to date.
func (m *Monitor) triggersOf(rule *rules.Rule) *triggerIndex {
	s := &m.search
	for i, g := range m.instances.openFrom(s.indexed) {
		if s.visits += indexWork; s.stopped() {
			break
		}
		if g.fact != none && m.instances.awaits(i) {
			x := &s.notesOn(m.rules.Rules[g.rules[i-g.first]].When, guardLayer, true).triggers
			for len(x.instances) <= int(g.fact) {
				x.instances = append(x.instances, none)
			}
			x.instances[g.fact] = int32(i)
		}
	}
	s.indexed = m.instances.size
	return &s.notesOn(rule.When, guardLayer, true).triggers
}

// open returns the open instance of fact f, which may be none, or else none.
func (x *triggerIndex) open(all *instances, f int) int {
	if uint(f) < uint(len(x.instances)) && x.instances[f] != none && all.awaits(int(x.instances[f])) {
		return int(x.instances[f])
	}
	return none
}

// judgeAwaited satisfies the open instances of an expect rule that the current event answers.
func (m *Monitor) judgeAwaited(role *rules.Role) {
	rule, s := role.Rule, &m.search
	if m.instances.count == 0 {
		return
	}
	m.allowSearch()
	s.start(rule.Plans[0], true)
	s.picks[0], s.answers = m.pickCurrent(role), s.answers[:0]
	triggers := m.triggersOf(rule)
	oldest, complete := max(int(m.instances.groupOf(m.instances.first).fact), 0), true
	if rule.Where == nil && m.current.time.IsZero() && m.current.late == 0 && len(m.history.words) == 0 && m.current.links.spelled == nil {
		m.answerAll(triggers, oldest)
	} else {
		complete = m.answerPassing(triggers, rule, oldest)
	}
	slices.Sort(s.answers)
	s.visits += int64(len(s.answers)) * recordWork
	for k, i := range s.answers {
		m.sayMatch(rule, s.plan)
		if m.putsOff() {
			m.commit(m.appendAnswers(s.answers[k:], m.out.take()))
			break
		}
		m.give(rule, m.history.factID(int(m.instances.groupOf(i).fact)), verdict.Satisfied, verdict.Match)
		m.settle(i)
	}
	if !complete {
		m.overran(rule)
	}
}

// answerAll lists the open instances in the current event's past, from fact oldest on. They will
// all be settled, so no step needs a second visit. The past must have no spelled set.
func (m *Monitor) answerAll(x *triggerIndex, oldest int) {
	h, s := &m.history, &m.search
	if oldest >= len(h.facts) {
		return
	}
	s.todo = append(s.todo[:0], m.current.links.steps...)
	for len(s.todo) > 0 {
		step := s.todo[len(s.todo)-1]
		s.todo = s.todo[:len(s.todo)-1]
		if step < h.facts[oldest].step || x.answered.has(int(step)) {
			continue
		}
		x.answered.add(int(step))
		if i := x.open(&m.instances, int(h.steps[step].fact)); i != none {
			s.answers = append(s.answers, i)
		}
		s.todo = append(s.todo, h.linksOf(step).steps...)
	}
}

// answerPassing lists those that also pass the rule's checks, and whose time has not run out. It returns false if it ran out of work.
func (m *Monitor) answerPassing(x *triggerIndex, rule *rules.Rule, oldest int) bool {
	s, current := &m.search, len(m.history.facts)
	c := &s.spare
	m.open(c, m.matching(rule.When, guardLayer, true), current, current, nil)
	c.floor, c.skip = max(c.floor, oldest), x.hopeless
	if m.instances.count > joinAfter || m.history.large() {
		m.join(c, s.plan.Levels[0].Checks, rule.When, rules.Trigger, 1)
	}
	for f := m.next(c); f != none; f = m.next(c) {
		i := x.open(&m.instances, f)
		if i == none {
			x.hopeless.add(f)
			continue
		}
		if s.exhausted() {
			return false
		}
		s.evaluator.Work += candidateWork
		if m.tooLateFor(rule, i) {
			continue
		}
		m.pickFact(&s.trigger, rule.When, f)
		switch check := m.failedCheck(0); {
		case check == nil:
			s.answers = append(s.answers, i)
		case check.Levels == 0: // it fails whatever the answer
			x.hopeless.add(f)
		case !slices.ContainsFunc(check.Args, func(a rules.Arg) bool { return a.Level == rules.Trigger }):
			return true
		}
	}
	return true
}

// isLate reports whether an event that arrived at a time has missed a deadline.
func isLate(arrived, deadline time.Duration) bool { return arrived-limits.AnswerSlack > deadline }

// mayBeLate reports whether an event that arrived at a time can be too late for an instance. Those that open later have later deadlines.
func (m *Monitor) mayBeLate(arrived time.Duration) bool {
	if m.instances.count == 0 {
		return false
	}
	next := m.nextTimer().at
	return next != 0 && isLate(arrived, next)
}

// tooLateFor reports whether the current event came after an instance's time. The instance then stays open,
// since an answer that came in time may still be on its way.
func (m *Monitor) tooLateFor(rule *rules.Rule, i int) bool {
	g := m.instances.groupOf(i)
	if !g.triggered.IsZero() {
		return rule.TooLate(g.triggered, m.current.time)
	}
	return isLate(m.current.late, m.instanceIn(g, i).deadline)
}

// opensInstances reports whether the current event triggers an expect rule.
func (m *Monitor) opensInstances() bool {
	c := &m.current
	return c.typ != nil && slices.ContainsFunc(c.typ.KeptUntracked.Roles, c.triggers)
}

// openExpectations opens the expect instances of the current event, which is the latest fact if it has any.
func (m *Monitor) openExpectations() {
	c := &m.current
	c.opened = c.opened[:0]
	for _, role := range c.typ.KeptUntracked.Roles {
		if c.triggers(role) && c.guards[role.Index] == rules.True && !m.isWithdrawn(role.Rule) {
			c.opened = append(c.opened, instance{rule: int32(role.Rule.Index), fact: int32(len(m.history.facts) - 1), deadline: later(c.now, c.waitFor(role.Rule))})
		}
	}
	if len(c.opened) > 0 {
		m.search.visits += int64(len(c.opened)) * recordWork
		m.commit(m.appendInstances(c.opened, c.time))
	}
}

// waitFor is how long an instance that the event triggers stays open. If its own time counts, "within" is
// measured in the log, and the monitor waits only for the rest of the log, as for any event that is on its way.
func (c *arrival) waitFor(rule *rules.Rule) time.Duration {
	if c.time.IsZero() {
		return rule.Within
	}
	return c.timeout
}
