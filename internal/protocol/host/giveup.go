package host

import (
	"rove.example/rove/internal/model/request"
)

// maxLasting is how many fetches may outlast their senders. Their pieces can pass the cache's bound.
const maxLasting = freePieceCaches

// giveUp tells the senders to try again. A commit in flight may still count, which makes their events repeats.
func (h *Host) giveUp(s *resident) {
	h.answerRetry(s)
	// The next try must know a queued fold's cost, and need not fetch all of a large state again.
	h.endOperation(s, s.phase == queued || s.phase == fetching || s.phase == acquiring && (s.crowded || s.shared && s.large()))
}

func (h *Host) answerRetry(s *resident) {
	for i := range s.events {
		h.retry(s, &s.events[i])
	}
}

// retry tells an event's sender to try again, and has its key's deadlines wait for that.
func (h *Host) retry(s *resident, w *waiting) {
	h.env.Watermarks.Waits(s.key(), w.event(), h.env.Now)
	h.answer(w, request.Retry)
}

// mayOutlast reports whether an operation is long work that gets on, and has room to go on without its senders.
func (h *Host) mayOutlast(s *resident) bool {
	if s.phase != fetching || h.env.Now-s.fetchedAt >= giveUpAfter {
		return s.phase == searching
	}
	others := 0
	for _, b := range h.residents.busy {
		if b.lasting && b.resident != s {
			others++
		}
	}
	return others < maxLasting
}

// outlast tells the senders to try again, and goes on with copies of their events. To drop the work would be
// to start afresh with each try, perhaps at another node, and never finish. Its commit makes their events repeats.
func (h *Host) outlast(s *resident) {
	copies := copyEvents(s.events) // first, since a sender that has its answer uses its buffers again
	h.answerRetry(s)
	s.events, s.lasting = h.waitingCopies(copies), s.lasting || s.phase == fetching
	// If another host has committed them meanwhile, its state ends this work.
	h.acquireFromHome(s, h.acquisition(s))
}
