package httpapi

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

func TestTurnsFollowTheCore(t *testing.T) {
	b := newBudget()
	var shares [4]share
	var order []int
	ask := func(i int, l *lane, events int) bool {
		return b.ask(claim{share: &shares[i], lane: l, events: events, granted: func() { order = append(order, i) }}) == nil
	}
	if !ask(0, &b.heavy, 50_000) || ask(1, &b.heavy, 10) || ask(2, &b.heavy, 10) {
		t.Fatal("one large body must get its turn, and those behind it must wait")
	}
	if !ask(3, &b.light, 1) {
		t.Error("a light sender waits for heavy ones")
	}
	if b.started(&shares[0], 10); !slices.Equal(order, []int{1}) {
		t.Errorf("an allowance of 10 let in %v", order)
	}
	if b.release(&shares[1]); !slices.Equal(order, []int{1, 2}) {
		t.Errorf("after a refused body, the turns went to %v", order)
	}
}

// fallBehind makes the core start nothing, so a turn lasts until its events are answered.
func (h *harness) fallBehind() { h.locked(func() { h.behind = true }) }

func (h *harness) waitingForTurns() int {
	b := h.server.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.light.forTurn) + len(b.heavy.forTurn)
}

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
	h.eventually("every stream waits", func() bool { return h.waitingForTurns() == streams })
	if n := h.waiting(); n > 4*firstAllowance {
		t.Errorf("the core was given %d events", n)
	}
	if n := h.server.budget.portion(0); n*streams > 4*firstAllowance {
		t.Errorf("each stream may bring %d events in its turn", n)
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

func TestSenderThatIsBehindGetsALargerPortion(t *testing.T) {
	b := newBudget()
	var first share
	b.ask(claim{share: &first, lane: &b.light, events: firstAllowance})
	var waiting []*claim
	for i := range 40 {
		waiting = append(waiting, b.ask(claim{share: &share{}, lane: &b.light, events: 1, favour: i % 2 * 9, granted: func() {}}))
	}
	usual, favoured := b.portion(0), b.portion(9)
	if favoured < 9*usual || 20*(usual+favoured) > 3*firstAllowance {
		t.Errorf("the portions are %d and %d events, for 20 senders each", usual, favoured)
	}
	b.withdraw(waiting[1])
	if b.release(&first); b.portion(0) != firstAllowance {
		t.Errorf("with nobody waiting, a portion is %d events", b.portion(0))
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
		_, _ = h.client.Post(t.Context(), []byte(strings.Repeat(strings.Replace(line("A", "paid"), "parcel", "pallet", 1), firstAllowance)))
	})
	<-asked
	s := h.dial()
	s.write(eventsFrame(append(slices.Repeat([]event.Event{unknown}, firstAllowance), parcel("paid"))...))
	s.expect(firstAllowance, clientproto.Acked)
	h.post(line("B", "paid"), 200)
}
