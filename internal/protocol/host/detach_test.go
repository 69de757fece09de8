package host

import (
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// detaching is a sink whose batches hold memory.
type detaching struct {
	results
	detached []string
}

func (d *detaching) Detach(b request.Batch, index int) request.Batch {
	d.detached = append(d.detached, b.Events[index].Key)
	return request.Batch{Events: []event.Event{b.Events[index].Clone()}, Sink: d}
}

func TestOnlyStalledEventsLeaveTheirBatch(t *testing.T) {
	h, sink := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t, require: x}\n"), &detaching{}
	var events []event.Event
	for _, key := range []string{"slow", "stalled"} {
		events = append(events, event.Event{Entity: "f", Key: key, Type: "x", ID: event.ID{Source: "s", Seq: 1}})
	}
	h.Submit(request.Batch{Events: events, Sink: sink})
	h.Start()
	h.residents.busy[1].freePlace()
	for range 3 {
		h.env.Now += overtakenAfter
		h.Tick()
	}
	if !slices.Equal(sink.detached, []string{"stalled"}) {
		t.Errorf("%v were detached", sink.detached)
	}
	h.env.Now += answerAfter
	h.Tick()
	if !slices.Equal(sink.results, results{request.Retry, request.Retry}) {
		t.Errorf("the sender heard %v", sink.results)
	}
}
