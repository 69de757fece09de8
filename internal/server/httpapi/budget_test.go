package httpapi

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

// fallBehind keeps the batches that stall in the core's queue.
func (h *harness) fallBehind() { h.locked(func() { h.behind = true }) }

// waitingBySender counts each sender's events in the core's queue.
func (h *harness) waitingBySender() []int {
	counts := map[request.Sender]int{}
	h.locked(func() {
		for _, batch := range h.queued {
			sender, _ := batch.Sink.Sender()
			counts[sender] += len(batch.Events)
		}
	})
	return slices.Collect(maps.Values(counts))
}

// It runs alone, since all of it must fit in the time that the large body has for its answer.
func TestBodiesGet429WhileTheCoreIsBehind(t *testing.T) {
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

func TestWaitingStreamHearsThatTheNodeWorksForOthers(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.keepNoRecord()
	h.fallBehind()
	waiting, other := h.dial(), h.dial()
	waiting.write(eventsFrame(parcel("stall")))
	h.eventually("its event is in", func() bool { return h.waiting() == 1 })
	heard := make(chan []byte, 1)
	go func() {
		_, payload, _ := clientproto.ReadFrame(waiting.conn.Reader, nil)
		heard <- append([]byte{}, payload...)
	}()
	h.eventually("it hears something", func() bool {
		other.write(eventsFrame(parcel("paid")))
		return len(heard) == 1
	})
	if payload := <-heard; len(payload) > 0 {
		t.Errorf("it was answered: %v", payload)
	}
	h.release()
	waiting.expect(0, clientproto.Acked)
}

// A stream's share must not depend on how its client has cut its events into frames.
func TestStreamFillsItsQuotaFromManyFrames(t *testing.T) {
	h := start(t)
	h.keepNoRecord()
	h.fallBehind()
	s := h.dial()
	s.write(slices.Repeat(eventsFrame(parcel("stall")), request.FirstSharedQuota+300))
	for _, quota := range []int{request.FirstSharedQuota, 100, 100, 100} {
		h.eventually("the quota is used", func() bool { return h.waiting() >= quota })
		if n := h.release(); n != quota {
			t.Fatalf("the core was given %d events, under a quota of %d", n, quota)
		}
	}
}

func TestStreamsKeepToTheirQuotasWhileTheCoreIsBehind(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.keepNoRecord()
	h.fallBehind()
	const streams, each = 20, 3000
	senders := make([]*sender, streams)
	for i := range senders {
		senders[i] = h.dial()
	}
	frame := eventsFrame(slices.Repeat([]event.Event{parcel("stall")}, each)...)
	var racing sync.WaitGroup
	for _, s := range senders {
		racing.Go(func() {
			for part := range slices.Chunk(frame, 1<<10) {
				if _, err := s.conn.Write(part); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}

	// How the streams split the shared quota depends on how their bytes arrive, but no split may pass it.
	h.eventually("every stream has used its quota, and the shared one is gone", func() bool {
		taken := h.waitingBySender()
		return len(taken) == streams && slices.Min(taken) >= request.FirstQuota && h.waiting() >= request.FirstSharedQuota
	})
	taken, shared := h.waitingBySender(), 0
	for _, events := range taken {
		if events > request.FirstQuota {
			shared += events
		}
	}
	if shared > request.FirstSharedQuota {
		t.Errorf("the streams that passed their own quotas gave the core %d events: %v", shared, taken)
	}
	released := 0
	h.eventually("every event is in", func() bool {
		released += h.release()
		return released == streams*each
	})
	racing.Wait()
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
		_, _ = h.client.Post(t.Context(), []byte(strings.Repeat(strings.Replace(line("A", "paid"), "parcel", "pallet", 1), request.FirstSharedQuota)))
	})
	<-asked
	s := h.dial()
	s.write(eventsFrame(append(slices.Repeat([]event.Event{unknown}, request.FirstSharedQuota), parcel("paid"))...))
	s.expect(request.FirstSharedQuota, clientproto.Acked)
	h.post(line("B", "paid"), 200)
}

func TestSmallBodiesKeepToAQuotaToo(t *testing.T) {
	h := start(t)
	h.fallBehind()
	const room = request.FirstSharedQuota + request.FirstSmallQuota
	body, answered := strings.Repeat(line("A", "stall"), request.SmallBatch), make(chan error)
	for range room / request.SmallBatch {
		go func() {
			_, err := h.client.Post(t.Context(), []byte(body))
			answered <- err
		}()
	}
	h.eventually("the quota is used", func() bool { return h.waiting() == room })
	h.refused(h.post(line("B", "paid"), 429), schema.Busy, 0)
	h.locked(func() {
		if all := slices.DeleteFunc(slices.Clone(h.noted), func(key string) bool { return key != anyKey }); len(all) != 3 {
			t.Errorf("deadlines were held for it %d times, and not twice while it waited and once it was refused", len(all))
		}
	})
	h.release()
	for range room / request.SmallBatch {
		h.must(<-answered)
	}
	h.post(line("B", "paid"), 200)
}
