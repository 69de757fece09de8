package bell

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestNoRingIsLost(t *testing.T) {
	b := New()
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
		for !b.Wait(time.Duration(round%3) * time.Microsecond) { // limits run out as it rings
			runtime.Gosched()
		}
		if sent.Load() != round {
			t.Fatalf("wait %d ended after %d rings", round, sent.Load())
		}
		taken <- struct{}{}
	}
	if b.Wait(time.Millisecond) {
		t.Error("it rang by itself")
	}
}
