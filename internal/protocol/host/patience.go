package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// maxPatient is how many visits may be in flight for a commit to be patient. With more, homes have batches anyway.
	maxPatient = 64
	// longestKept is well over the time for which a home keeps a patient commit back.
	longestKept = 100 * time.Millisecond
)

// awaited reports whether a sender, or a later event, waits for the end of a visit's commit.
func (v *visit) awaited() bool {
	return v.folded < len(v.events) || slices.ContainsFunc(v.events, func(w waiting) bool {
		return w.batch.Sink == nil || !w.batch.Sink.Deferrable()
	})
}

// offerPatience marks a new commit if nobody waits for it, and its place in the window will not be missed.
// Its home may then keep it back, until others can share its frames and syncs.
func (h *Host) offerPatience(s *stay) {
	if len(s.commit.Verdicts) == 0 && h.limiter.used < min(maxPatient, h.limiter.size/2) && !s.awaited() {
		s.commit.Patient, h.patientAt = true, h.env.Now
	}
}

// Hurry is due when a sink has stopped being deferrable.
func (h *Host) Hurry() {
	if h.env.Now-h.patientAt > longestKept {
		return // an overloaded host has thousands of visits, and none is patient
	}
	for _, b := range h.stays.busy {
		h.hurry(b.stay)
	}
}

// hurry tells the home if someone has begun to wait for a patient commit.
func (h *Host) hurry(s *stay) {
	if s.phase == committing && s.commit.Patient && s.awaited() {
		s.commit.Patient, s.committedAt, s.sentAt = false, h.env.Now, h.env.Now // its wait so far says nothing of the load
		h.lateness.sent(h.env.Now)
		home, _ := h.env.Route(s.shard)
		h.env.Out.Send(home, []byte{peerproto.KindHurry})
	}
}
