package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// tracedHost notes what its trace log gets.
type tracedHost struct {
	*pacedHost
	log []string
}

func newTracedHost() *tracedHost {
	h := &tracedHost{pacedHost: newPacedHost()}
	h.env.Now, h.env.Trace = time.Hour, func(all []request.Folded) {
		for _, f := range all {
			h.log = append(h.log, fmt.Sprintf("seq %d, number %d, emitted %v, folded %v, unanswered %v", f.Event.Seq, f.Number, f.Event.Emitted-time.Hour, f.At-time.Hour, f.Unanswered))
		}
	}
	return h
}

func eventsOfK(seqs ...uint64) (events []event.Event) {
	for _, seq := range seqs {
		events = append(events, event.Event{Entity: "f", Key: "k", Type: "a", ID: event.ID{Source: "s", Seq: seq}})
	}
	return events
}

func (h *tracedHost) send(seqs ...uint64) {
	h.Submit(request.Batch{Events: eventsOfK(seqs...), Sink: &pacedSink{}})
	h.Start()
}

func (h *tracedHost) expect(t *testing.T, lines ...string) {
	t.Helper()
	if !slices.Equal(h.log, lines) {
		t.Fatalf("the trace log has got %q, and not %q", h.log, lines)
	}
	h.log = nil
}

func TestAnEventIsTracedAsItWasStored(t *testing.T) {
	h := newTracedHost()
	h.NoteWaiting(eventsOfK(2), 5*time.Second) // a try that was refused
	h.send(1, 1, 2)
	h.expect(t)
	h.answerAfter(100*time.Millisecond, h.inFlight())
	h.expect(t, "seq 1, number 1, emitted 0s, folded 0s, unanswered false", "seq 1, number 0, emitted 0s, folded 0s, unanswered false",
		"seq 2, number 2, emitted -5s, folded 0s, unanswered false")
}

func TestOnlyAnEventThatWasSentHomeIsTracedWithoutAnAnswer(t *testing.T) {
	for _, stops := range []bool{false, true} {
		h := newTracedHost()
		h.send(1)
		h.send(2) // which waits for that commit
		if h.wait(500 * time.Millisecond); h.Untraced() != time.Hour {
			t.Errorf("the log lacks the events since %v", h.Untraced())
		}
		if h.expect(t); stops {
			h.Stop()
		}
		h.wait(2 * time.Second)
		h.expect(t, "seq 1, number 0, emitted 0s, folded 0s, unanswered true")
		h.answerAfter(0, h.inFlight())
		h.expect(t, "seq 1, number 1, emitted 0s, folded 0s, unanswered false")
	}
}
