package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/request"
)

// The trace log gets an event as it was folded, before its sender hears that it is stored. One that is sent home and stays unanswered
// is logged as such, so no event is stored without a record. See journal/archiving-what-was-stored.md.

// freshFor is how long after an event's emit no deadline can have had to wait for it.
const freshFor = 250 * time.Millisecond

// unfired returns the monitor's earliest deadline, if that may have waited for one of the events.
func (f *folding) unfired(m *monitor.Monitor) time.Duration {
	if !slices.ContainsFunc(f.events, func(w waiting) bool { return f.now-w.event().Emitted > freshFor }) {
		return 0
	}
	return m.NextDeadline()
}

// noteSent is due as the first events leave in a commit or a delegation.
func (h *Host) noteSent(s *resident, events int, delegated bool) {
	for i := range s.events[:events] {
		w := &s.events[i]
		if delegated {
			w.number = 0
		}
		if w.foldedAt == 0 || w.number != 0 || delegated { // a repeat may be of this host's last commit
			w.foldedAt = h.env.Now
		}
	}
}

// traceStored logs the events that are about to be acknowledged.
func (h *Host) traceStored(s *resident) {
	if h.env.Trace == nil {
		return
	}
	for i := range s.events[:s.folded] {
		if w := &s.events[i]; w.batch.traced {
			h.traced = append(h.traced, request.Folded{Event: w.event(), At: w.foldedAt, Unfired: s.unfired, Number: w.number, Marked: s.marked})
		}
	}
	h.trace()
}

// traceUnanswered logs an event once, if a commit may have stored it.
func (h *Host) traceUnanswered(w *waiting) {
	if w.sentIn == 0 || w.doubted || !w.batch.traced || h.stopped || h.env.Trace == nil {
		return
	}
	w.doubted = true
	h.traced = append(h.traced, request.Folded{Event: w.event(), At: w.foldedAt, Unanswered: true})
	h.trace()
}

func (h *Host) trace() {
	if len(h.traced) > 0 {
		h.env.Trace(h.traced)
		clear(h.traced)
		h.traced = h.traced[:0]
	}
}

// TraceSent has the trace log get all that a key's monitor may have of this host, whose answer can come after the verdict.
func (h *Host) TraceSent(key string) {
	if s := h.residents.find(key); s != nil && s.operation != nil {
		for i := range s.events {
			h.traceUnanswered(&s.events[i])
		}
	}
}

// Stop has the host send nothing more home, so that the trace log has all that it may have stored.
func (h *Host) Stop() {
	for _, b := range h.residents.busy {
		h.TraceSent(b.key())
	}
	h.stopped = true
}

// Untraced returns the arrival of the oldest event here that the trace log may yet get, or else the present.
func (h *Host) Untraced() time.Duration {
	oldest := h.env.Now
	if h.stopped {
		return oldest
	}
	if b := h.queue.oldest(h.env.Now); b != nil {
		oldest = min(oldest, b.arrived)
	}
	for _, b := range h.queue.kept.all() {
		oldest = min(oldest, b.arrived)
	}
	for _, b := range h.residents.busy {
		for i := range b.events {
			if w := &b.events[i]; w.batch.traced && !w.doubted {
				oldest = min(oldest, w.batch.arrived)
			}
		}
	}
	return oldest
}
