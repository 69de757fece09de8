package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/load"
)

// roll restarts nodes in turn with a binary.
func (u *upgrade) roll(binary string, nodes ...*local.Node) {
	u.install(binary)
	for i, n := range nodes {
		if bad := u.badMessages(); bad > 0 {
			u.Errorf("the nodes could not read %d messages", bad)
		}
		if i%2 == 1 {
			u.must(n.StopForRestart(u.Context()))
		}
		n.Kill()
		u.must(n.Restart(u.Context()))
		u.must(u.WaitHealthy(u.Context()))
	}
}

func (u *upgrade) wantFormat(want int) { u.wantFormatAt(want, u.Nodes) }

func (u *upgrade) wantFormatAt(want int, nodes []*local.Node) {
	u.Helper()
	for _, n := range nodes {
		u.eventually(fmt.Sprint(n.Name, " has format ", want), func() bool {
			state, err := n.Client().Cluster(u.Context())
			mark, _ := os.ReadFile(filepath.Join(n.Dir, "store", "FORMAT"))
			return err == nil && state.Format == uint64(want) && string(mark) == fmt.Sprintf("rove store %d\n", want)
		})
	}
}

// startMixing starts a cluster of the older of two adjacent releases, and returns both binaries, its format and the newer one's.
// They are the released binary and this code, or else this code and an imitation of the next release.
func startMixing(t *testing.T) (u *upgrade, this, next string, format, newFormat int) {
	if *releasedBinary != "" {
		if u = newUpgrade(t); !u.mixes() {
			t.Skip("that release does not work beside this one")
		}
		return u, u.binary, u.next, int(u.describeCluster().Format), cluster.Format
	}
	u = &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	next = u.buildNextRelease()
	u.start(u.binary)
	return u, u.binary, next, cluster.Format, cluster.Format + 1
}

func (u *upgrade) describeCluster() schema.Cluster {
	state, err := u.Nodes[0].Client().Cluster(u.Context())
	u.must(err)
	return state
}

func (u *upgrade) mixes() bool { return u.describeCluster().Nodes[0].Format >= cluster.PreviousFormat }

func TestFinalizingWaitsForAnOlderNodeThatIsExpectedBack(t *testing.T) {
	u, this, next, _, newFormat := startMixing(t)
	u.roll(next, u.Nodes[:4]...)
	last := u.Nodes[4]
	u.must(last.StopForRestart(u.Context()))
	u.eventually("the node counts as down", func() bool {
		state, _ := u.Nodes[0].Client().Cluster(u.Context())
		return slices.ContainsFunc(state.Nodes, func(n schema.Node) bool { return n.ID == last.Name && n.State == "down" })
	})
	u.contains(u.run(2, "", "upgrade", "finalize"), "still run the older release: "+last.Name+" (down)")

	u.install(this)
	u.must(last.Restart(u.Context()))
	u.must(u.WaitHealthy(u.Context()))
	u.wantFormat(newFormat - 1) // the call has finalized any earlier upgrade, which both releases are past

	u.must(last.StopForRestart(u.Context()))
	u.run(0, "", "node", "remove", last.Name)
	u.contains(u.run(0, "", "upgrade", "finalize"), fmt.Sprint("format ", newFormat))
}

func TestAClusterRollsForwardAndBackUnderLoadUntilItIsFinalized(t *testing.T) {
	u, this, next, format, newFormat := startMixing(t)
	loader, output := u.background("load", "--rate=500", "--live=500", "--processes=10", "--warmup=0s", "--duration=30s", "--settle=60s")

	u.roll(next, u.Nodes[:3]...)
	if format == newFormat-1 { // or else the call would finalize the earlier upgrade, and no roll would happen before that
		u.contains(u.run(2, "", "upgrade", "finalize"), "still run the older release: ")
	}
	u.roll(next, u.Nodes[3:]...)
	u.wantFormat(format)
	u.roll(this, u.Nodes...)
	u.roll(next, u.Nodes...)
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(newFormat)
	u.roll(next, u.Nodes[0])
	u.run(0, "", "load", "--rate=500", "--live=500", "--processes=10", "--warmup=0s", "--duration=2s", "--settle=60s") // in case the first has ended by now

	err := loader.Wait()
	var report load.Report
	if json.Unmarshal([]byte(output()), &report) != nil || err != nil || report.Faults() > 0 || report.Unacknowledged > 0 || report.Verdicts.Inconclusive > 0 {
		t.Fatalf("the load ended with %v:\n%.2000s", err, output())
	}
	t.Logf("the slowest verdict took %.0f ms", report.ToVerdict.Max)

	// The older release now refuses its disk, and with an empty one it says why it can't join.
	late := u.Nodes[4]
	late.Kill()
	u.install(this)
	u.must(late.Start())
	u.eventually("the node refuses its disk", u.logs(late, "but this version of rove reads only formats"))
	late.Kill()
	u.must(os.RemoveAll(late.Dir))
	u.must(late.Start())
	u.eventually("the node tells its callers", func() bool {
		_, err := late.Client().Cluster(u.Context())
		return err != nil && strings.Contains(err.Error(), "upgrade it")
	})
}

