package monitor

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// Under "until" and "order: any", an event can count for an instance long after it was folded. So the state keeps what
// decides whether it was in time: the time of a replayed event among its values, and the arrival of one that missed a deadline.

// stamp puts the current event's time among its values.
func (c *arrival) stamp(at time.Time) {
	stamp := c.raw[c.typ.Stamp:]
	stamp[0], stamp[1] = nil, nil
	if at.IsZero() {
		return
	}
	stamp[0] = strconv.AppendInt(c.digits[0][:0], at.Unix(), 10)
	if nanos := at.Nanosecond(); nanos != 0 {
		stamp[1] = strconv.AppendInt(c.digits[1][:0], int64(nanos), 10)
	}
}

// outOfTime reports whether a fact's own time is too far from that of a group's trigger.
func (m *Monitor) outOfTime(rule *rules.Rule, g *instanceGroup, f int) bool {
	return !g.triggered.IsZero() && m.excludes(g, rule, m.stampOf(f))
}

// stampOf returns a fact's own time, which may be zero.
func (m *Monitor) stampOf(f int) time.Time {
	stamp := m.valuesOf(f)[m.typeOf(f).Stamp:]
	if stamp[0].Missing() {
		return time.Time{}
	}
	return time.Unix(stamp[0].Int(), stamp[1].Int())
}

// excludes reports whether a time is too far from the trigger's own.
func (m *Monitor) excludes(g *instanceGroup, rule *rules.Rule, answered time.Time) bool {
	if m.wallClock != 0 && answered.Before(g.triggered) { // it would have counted if both had been read at once
		return false
	}
	return rule.OutOfTime(g.triggered, answered, cmp.Or(g.stated, rule.Within))
}

// lateFact is a fact that was emitted after the cutoff of an instance, or may turn out to have.
type lateFact struct {
	fact    int
	arrived time.Duration
}

func (s *instances) findLate(f int) (int, bool) {
	return slices.BinarySearchFunc(s.late, f, func(l lateFact, f int) int { return l.fact - f })
}

// arrivalOf returns when a late fact was emitted, or 0 for any other.
func (s *instances) arrivalOf(f int) time.Duration {
	if k, found := s.findLate(f); found {
		return s.late[k].arrived
	}
	return 0
}

// missed is tooLateFor for a fact.
func (m *Monitor) missed(rule *rules.Rule, i, f int) bool {
	g := m.instances.groupOf(i)
	if !g.triggered.IsZero() {
		// An arrival that was not kept lies before the instance opened.
		opened := m.instanceIn(g, i).deadline - max(cmp.Or(g.stated, rule.Within), backlogWait)
		return m.outOfTime(rule, g, f) || m.stampOf(f).IsZero() && isLate(cmp.Or(m.instances.arrivalOf(f), opened), m.dueOf(rule, g))
	}
	return isLate(m.instances.arrivalOf(f), m.instanceIn(g, i).cutoff())
}

func (m *Monitor) noteLate(l lateFact) {
	if l.arrived != m.instances.arrivalOf(l.fact) {
		m.commit(m.appendLate(l))
	}
}

func (m *Monitor) appendLate(l lateFact) []byte {
	return codec.Uint(codec.Uint(m.begin(tagLateFact), l.fact), l.arrived)
}

func (m *Monitor) decodeLateFact(r *codec.Reader) {
	s, l := &m.instances, lateFact{index(r, len(m.history.facts)), decodeDeadline(r)}
	if k, found := s.findLate(l.fact); found {
		s.late[k], s.revised = l, s.revised+1
	} else {
		s.late = slices.Insert(s.late, k, l)
	}
}

// compactLateFacts keeps those that missed the earliest cutoff.
func (m *Monitor) compactLateFacts() {
	earliest := m.lateFrom()
	for _, l := range m.instances.late {
		if isLate(l.arrived, earliest) || m.answersBacklog(m.typeOf(l.fact)) {
			m.log = m.appendLate(l)
		}
	}
}

// lateFrom returns that cutoff, if any fact has an arrival to compare with it.
func (m *Monitor) lateFrom() time.Duration {
	if len(m.instances.late) == 0 {
		return Forever
	}
	s, earliest := &m.instances, Forever
	for k := range s.groups {
		g := &s.groups[k]
		for i := g.first; i < g.end(); i++ {
			if !s.settled.Has(i) {
				in := m.instanceIn(g, i)
				earliest = min(earliest, in.cutoff(), m.dueOf(m.rules.Rules[in.rule], g))
			}
		}
	}
	return earliest
}
