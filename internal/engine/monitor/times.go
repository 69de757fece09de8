package monitor

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/engine/instance"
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

// stampOf returns a fact's own time, which may be zero.
func (m *Monitor) stampOf(f int) time.Time {
	stamp := m.valuesOf(f)[m.typeOf(f).Stamp:]
	if stamp[0].Missing() {
		return time.Time{}
	}
	return time.Unix(stamp[0].Int(), stamp[1].Int())
}

// missed is tooLateFor for a fact.
func (m *Monitor) missed(in instance.Instance, f int) bool {
	if in.Time().IsZero() {
		return isLate(m.instances.Emitted(f), in.Cutoff())
	}
	// A time that was not kept lies before the instance opened.
	opened := in.Deadline() - max(in.Within(), backlogWait)
	return missesTimed(in, m.stampOf(f), cmp.Or(m.instances.Emitted(f), opened))
}

// missesTimed judges an answer to a trigger that has its own time. One that has arrived in time may be as far ahead as the trigger was.
func missesTimed(in instance.Instance, stamp time.Time, emitted time.Duration) bool {
	if stamp.IsZero() {
		return in.Excludes(stamp) || isLate(emitted, in.Due())
	}
	return in.Excludes(stamp) && (in.Lead() == 0 || isLate(emitted, in.Due()) || in.Excludes(stamp.Add(-in.Lead())))
}

func (m *Monitor) noteLate(f int, emitted time.Duration) {
	if emitted != m.instances.Emitted(f) {
		m.commit(instance.Late{Fact: f, Emitted: emitted}.Append(m.tail()))
	}
}

// keepStamp keeps that of an answer which has just been recorded, for a trigger that is still on its way.
func (m *Monitor) keepStamp() {
	h := &m.history
	at := place{h.previous, m.current.at.seq}
	if f := h.FactAt(h.stepAt(at)); f != none && h.placeOf(f) == at {
		m.noteLate(f, m.current.emitted)
	} else if !slices.ContainsFunc(m.current.typ.Roles, isCounted) {
		m.lendStamp(f)
	}
}

// compactInstances keeps the late facts that missed the earliest cutoff, or whose triggers may be yet to come.
// While a backdated trigger may wait, it keeps all, since a fact with no time would count from when that was read.
func (m *Monitor) compactInstances() {
	earliest, all := m.instances.EarliestCutoff(), m.instances.Count() > 0 && m.instances.WallClock() != 0
	m.log = m.instances.Compact(m.log, func(l instance.Late) bool {
		return all || isLate(l.Emitted, earliest) || m.answersBacklog(m.typeOf(l.Fact))
	})
}
