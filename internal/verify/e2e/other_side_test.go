package e2e

import (
	"errors"
	"fmt"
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
	u.recoverAlone(putBack, lone)
	u.restartWith(u.next, healthy...)
	for _, n := range healthy {
		u.must(n.WaitReady(u.Context()))
	}

	putBack() // the old binary alone
	u.must(lone.Start())
	ended := func(n *local.Node) bool { return !n.Running() }
	u.eventually("one side ends", func() bool { return slices.ContainsFunc(u.Nodes, ended) })
	var broken error
	if i := slices.IndexFunc(healthy, ended); i >= 0 {
		broken = fmt.Errorf("%s has ended: %s", healthy[i].Name, healthy[i].LogTail())
	}
	u.restartWith(u.next) // so that no end counts as a crash
	known.Bug(t, broken, "upgrade the nodes that run")
}

func TestAFinalizedNodeThatReachesOnlyOldRestoredNodesJoinsOrEnds(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	restored, finalized := u.Nodes[:4], u.Nodes[4]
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
	time.Sleep(5 * time.Second) // each side dials the other several times
	var broken error
	if finalized.Running() && finalized.Client().Ready(u.Context()) != nil {
		broken = errors.New("it neither joins nor ends: " + finalized.LogTail())
	}
	finalized.Kill()
	known.Bug(t, broken, "neither joins nor ends")
}
