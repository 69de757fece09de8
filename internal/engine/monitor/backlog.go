package monitor

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// A connector backdates the events of a backlog, so "within" runs from their own times. An answer that comes live has only its arrival.
// Each backdated event also says when it was sent, which ties the two clocks together. See journal/bugs/backlog-passes-deadlines.md.

// backlogWait is the least time for which a backdated trigger waits for its answer to be read.
const backlogWait = 5 * time.Second

// date notes the current event's own time, if its stamp can't stand for that. The time of a live connector's trigger runs from its record.
func (m *Monitor) date(e *event.Event) {
	if held := m.waitOf(e); !e.Replayed && held <= limits.LiveWithin {
		if c := &m.current; held > 0 {
			c.emitted = cmp.Or(c.emitted, c.now)
			c.earlier = max(c.earlier, c.emitted-(c.now-held))
		}
		return
	}
	m.current.time = e.Instant()
	m.noteWallClock(e)
}

// answeredAt returns the current event's own time, if it is known. As a trigger, one whose time is unknown counts from the earliest.
func (m *Monitor) answeredAt() time.Time {
	if m.instances.WallClock() != 0 && m.current.time.Equal(event.UnknownTime) {
		return time.Time{}
	}
	return m.current.time
}

// askedAt returns the time from which the current event counts as a trigger, which is never after it was sent.
// An answer keeps a time that is ahead, since its trigger may have the same clock, whose lead a delay has hidden.
func (m *Monitor) askedAt() instance.Prefix {
	c := &m.current
	if c.time.IsZero() || m.instances.WallClock() == 0 {
		return instance.Prefix{Time: c.time}
	}
	sent := time.Unix(0, int64(m.instances.WallClock())).Add(cmp.Or(c.emitted, c.now)).UTC()
	switch lead := event.Earliest(c.time).Sub(sent); {
	case lead > limits.FastClock:
		return instance.Prefix{Time: event.UnknownTime}
	case lead <= limits.AnswerSlack:
		return instance.Prefix{Time: c.time}
	case m.setting == InFormat5, m.setting == InFormat6:
		return instance.Prefix{Time: sent}
	default:
		return instance.Prefix{Time: sent, Lead: lead}
	}
}

// waitOf returns how long the event of a connector that is caught up has waited, there and at nodes. That is a part of any time that the event allows.
func (m *Monitor) waitOf(e *event.Event) time.Duration {
	if e.Replayed || len(e.Time) == 0 {
		return 0
	}
	if topic, _ := rulebook.ConnectedBy(e.Source); topic == "" || e.Sent().IsZero() {
		return 0
	}
	return min(e.Waited(), Forever/2) + max(m.current.now-cmp.Or(e.Emitted, m.current.now), 0)
}

// noteWallClock keeps the Unix time at which cluster time was 0. A delay can only make that seem earlier, so the latest counts.
func (m *Monitor) noteWallClock(e *event.Event) {
	sent := e.Sent()
	if sent.IsZero() {
		return
	}
	zero := min(sent.Sub(time.Unix(0, 0)), Forever/2) - min(cmp.Or(e.Emitted, m.current.now)+e.Age, m.current.now)
	if zero > m.instances.WallClock()+limits.AnswerSlack*3/4 {
		m.commit(instance.AppendWallClock(m.tail(), zero))
	}
}

// MayTurnLate returns a test of whether it could matter if an event had really arrived as late as some time.
// It goes through the open instances once, however many events are tested.
func (m *Monitor) MayTurnLate(latest time.Duration) func(*event.Event) bool {
	missed := m.missesADeadline(latest)
	lastDue := sync.OnceValues(func() (last time.Duration, found bool) {
		for in := range m.instances.Open() {
			m.work.Visit(1)
			if due := in.Due(); isLate(latest, due) && (!found || due > last) {
				last, found = due, true
			}
		}
		return last, found
	})
	return func(e *event.Event) bool {
		if missed || m.instances.WallClock() == 0 || e.Replayed && !e.Instant().IsZero() {
			return missed
		}
		due, found := lastDue()
		return found && !isLate(e.Emitted, due)
	}
}

// HidesStamp reports whether an event's stamp may count against a cutoff that is not near the monitor's deadline, or not known yet.
func (m *Monitor) HidesStamp(e *event.Event) bool {
	typ := m.rules.Type(e.Type)
	return isAnswerType(typ) && (m.answersBacklog(typ) || m.instances.MostEarly() >= LongestPause || !m.HasPast(e))
}

// answersBacklog reports whether events of a type may answer a connector's trigger though they are ready before it. Its connector may be yet to start.
func (m *Monitor) answersBacklog(typ *rules.Type) bool {
	return slices.ContainsFunc(typ.Roles, func(role *rules.Role) bool { return role.Use == rules.AsAwaited && role.Rule.AnyOrder })
}
