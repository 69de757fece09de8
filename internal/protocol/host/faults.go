package host

import (
	"fmt"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/verdict"
)

// A panic in the engine costs the event that caused it. The fold is done again from the stored state, with a mark in that event's place.

func (f *folding) foldOne(m *monitor.Monitor, w *waiting) monitor.Result {
	if e := w.event(); w.faulty {
		m.Mark(verdict.Limit, fmt.Sprintf("event %.80s:%d is not checked, because of a bug in rove that its node has logged", e.Source, e.Seq))
		return monitor.Taken
	}
	return m.Fold(w.event(), f.now, f.pending)
}

// survive follows a fold with a fault. If even the mark has failed, the key takes no events.
func (h *Host) survive(s *resident, f *folding) {
	h.env.Log.Error("a monitor has failed", "key", s.key(), "error", f.fault)
	s.loaded = nil
	if w := &s.events[f.folded]; w.faulty {
		h.fail(s)
	} else {
		w.faulty = true
		h.fold(s)
	}
}
