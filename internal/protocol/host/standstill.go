package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A suspended machine's clock may stand still, so a stamp says only that an event came no earlier. The time at which
// its commit reaches the home bounds it from above. If that is past a deadline and well past the host's time, the home
// sends its own time back, which tells a clock that is behind from a slow message. See journal/bugs/clock-that-stood-still.md.

// checkArrivals holds the stamps of a monitor's waiting events against a grant's time, if it has one.
func (h *Host) checkArrivals(s *resident, g *peerproto.Grant) {
	for i := 0; i < len(s.events) && g.HomeTime != 0; i++ {
		w := &s.events[i]
		w.checkedBy = g.Home
		if lag := g.HomeTime - h.env.Now; lag > max(limits.ClockBehind, w.lag) {
			w.lag, w.event().Arrived = lag, w.event().Arrived+lag-w.lag
		}
	}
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
			b.Events[i].Arrived += by
		}
	}
	for _, b := range h.residents.busy {
		for i := range b.events {
			e := b.events[i].event()
			e.Arrived = min(e.Arrived+by, now)
		}
		if b.phase > parked {
			h.park(b.resident)
		}
	}
}
