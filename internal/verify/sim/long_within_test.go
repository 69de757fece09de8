package sim

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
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

func TestNewKeysAreMarkedForAWithinThatAnEarlierReleaseHadReplaced(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putAsAnEarlierRelease(longWithin, shortWithin)
	s.restoreInPlace()
	s.Run(markWithin)
	s.wantNewKeyAfter(10*time.Hour, "lost", request.Inconclusive)
	s.wantNewKeyAfter(3*s.RetainIdle, "new", request.Live)
}

// recoverWithout has the larger side of a cut store rules, and an operator recover the other side.
func recoverWithout(t *testing.T, rules string, times cluster.Retention) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.cutOff(s.witness, s.spares[0])
	s.home.Do(func(c *core.Core) { c.PutRules(rules, func(uint64, error) {}, times) })
	s.Run(time.Second)
	s.recoverAt(s.witness)
	return s
}

func TestReturningMachinesTellHowLongTheLostRulesKeptAKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rules string
		times cluster.Retention
		away  time.Duration
	}{
		"within":      {longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour}, 0},
		"late return": {longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour}, 2 * time.Hour},
		"retention":   {shortWithin, cluster.Retention{Entity: Entity, RetainIdle: 5 * time.Hour}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := recoverWithout(t, test.rules, test.times)
			s.JumpClocks(test.away)
			s.Run(20 * time.Second)
			s.rejoin(nil)
			s.wantNewKeyAfter(9*time.Hour-test.away, "lost", request.Inconclusive)
			s.wantNewKeyAfter(2*time.Hour, "new", request.Live)
		})
	}
}

func TestLostRulesDoNotBeginAMarkingThatAnOperatorHasStopped(t *testing.T) {
	t.Parallel()
	s := recoverWithout(t, longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	s.witness.Do(func(c *core.Core) { c.Control().StopMarking(func(error) {}) })
	s.Run(time.Second)
	s.rejoin(nil)
	s.wantNewKeyAfter(0, "new", request.Live)
}

func TestReturningMachinesBeginALapsedMarkingAlthoughTheirRulesWereStoredAgain(t *testing.T) {
	t.Parallel()
	times := cluster.Retention{Entity: Entity, Within: 10 * time.Hour}
	s := recoverWithout(t, longWithin, times)
	s.JumpClocks(2 * time.Hour)
	s.Run(20 * time.Second)
	s.witness.Do(func(c *core.Core) { c.PutRules(longWithin, func(uint64, error) {}, times) })
	s.Run(time.Second)
	s.rejoin(nil)
	s.wantNewKeyAfter(7*time.Hour, "lost", request.Inconclusive)
	s.wantNewKeyAfter(2*time.Hour, "new", request.Live)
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
