package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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

func (u *upgrade) wantFormat(want int) {
	u.Helper()
	for _, n := range u.Nodes {
		u.eventually(fmt.Sprint(n.Name, " has format ", want), func() bool {
			state, err := n.Client().Cluster(u.Context())
			mark, _ := os.ReadFile(filepath.Join(n.Dir, "store", "FORMAT"))
			return err == nil && state.Format == uint64(want) && string(mark) == fmt.Sprintf("rove store %d\n", want)
		})
	}
}

func TestFinalizingWaitsForAnOlderNodeThatIsExpectedBack(t *testing.T) {
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	this, next := u.binary, u.buildNextRelease()
	u.start(this)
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
	u.wantFormat(cluster.Format)

	u.must(last.StopForRestart(u.Context()))
	u.run(0, "", "node", "remove", last.Name)
	u.contains(u.run(0, "", "upgrade", "finalize"), fmt.Sprint("format ", cluster.Format+1))
}

func TestAClusterRollsForwardAndBackUnderLoadUntilItIsFinalized(t *testing.T) {
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	this, next := u.binary, u.buildNextRelease()
	u.start(this)
	loader, output := u.background("load", "--rate=500", "--live=500", "--processes=10", "--warmup=0s", "--duration=30s", "--settle=60s")

	u.roll(next, u.Nodes[:3]...)
	u.contains(u.run(2, "", "upgrade", "finalize"), "still run the older release: ")
	u.roll(next, u.Nodes[3:]...)
	u.wantFormat(cluster.Format)
	u.roll(this, u.Nodes...)
	u.roll(next, u.Nodes...)
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(cluster.Format + 1)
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
