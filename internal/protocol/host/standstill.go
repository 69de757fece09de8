package host

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// A suspended machine's clock may stand still, so a stamp says only that an event came no earlier. If a commit reaches its home past a
// cutoff and well past the host's time, the home sends its own time back. Held against the question, that is the most that the host can
// have been behind. A slow message looks the same, so a host asks again if that would make an answer late,
// and then counts the lesser time against its answers. See journal/bugs/clock-that-stood-still.md.

// checkArrivals holds the stamps of a monitor's waiting events against a grant's time, if it has one.
func (h *Host) checkArrivals(s *resident, m *monitor.Monitor, g *peerproto.Grant, askedAt time.Duration) {
	if g.HomeTime == 0 || askedAt == 0 || g.HomeTime < askedAt-limits.ClockBehind { // it may answer an earlier question
		return
	}
	lag := g.HomeTime - askedAt - limits.ClockBehind
	for i := range s.events {
		w, e := &s.events[i], s.events[i].event()
		if w.batch.delegation != 0 || w.batch.arrived+w.batch.Age > askedAt || w.checkedBy == g.Home {
			continue
		}
		more, first := min(lag, cmp.Or(w.firstLag, lag))-w.lag, w.firstLag == 0
		if first && lag > 0 {
			w.firstLag = lag
		}
		switch {
		case more <= 0 || !m.MayAnswer(e) || !m.TestsStamps(e.Emitted+more):
			w.checkedBy = g.Home
		case !first:
			w.checkedBy, w.lag = g.Home, w.lag+more
			postpone(e, more)
		}
	}
}

// postpone says that an event may have been emitted so much later than was thought.
func postpone(e *event.Event, by time.Duration) { e.Emitted, e.Earlier = e.Emitted+by, e.Earlier+by }

// checkedFirst leaves out the events that came after a slow check. With them, a busy key's commits would be refused without end.
func checkedFirst(events []waiting) []waiting {
	if first := &events[0]; first.firstLag != 0 && first.checkedBy != 0 {
		if i := slices.IndexFunc(events, func(w waiting) bool { return w.checkedBy != first.checkedBy }); i > 0 {
			return events[:i]
		}
	}
	return events
}

const (
	// unnoticedStandstill is about the longest for which a home can stand still and not be replaced.
	unnoticedStandstill = time.Second
	// timeCheck is how long a node that has woken takes to hear the time.
	timeCheck = limits.Heartbeat + 2*limits.Tick
)

// awaitsTime puts off the answers that a short standstill could have made timely, if this node is their home too, so that no other checks their stamps.
// It reports whether nothing can be folded yet.
func (h *Host) awaitsTime(s *resident, m *monitor.Monitor) bool {
	if !m.MayBeLate(h.env.Now+unnoticedStandstill) || !h.isHome(s) {
		return false
	}
	mayTurnLate := m.MayTurnLate(h.env.Now + unnoticedStandstill)
	for i := range s.events {
		if w := &s.events[i]; w.batch.delegation == 0 && h.env.Now < w.batch.since+timeCheck && h.mayAnswer(w.event()) && mayTurnLate(w.event()) {
			w.asksUntil = w.batch.since + timeCheck
		}
	}
	if !h.beginAsking(s) {
		return false
	}
	s.freePlace()
	s.dropDelegations()
	return true
}

func (h *Host) isHome(s *resident) bool {
	home, _ := h.env.Route(s.shard)
	return home == h.env.Self()
}

// checkedBy returns the home that may trust the stamps of some events, or 0. A check of the newest covered the others, and a home checks delegations itself.
func checkedBy(events []waiting) cluster.NodeID {
	for _, w := range slices.Backward(events) {
		if w.batch.delegation == 0 {
			return w.checkedBy
		}
	}
	return 0
}

// ClockCaughtUp says that cluster time has just stepped forward, by more than limits.ClockBehind.
// Any event that is here may have come that much later than its stamp says, so no fold of one is sent again.
func (h *Host) ClockCaughtUp(by time.Duration) {
	now := h.env.Now
	for _, b := range slices.Concat(h.queue.tagged, h.queue.large.all(), h.queue.kept.all()) {
		for i := b.taken; i < len(b.Events); i++ {
			postpone(&b.Events[i], by)
		}
	}
	for _, b := range h.residents.busy {
		for i := range b.events {
			w := &b.events[i]
			postpone(w.event(), max(min(by-w.lag, now-w.event().Emitted), 0))
			w.lag, w.firstLag = max(w.lag-by, 0), 0
		}
		if b.phase > parked {
			h.park(b.resident)
		}
	}
}
