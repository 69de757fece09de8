package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// finalizeAfterABackup upgrades a cluster. putBack then kills some nodes, and gives them the old binary and their disks from before.
func finalizeAfterABackup(t *testing.T) (u *upgrade, putBack func(...*local.Node)) {
	u, this, next, format := startMixing(t)
	u.run(0, dutyRules, "rules", "put", "-")
	u.next = next
	u.restartWith(next)
	disks := t.TempDir()
	for _, n := range u.Nodes {
		u.must(os.CopyFS(filepath.Join(disks, n.Name), os.DirFS(n.Dir)))
	}
	u.restartWith(next, u.Nodes...)
	u.must(u.WaitHealthy(u.Context()))
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(format + 1)
	return u, func(nodes ...*local.Node) {
		u.install(this)
		for _, n := range nodes {
			n.Kill()
			u.must(os.RemoveAll(n.Dir))
			u.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(disks, n.Name))))
		}
	}
}

func TestAFinalizedNodeWithNoLeaderEndsLostMachines(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	u.restartWith(u.next, u.Nodes[0])
	u.wantDismissed(putBack, u.Nodes[0], u.Nodes[1:])
}

func (u *upgrade) wantDismissed(putBack func(...*local.Node), survivor *local.Node, lost []*local.Node) {
	putBack(lost...)
	for _, n := range lost {
		u.must(n.Start())
	}
	for _, n := range lost {
		u.eventually(n.Name+" ends", func() bool { return !n.Running() })
		u.contains(n.LogTail(), "upgrade it")
		n.Kill() // so that its end does not count as a crash
	}
	if !survivor.Running() {
		u.Errorf("the finalized node has ended: %s", survivor.LogTail())
	}
}

func TestAFinalizedNodeThatThawsEndsNoRestoredNode(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	restored, stale := u.Nodes[:4], u.Nodes[4]
	u.must(stale.Signal(syscall.SIGSTOP))
	putBack(restored...)
	for _, n := range restored {
		u.must(os.WriteFile(filepath.Join(n.Dir, "RESTORED"), nil, 0o600))
		u.must(n.Start())
	}
	awaitReady := func() {
		for _, n := range restored {
			u.eventually(n.Name+" is ready", func() bool { return !n.Running() || n.Client().Ready(u.Context()) == nil })
			if !n.Running() {
				t.Fatalf("%s has ended: %s", n.Name, n.LogTail())
			}
		}
	}
	awaitReady()
	u.must(stale.Signal(syscall.SIGCONT))
	time.Sleep(4 * time.Second) // each side dials the other several times
	awaitReady()
	stale.Kill()
}

// The backup lacks the newcomer, so none of the lost machines calls it.
func TestAFinalizedNodeEndsLostMachinesThatItCalls(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	lost := u.Nodes[:5]
	newcomer, err := u.Add(u.Context())
	u.must(err)
	u.restartWith(u.next, newcomer)
	u.wantDismissed(putBack, newcomer, lost)
}

func (u *upgrade) recoverAlone(putBack func(...*local.Node), survivor *local.Node) {
	u.restartWith(u.next)
	putBack(survivor)
	u.must(survivor.Start())
	u.eventually("the survivor is recovered", func() bool {
		_ = survivor.Client().Recover(u.Context()) // one node is too few to serve
		return u.logs(survivor, "founding the control group anew, on")()
	})
}

func TestFinalizedMachinesThatReturnYieldToARecoveredSurvivor(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	lost, survivor := u.Nodes[:4], u.Nodes[4]
	u.recoverAlone(putBack, survivor)

	u.install(u.next)
	for _, n := range lost {
		u.must(n.Start())
	}
	u.wantYielded(survivor, lost)
}

// The survivor's frames from before its recovery still wait for their connections when the others are back.
func TestFinalizedMachinesYieldToASurvivorThatPausedAsItWasRecovered(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	lost, survivor := u.Nodes[:4], u.Nodes[4]
	u.recoverAlone(putBack, survivor)
	u.must(survivor.Signal(syscall.SIGSTOP))

	u.install(u.next)
	for _, n := range lost {
		u.must(n.Start())
	}
	for _, n := range lost {
		u.eventually(n.Name+" listens", func() bool {
			err := n.Client().Ready(u.Context())
			return err == nil || apiclient.StatusOf(err) != 0
		})
	}
	u.must(survivor.Signal(syscall.SIGCONT))
	u.wantYielded(survivor, lost)
}

func (u *upgrade) wantYielded(survivor *local.Node, lost []*local.Node) {
	for _, n := range lost {
		u.eventually("one side ends", func() bool { return !n.Running() || !survivor.Running() })
		if !survivor.Running() {
			u.Fatalf("the survivor has ended: %s", survivor.LogTail())
		}
		u.contains(n.LogTail(), "upgrade the nodes that run")
		n.Kill()
	}
}

func TestAFinalizedNodeWithNoShardsJoinsARestoredClusterOfTwoReleases(t *testing.T) {
	u, putBack := finalizeAfterABackup(t)
	restored := u.Nodes[:5]
	outsider, err := u.Add(u.Context(), "--no-shards")
	u.must(err)
	u.restartWith(u.next)
	putBack(restored...)
	for i, n := range restored {
		if i == 3 {
			u.install(u.next)
		}
		u.must(os.WriteFile(filepath.Join(n.Dir, "RESTORED"), nil, 0o600))
		u.must(n.Start())
	}
	for _, n := range restored {
		u.must(n.WaitReady(u.Context()))
	}
	u.must(outsider.Start())
	u.must(u.WaitHealthy(u.Context()))
}
