package httpapi

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/ingest"
)

// fallBehind makes the core start nothing, so a turn lasts until its events are answered.
func (h *harness) fallBehind() { h.locked(func() { h.behind = true }) }

func TestBodiesGet429WhileTheCoreIsBehind(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.fallBehind()
	const lines = 50_000
	body, answered := strings.Repeat(line("A", "stall"), lines), make(chan error)
	go func() {
		_, err := h.client.Post(t.Context(), []byte(body))
		answered <- err
	}()
	h.eventually("the large body is in", func() bool { return h.waiting() == lines })
	h.post(line("B", "paid"), 200)
	h.refused(h.post(strings.Repeat(line("C", "paid"), 5000), 429), schema.Busy, 0)
	h.release()
	h.must(<-answered)
	h.post(strings.Repeat(line("C", "paid"), 5000), 200)
}

func TestStreamsTakeSmallTurnsWhileTheCoreIsBehind(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.quiet = true
	h.fallBehind()
	const streams, each = 20, 3000
	frame := eventsFrame(slices.Repeat([]event.Event{parcel("stall")}, each)...)
	var senders []*sender
	for range streams {
		s := h.dial()
		s.write(frame)
		senders = append(senders, s)
	}
	h.eventually("every stream waits", func() bool { return h.server.ingest.Load().ForTurn == streams })
	if n := h.waiting(); n > 4*ingest.FirstAllowance {
		t.Errorf("the core was given %d events", n)
	}
	released := 0
	h.eventually("every event is in", func() bool {
		released += h.release()
		return released == streams*each
	})
	for _, s := range senders {
		for item := range uint64(each) {
			s.expect(item, clientproto.Acked)
		}
	}
}

func TestStreamTakesAFrameThatArrivesByteByByte(t *testing.T) {
	s := start(t).dial()
	late := parcel("conflict")
	late.After = []event.ID{{Source: "t", Seq: 1}}
	frames := append(eventsFrame(parcel("paid"), late), eventsFrame(parcel("retry"))...)
	for b := range slices.Chunk(frames, 1) {
		s.write(b)
	}
	s.expect(0, clientproto.Acked)
	s.expect(1, clientproto.Conflict)
	s.expect(2, clientproto.Retry)
}

func TestDoubtsAboutAnEntityHoldUpNoOthers(t *testing.T) {
	h := start(t)
	asked, confirmed := make(chan struct{}, 100), make(chan struct{})
	h.locked(func() { h.confirm = func() error { asked <- struct{}{}; <-confirmed; return nil } })
	unknown := parcel("paid")
	unknown.Entity = "pallet"
	var posting sync.WaitGroup
	defer posting.Wait()
	defer close(confirmed)
	posting.Go(func() {
		_, _ = h.client.Post(t.Context(), []byte(strings.Repeat(strings.Replace(line("A", "paid"), "parcel", "pallet", 1), ingest.FirstAllowance)))
	})
	<-asked
	s := h.dial()
	s.write(eventsFrame(append(slices.Repeat([]event.Event{unknown}, ingest.FirstAllowance), parcel("paid"))...))
	s.expect(ingest.FirstAllowance, clientproto.Acked)
	h.post(line("B", "paid"), 200)
}
