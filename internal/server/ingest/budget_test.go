package ingest

import (
	"slices"
	"testing"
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

func TestSenderThatIsBehindGetsALargerPortion(t *testing.T) {
	b := newBudget()
	var first share
	b.ask(claim{share: &first, lane: &b.light, events: FirstAllowance})
	var waiting []*claim
	for i := range 40 {
		waiting = append(waiting, b.ask(claim{share: &share{}, lane: &b.light, events: 1, favour: i % 2 * 9, granted: func() {}}))
	}
	usual, favoured := b.portion(0), b.portion(9)
	if favoured < 9*usual || 20*(usual+favoured) > 3*FirstAllowance {
		t.Errorf("the portions are %d and %d events, for 20 senders each", usual, favoured)
	}
	b.withdraw(waiting[1])
	if b.release(&first); b.portion(0) != FirstAllowance {
		t.Errorf("with nobody waiting, a portion is %d events", b.portion(0))
	}
}

func TestPortionsOfManyStreamsFitAFewAllowances(t *testing.T) {
	const streams = 20
	b := newBudget()
	for range 1 + streams {
		b.ask(claim{share: &share{}, lane: &b.light, events: FirstAllowance})
	}
	if n := b.portion(0); n*streams > 4*FirstAllowance {
		t.Errorf("each stream may bring %d events in its turn", n)
	}
}
