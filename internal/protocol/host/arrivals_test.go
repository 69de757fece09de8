package host

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// A node logs a try, then notes that it has refused another, and only then submits the first. Its trace log must learn the stamp that counts.
func TestAnAnswerThatARefusedTryBackdatesIsTracedAgain(t *testing.T) {
	const now = time.Hour
	for _, c := range []struct {
		typ             string
		refused, stated time.Duration // the two tries' ages
		want            []time.Duration
	}{
		{"answered", 5 * time.Second, 0, []time.Duration{now - 5*time.Second}},
		{"answered", 5 * time.Second, time.Second, []time.Duration{now - 5*time.Second}},
		{"answered", 5 * time.Second, 5*time.Second - time.Millisecond, nil},
		{"answered", 0, 5 * time.Second, nil},
		{"asked", 5 * time.Second, 0, nil},
	} {
		h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: asked, expect: answered, within: 4s}\n")
		h.env.Rules(1) // which tells answers from triggers
		var traced []time.Duration
		h.env.Now, h.env.Trace = now, func(e *event.Event) {
			logged := *e
			if logged.Emitted = now - e.Age; e.Age == 0 { // as the trace log dates it
				h.env.Watermarks.Recall(h.keyOf(e), &logged)
			}
			traced = append(traced, logged.Emitted)
		}
		try := func(age time.Duration) []event.Event {
			return []event.Event{{Entity: "f", Key: "k", Type: c.typ, ID: event.ID{Source: "bank", Seq: 1}, Age: age}}
		}
		h.NoteWaiting(try(c.refused), 0)
		h.NoteWaiting(try(0), 0) // this has only the event's name, and must not be logged
		h.Submit(request.Batch{Events: try(c.stated), Sink: &pacedSink{}})
		if !slices.Equal(traced, c.want) {
			t.Errorf("%+v: the trace log gets the stamps %v", c, traced)
		}
	}
}
