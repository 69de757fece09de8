package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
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
		if g.HomeTime-h.env.Now > limits.ClockBehind {
			// The home may be the one that is ahead, so the stamp is as early as one that it would have trusted.
			w.restamped, w.event().Arrived = true, g.HomeTime-limits.ClockBehind
		}
	}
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
