package host

import "rove.example/rove/internal/model/request"

// detachEvents takes the events of a stalled key out of their batches. Each would otherwise keep
// its whole batch in memory, until the node had no room to read other keys' events.
func (v *operation) detachEvents() {
	for i := range v.events {
		w := &v.events[i]
		if len(w.batch.Events) == 1 {
			continue
		}
		if sink, ok := w.batch.Sink.(request.Detacher); ok {
			alone := *w.batch
			alone.Batch, alone.answered = sink.Detach(w.batch.Batch, w.index), false
			w.batch.unanswered, alone.unanswered = w.batch.unanswered-1, 1
			w.batch, w.index = &alone, 0
		}
	}
}
