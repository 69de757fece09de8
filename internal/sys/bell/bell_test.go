package bell

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestNoRingIsLost(t *testing.T) {
	b, err := NewBlocking()
	if err != nil {
		t.Fatal(err)
	}
	const rounds = 5000
	var sent atomic.Int64
	taken := make(chan struct{})
	go func() {
		for range rounds {
			sent.Add(1)
			b.Ring()
			<-taken
		}
	}()
	for round := int64(1); round <= rounds; round++ {
		rang, err := b.Wait(time.Duration(round%3) * time.Microsecond) // limits run out as it rings
		for err == nil && !rang {
			rang, err = b.Wait(time.Microsecond)
		}
		if err != nil || sent.Load() != round {
			t.Fatalf("wait %d ended after %d rings: %v", round, sent.Load(), err)
		}
		taken <- struct{}{}
	}
	if rang, err := b.Wait(time.Millisecond); rang || err != nil {
		t.Errorf("it rang by itself: %v", err)
	}
	if err := b.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := b.Wait(0); err == nil {
		t.Error("a closed bell rang")
	}
	b.Ring()
}
