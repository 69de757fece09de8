package sim

import (
	"testing"

	"rove.example/rove/internal/engine/monitor"
)

// An explanation tells by this which events the trace logs lack.
func TestALookupSaysHowFarEachSourceHasCome(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1), ev("k", "a", "s", 2), ev("k", "a", "waiting", 3))
	m, err := s.lookup(s.others[0], "k")
	for want, shown := range []map[string]uint64{{"s": 2, "waiting": 4}, {"s": 1, "waiting": 3, "later": 9}, {}} {
		if got := monitor.Reach(m.Reach).Beyond(shown); err != nil || got != uint64(want) {
			t.Errorf("%d sources are beyond %v, want %d (%v)", got, shown, want, err)
		}
	}
}
