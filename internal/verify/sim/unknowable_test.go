package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/known"
)

// The disks are, byte for byte, those of a power cut at the time of the backup.
func TestRestoreThatNobodyDeclaresMarksItsKeys(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := s.snapshots()
	s.ack(s.home, ev("k", "b", "s", 2))
	s.restartAll(backup, false)
	var broken error
	if m, err := s.lookup(s.home, "k"); err == nil && m.Status == request.Live && m.Events == 1 {
		broken = errors.New("a monitor has lost an acknowledged event, and is live")
	}
	known.Bug(t, broken)
}

// recoverAcrossACut has an operator recover two nodes of five, while the other three go on and judge the key "k".
func recoverAcrossACut(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	minority := []*Node{s.witness, s.spares[0]}
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return slices.Contains(minority, from) != slices.Contains(minority, to)
	}
	s.Run(3 * time.Second)
	s.ack(s.home, ev("k", "c", "s", 1))
	for range 3 {
		s.witness.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
		s.Run(s.Pending)
	}
	s.ack(s.witness, ev("other", "a", "s", 1))
	s.Net.Blocked = nil
	for _, n := range s.Nodes {
		n.Exited = func(error) { n.Start() }
	}
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	return s
}

func TestKeyThatARecoverLostIsMarkedBeforeItsSecondVerdict(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	s.ack(s.home, ev("k", "c", "s", 1))
	all, _ := s.ReadAll()
	if i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Key == "k" }); i < 0 || !isMark(all[i]) {
		t.Errorf("the verdicts are %+v", all)
	}
}

// The nodes that were recovered can't tell a cut from the loss that the operator vouches for.
func TestRecoverDuringACutKeepsTheOtherSidesVerdicts(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	var broken error
	if all, _ := s.ReadAll(); !slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Key == "k" && v.Rule == "enough" }) {
		broken = errors.New("a verdict that the majority gave during the cut is gone")
	}
	known.Bug(t, broken)
}

// Empty seeds that hear nobody see what they saw at the first start.
func TestSecondClusterThatWasGivenRulesYields(t *testing.T) {
	t.Parallel()
	s, seeds, rest := stageWithoutSeeds(t)
	first := s.View().Cluster
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(rest, from) != slices.Contains(rest, to) }
	s.startAllBut()
	s.await(time.Minute, "the seeds have founded a cluster", seeds[0].Ready)
	seeds[0].Do(func(c *core.Core) { c.PutRules(Rules, func(uint64, error) {}) })
	s.Run(3 * time.Second)
	s.Net.Blocked = nil
	s.Run(time.Minute)
	var broken error
	if seeds[0].Core.View().Cluster != first {
		broken = errors.New("there are two clusters after the cut has healed")
	}
	known.Bug(t, broken)
}
