package watermark

import (
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
)

// Nodes that crashed by turns would otherwise pass such a key on without end.
func TestAProcessInheritsNoKeyThatIsOlderThanItself(t *testing.T) {
	const older, younger = 1, 2
	s := arrivals{bornAt: time.Minute}
	s.inheritKeys(map[uint64]time.Duration{older: time.Minute - time.Second, younger: time.Minute + time.Second}, time.Minute+2*time.Second)
	if _, taken := s.orphans[younger]; !taken || len(s.orphans) != 1 {
		t.Errorf("it holds %v", s.orphans)
	}
}

// The trace log recalls on the goroutines of a node's callers. The race detector sees a missing lock, and mostly so does the map.
func TestAnyGoroutineMayRecallWhileANodeSpeaks(t *testing.T) {
	const first, retry = time.Second, time.Hour
	var s arrivals
	var both sync.WaitGroup
	both.Go(func() {
		for range 20_000 {
			s.Waits("k", &event.Event{Emitted: first}, first, first)
			s.Postpone(0, first)
			s.speak(&Word{}, 2*limits.RefusedLease)
		}
	})
	for range 20_000 {
		e := event.Event{Emitted: retry}
		if known := s.Recall("k", &e); known != (e.Emitted == first) {
			t.Errorf("it counts from %v, and is known: %v", e.Emitted, known)
		}
	}
	both.Wait()
}
