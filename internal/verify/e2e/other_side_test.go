package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/known"
)

func TestARecoveryThatNeverServedEndsNoHealthyFinalizedCluster(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	healthy, lone := u.Nodes[:4], u.Nodes[4]
	state, err := lone.Client().Cluster(u.Context())
	u.must(err)
	format := int(state.Format)
	u.recoverAlone(putBack, lone)
	u.restartWith(u.next, healthy...)
	for _, n := range healthy {
		u.must(n.WaitReady(u.Context()))
	}

	putBack() // the old binary alone
	u.must(lone.Start())
	ended := func(n *local.Node) bool { return !n.Running() }
	u.eventually("one side ends", func() bool { return slices.ContainsFunc(u.Nodes, ended) })
	if i := slices.IndexFunc(healthy, ended); i >= 0 {
		t.Fatalf("%s has ended: %s", healthy[i].Name, healthy[i].LogTail())
	}
	u.contains(lone.LogTail(), "upgrade it")
	lone.Kill() // so that its end does not count as a crash

	u.install(u.next)
	u.run(0, dutyRules+"# a change needs a leader\n", "rules", "put", "--url", healthy[0].URL, "-")
	u.wantFormatAt(format, healthy)
}

func TestAFinalizedNodeThatReachesOnlyOldRestoredNodesJoinsOrEnds(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	finalized := u.Nodes[4]
	u.restoreBeside(finalized, putBack, u.Nodes[:4])
	u.eventually("the finalized node ends", func() bool { return !finalized.Running() })
	u.contains(finalized.LogTail(), "upgrade the nodes that run")
	finalized.Kill() // so that its end does not count as a crash
}

func TestAFinalizedNodeWithNoShardsThatReachesOnlyOldRestoredNodesJoinsOrEnds(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	restored := u.Nodes[:5]
	finalized, err := u.Add(u.Context(), "--no-shards")
	u.must(err)
	u.restoreBeside(finalized, putBack, restored)
	time.Sleep(10 * time.Second) // twice as long as one with shards waits
	var broken error
	if finalized.Running() && finalized.Client().Ready(u.Context()) != nil {
		broken = errors.New("it has neither joined nor ended")
	}
	known.Bug(t, broken, "neither joined nor ended")
	finalized.Kill()
}

// restoreBeside restores nodes with the old binary, and then starts a finalized one as it was.
func (u *upgrade) restoreBeside(finalized *local.Node, putBack func(...*local.Node), restored []*local.Node) {
	finalized.Kill()
	putBack(restored...)
	for _, n := range restored {
		u.must(os.WriteFile(filepath.Join(n.Dir, "RESTORED"), nil, 0o600))
		u.must(n.Start())
	}
	for _, n := range restored {
		u.must(n.WaitReady(u.Context()))
	}

	u.install(u.next)
	u.must(finalized.Start())
}

func TestLostMachinesFormNoSecondClusterBesideAFinalizedOneThatHasMoved(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	u.restartWith(u.next)
	moved := local.StartTest(t, local.Options{
		Binary:  u.next,
		Prepare: func(n *local.Node) error { return os.CopyFS(n.Dir, os.DirFS(filepath.Join(u.Dir(), n.Name))) },
	})
	lost := u.Nodes[:4]
	putBack(lost...)
	for _, n := range lost {
		u.must(n.Start())
	}
	var broken error
	if n := lost[0]; n.WaitReady(u.Context()) == nil {
		u.must(moved.WaitReady(u.Context()))
		broken = errors.New("both sides take events")
	}
	known.Bug(t, broken, "both sides take events")
}

// The restored machines start from the same bytes as those of TestAFinalizedNodeWithNoLeaderEndsLostMachines, which must end.
func TestAStaleFinalizedNodeEndsNoNodeOfAnUndeclaredRestore(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	restored, stale := u.Nodes[:4], u.Nodes[4]
	stale.Kill()
	putBack(restored...)
	for _, n := range restored {
		u.must(n.Start())
	}
	u.must(restored[0].WaitReady(u.Context()))

	u.install(u.next)
	u.must(stale.Start())
	ended := func(n *local.Node) bool { return !n.Running() }
	u.eventually("one side ends", func() bool { return slices.ContainsFunc(u.Nodes, ended) })
	var broken error
	if i := slices.IndexFunc(restored, ended); i >= 0 {
		broken = errors.New(restored[i].LogTail())
	}
	for _, n := range u.Nodes {
		n.Kill() // so that no end counts as a crash
	}
	known.Bug(t, broken, "upgrade it")
}