func TestFinalizingShutsOutAnOlderNodeThatMissedIt(t *testing.T) {
	u, this, next, _, newFormat := startMixing(t)
	u.run(0, dutyRules, "rules", "put", "-")
	u.roll(next, u.Nodes...)
	u.install(this)
	guest, err := u.Add(u.Context(), "--no-shards")
	u.must(err)
	u.must(guest.Signal(syscall.SIGSTOP))
	u.eventually("it is down", func() bool { return u.describe(u.Nodes[0], guest).State == "down" })
	u.contains(u.run(0, "", "upgrade", "finalize"), fmt.Sprint("format ", newFormat))
	u.wantFormatAt(newFormat, u.Nodes[:5])
	u.must(guest.Signal(syscall.SIGCONT))
	if _, err := guest.Client().Post(u.Context(), []byte(histories("P", 1))); err == nil {
		t.Error("it has acknowledged events under its old view")
	}
	u.eventually("it is not ready", func() bool { return guest.Client().Ready(u.Context()) != nil })
	guest.Kill()
}

func TestNodesOnEitherSideOfAFinalizedUpgradeRefuseEachOther(t *testing.T) {
	u, this, next, _, newFormat := startMixing(t)
	u.run(0, dutyRules, "rules", "put", "-")
	finalized, late := u.Nodes[:4], u.Nodes[4]
	u.restartWith(next)
	disk := t.TempDir()
	u.must(os.CopyFS(disk, os.DirFS(late.Dir)))
	u.restartWith(next, u.Nodes...)
	u.must(u.WaitHealthy(u.Context()))
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(newFormat)

	u.install(this)
	late.Kill()
	u.must(os.RemoveAll(late.Dir))
	u.must(os.CopyFS(late.Dir, os.DirFS(disk)))
	u.must(late.Start())
	u.eventually("the old node tells its callers", func() bool {
		_, err := late.Client().Cluster(u.Context())
		return err != nil && strings.Contains(err.Error(), "upgrade it")
	})
	u.run(0, dutyRules+"# a change needs a leader\n", "rules", "put", "--url", finalized[0].URL, "-")
	u.wantFormatAt(newFormat, finalized)

	u.install(next)
	late.Kill()
	u.must(late.Start())
	u.wantFormat(newFormat)
}

func TestOldDisksFormNoSecondClusterBesideAFinalizedOne(t *testing.T) {
	u, this, next, _, newFormat := startMixing(t)
	u.run(0, dutyRules, "rules", "put", "-")
	u.restartWith(next)
	disks, old := t.TempDir(), u.Nodes[:4]
	for _, n := range old {
		u.must(os.CopyFS(filepath.Join(disks, n.Name), os.DirFS(n.Dir)))
	}
	u.restartWith(next, u.Nodes...)
	u.must(u.WaitHealthy(u.Context()))
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(newFormat)

	u.install(this)
	for _, n := range old {
		n.Kill()
		u.must(os.RemoveAll(n.Dir))
		u.must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(disks, n.Name))))
	}
	for _, n := range old {
		u.must(n.Start())
	}
	ctx, cancel := context.WithTimeout(u.Context(), 8*time.Second) // several times as long as an election would take
	defer cancel()
	if old[0].WaitReady(ctx) == nil {
		t.Fatal("the old disks take events")
	}
	if err := old[0].Client().Ready(u.Context()); err == nil || !strings.Contains(err.Error(), "has missed an upgrade") {
		t.Errorf("a node with an old disk says %v", err)
	}
	u.Nodes[4].Kill()
	u.must(old[0].WaitReady(u.Context()))
}
