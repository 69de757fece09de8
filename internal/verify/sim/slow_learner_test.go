package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// One of three nodes returns. Its answers are so slow that what it has missed reaches it no faster than the log grows.
func TestLearnerThatGainsLittleWithholdsNoVerdictForLong(t *testing.T) {
	t.Parallel()
	slowness := map[string]Sickness{"far away": {Delay: 100 * ms}, "a slow disk": {SyncTime: 50 * ms}}
	for name, sick := range slowness {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			follower := s.NewReader(verdict.AllOutcomes, true)
			follower.Connect(s.home)
			written := 0
			load := func(length time.Duration) {
				for end := s.Now + length; s.Now < end; written++ {
					s.submit(s.home, sized(fmt.Sprint("k", written), 1, 50_000))
					s.submit(s.home, event.Event{Entity: Entity, Key: fmt.Sprint("marked", written), ID: event.ID{Source: "s", Seq: 1}, Dropped: true})
					s.Run(5 * ms)
				}
			}
			s.stopForRestart(s.witness)
			load(500 * ms)
			s.witness.Sick = sick
			s.witness.Start()
			load(2 * time.Second)
			owed := written
			load(6 * time.Second)
			if len(follower.Verdicts) < owed {
				t.Fatalf("%d of %d verdicts were published within 6 s", len(follower.Verdicts), owed)
			}
		})
	}
}
