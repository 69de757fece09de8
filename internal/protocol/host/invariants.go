package host

import "rove.example/rove/internal/base/invariant"

// A host stops its node unless these hold. Each is checked where its state changes:
//
//   - A batch gets one answer for each event, since its sender then uses the memory again.
//   - An event is acknowledged only for the commit or delegation that had it, and with its own result.
//   - A state is kept only as far as it is here.
//   - An operation has at most one place, and ends with no event and no search.
//   - Only an idle resident is forgotten.
//
// They are all about the host's own books. Whether a state, a stamp or a message is right depends on other nodes and
// on disks, so none of that stops it. See journal/review-of-the-host.md.

// checkIdle is due in each tick. A count that had leaked would hold the node's senders back for good.
func (h *Host) checkIdle() {
	if h.Rests() {
		invariant.Check(h.env.Stats.EventsWaiting == 0 && h.env.Stats.EventsKept == 0, "each unanswered event is in a host's queue or in an operation")
		invariant.Check(h.limiter.used == 0 && h.asking == 0, "only a host's operations hold places")
	}
}

// sendIn notes that the first events go in a commit or a delegation.
func (v *operation) sendIn(id uint64, events int) {
	for i := range v.events[:events] {
		v.events[i].sentIn = id
	}
}
