package tracelog

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

func TestARetryCountsFromARefusedTryWhateverAgeItStates(t *testing.T) {
	t.Parallel()
	const refusedAt = 54 * time.Second
	now := time.Now()
	s := newStamper(&Clock{
		View: &cluster.View{}, Zero: now.Add(-time.Minute),
		Recall: func(_ *event.Event, emitted time.Duration) time.Duration { return min(emitted, refusedAt) },
	}, now, time.Time{})
	for _, age := range []time.Duration{0, time.Millisecond} {
		if stamp := s.of(&event.Event{Age: age}); stamp.Now-age.Milliseconds()+stamp.Cut != refusedAt.Milliseconds() {
			t.Errorf("with an age of %v, the stamp is %+v", age, stamp)
		}
	}
}
