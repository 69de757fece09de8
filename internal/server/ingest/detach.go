package ingest

import (
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// Detach implements request.Detacher.
func (s frameSink) Detach(b request.Batch, index int) request.Batch {
	st, old := s.stream, s.frame
	events := []event.Event{b.Events[index].Clone()}
	f := &frame{first: old.item(index), submitted: 1, awaited: old.awaited, unanswered: 1}
	st.server.budget.charge(&f.share, eventOverhead+events[0].Size())
	st.mu.Lock()
	old.unanswered--
	finished := old.unanswered == 0
	st.held += f.share.amount
	if finished {
		st.held -= old.share.amount
	}
	st.mu.Unlock()
	if finished {
		st.server.recycleFrame(old)
	}
	return request.Batch{Events: events, Sink: frameSink{st, f}}
}

// Detach implements request.Detacher.
func (b *Body) Detach(whole request.Batch, index int) request.Batch {
	events := []event.Event{b.Events[index].Clone()}
	b.Results[index] = request.Retry
	b.detached++
	b.shed()
	return request.Batch{Events: events, Sink: detachedLine{whole.Sink, b, index}}
}

// detachedLine is the Sink of an event that has left its body.
type detachedLine struct {
	request.Sink
	body  *Body
	index int
}

// Done implements request.Sink.
func (d detachedLine) Done(_ int, result request.Result) {
	d.body.detached--
	d.Sink.Done(d.index, result)
}

// shed frees a body's text once only detached events are unanswered. It keeps the events that its answer may name.
func (b *Body) shed() {
	if b.text == nil || int(b.unanswered.Load()) != b.detached {
		return
	}
	kept := len(b.Events) * eventOverhead
	for i := range b.Events {
		if e := &b.Events[i]; b.Results[i] != request.Acked || e.Dropped {
			*e = e.Clone()
			kept += 2 * e.Size()
		} else {
			*e = event.Event{}
		}
	}
	b.text.Free()
	b.text = nil
	b.budget.release(&b.share)
	b.budget.charge(&b.share, kept)
}
