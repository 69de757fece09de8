package bell

import (
	"sync/atomic"
	"testing"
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
		if err := b.Wait(); err != nil || sent.Load() != round {
			t.Fatalf("wait %d ended after %d rings: %v", round, sent.Load(), err)
		}
		taken <- struct{}{}
	}
	if err := b.Close(); err != nil {
		t.Fatal(err)
	}
	if b.Wait() == nil {
		t.Error("a closed bell rang")
	}
	b.Ring()
}
