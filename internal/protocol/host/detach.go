package host

import "rove.example/rove/internal/model/request"

// detachStalled takes the events of stalled keys out of their batches. Each would otherwise keep
// its whole batch in memory, until the node had no room to read other keys' events.
func (h *Host) detachStalled() {
	for _, b := range h.residents.busy {
		if h.env.Now-b.since < overtakenAfter {
			continue
		}
		if s := b.resident; s.limiter == nil && s.phase != starting && h.env.Now-s.events[0].since >= overtakenAfter {
			s.detachEvents()
		}
	}
}

func (v *operation) detachEvents() {
	for i := range v.events {
		w := &v.events[i]
		if len(w.batch.Events) == 1 {
			continue
		}
		if sink, ok := w.batch.Sink.(request.Detacher); ok {
			alone := *w.batch
			alone.Batch, alone.answered = sink.Detach(w.batch.Batch, w.index), false
			alone.firstLine = w.index
			w.batch, w.index = &alone, 0
		}
	}
}
