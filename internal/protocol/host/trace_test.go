package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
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

func TestAnAnswerIsTracedWithItsEarliestTryWhateverAgeItStates(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ refused, stated time.Duration }{{5 * s, 0}, {5 * s, time.Millisecond}, {5 * s, s}, {5 * s, 5*s - time.Millisecond}, {0, 5 * s}} {
		h := newTracedHost()
		try := func(age time.Duration) []event.Event {
			events := eventsOfK(1)
			events[0].Age = age
			return events
		}
		h.NoteWaiting(try(c.refused), 0)
		h.NoteWaiting(try(0), 0)
		h.Submit(request.Batch{Events: try(c.stated), Sink: &pacedSink{}})
		h.Start()
		h.answerAfter(0, h.inFlight())
		h.expect(t, "seq 1, number 1, emitted -5s, folded 0s, unanswered false")
	}
}

// A sender uses its buffers again as soon as it is answered.
func TestAnEventIsTracedBeforeItsSenderIsAnswered(t *testing.T) {
	h, sink := newTracedHost(), &pacedSink{}
	var answersThen []int
	h.env.Trace = func([]request.Folded) { answersThen = append(answersThen, len(sink.results)) }
	h.Submit(request.Batch{Events: eventsOfK(1), Sink: sink})
	h.Start()
	if h.answerAfter(0, h.inFlight()); !slices.Equal(answersThen, []int{0}) || len(sink.results) != 1 {
		t.Errorf("it is traced after %v of %d answers", answersThen, len(sink.results))
	}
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
			if len(h.log) != 1 {
				t.Errorf("at the stop, the trace log has got %q", h.log)
			}
		}
		h.wait(2 * time.Second)
		h.expect(t, "seq 1, number 0, emitted 0s, folded 0s, unanswered true")
		h.answerAfter(0, h.inFlight())
		h.expect(t, "seq 1, number 1, emitted 0s, folded 0s, unanswered false")
	}
}

// The second event is never sent home. Its sender has long been told to try again, and the archive of all shards waits for its copy.
func TestADeadShardHoldsNoArchiveBack(t *testing.T) {
	h := newTracedHost()
	h.send(1)
	h.send(2)
	h.env.Leaders()[0].Normal = false
	h.wait(5 * time.Minute)
	var broken error
	if waited := h.env.Now - h.Untraced(); waited > time.Minute {
		broken = fmt.Errorf("the archive is held back by %v", waited)
	}
	known.Bug(t, broken, "held back by 5m0s")
}
