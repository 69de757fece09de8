package sim

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

var shortWithin = strings.Replace(longWithin, "10h", "1s", 1)

// putAsAnEarlierRelease stores versions of the rules with no word of their times.
func (s *stage) putAsAnEarlierRelease(texts ...string) {
	s.t.Helper()
	for _, text := range texts {
		if err := s.PutRules(text); err != nil {
			s.t.Fatal(err)
		}
	}
}

// wantNewKeyAfter lets time pass, and then requires a status of a key that gets its first event.
func (s *stage) wantNewKeyAfter(wait time.Duration, key string, status request.Status) {
	s.t.Helper()
	s.JumpClocks(wait)
	s.Run(20 * time.Second)
	s.ack(s.home, ev(key, "paid", "t", 1))
	s.Run(time.Second)
	s.wantMonitor(s.home, key, status, 1)
}

func TestADropIsRememberedAsLongAsADeadlineWouldHaveKeptItsMonitor(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]string{"same rules": longWithin, "replaced since": shortWithin} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3, 1)
			s.putAsAnEarlierRelease(longWithin)
			s.Run(time.Second)
			s.addDrops("k", "afresh")
			s.putAsAnEarlierRelease(later)
			s.wantNewKeyAfter(10*time.Hour+s.RetainIdle, "k", request.Inconclusive)
			s.wantVerdicts("k * inconclusive dropped")
			s.wantNewKeyAfter(3*time.Hour, "afresh", request.Live)
		})
	}
}

func TestAWithinOfOtherRulesKeepsNoDrop(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	s.putRules(shortWithin+"---\n"+strings.Replace(longWithin, Entity, "other", 1),
		cluster.Retention{Entity: Entity, Within: time.Second}, cluster.Retention{Entity: "other", Within: 10 * time.Hour})
	s.Run(time.Second)
	s.addDrops("k")
	s.wantNewKeyAfter(2*s.RetainIdle, "k", request.Live)
}

func TestADropBeforeItsEntityHasRulesIsRememberedForTheirWithin(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putAsAnEarlierRelease(strings.Replace(shortWithin, Entity, "other", 1))
	s.Run(time.Second)
	s.addDrops("k")
	s.putAsAnEarlierRelease(longWithin)
	s.Run(time.Second)
	s.wantNewKeyAfter(10*time.Hour, "k", request.Inconclusive)
}
