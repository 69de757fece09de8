package e2e

import (
	"os"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/local"
)

// newMigration is newUpgrade, for the releases whose disks are rewritten.
func newMigration(t *testing.T) *upgrade {
	u := newUpgrade(t)
	if !u.migrates() {
		t.Skip("that release's disks are read as they are")
	}
	return u
}

func (u *upgrade) migrates() bool { return u.describeCluster().Format < cluster.OldestFormat }

// startWaiting stops all nodes, and starts some with the new binary.
func (u *upgrade) startWaiting(nodes ...*local.Node) {
	u.run(0, dutyRules, "rules", "put", "-")
	u.run(0, histories("P", 20), "emit")
	u.restartWith(u.next, nodes...)
	for _, n := range nodes {
		u.eventually(n.Name+" waits", u.logs(n, "the upgrade waits for"))
	}
}

func (u *upgrade) restartWith(binary string, nodes ...*local.Node) {
	for _, n := range u.Nodes {
		n.Kill()
	}
	u.install(binary)
	for _, n := range nodes {
		u.must(n.Start())
	}
}

func TestAnUpgradeThatCannotStartLeavesTheDisksToTheOldBinary(t *testing.T) {
	u := newMigration(t)
	u.startWaiting(u.Nodes[:3]...)
	u.must(u.Nodes[0].StopForRestart(u.Context()))
	u.restartWith(u.binary, u.Nodes...)
	u.must(u.WaitHealthy(u.Context()))
}

func TestTheSurvivorsOfAnUpgradeCanBeRecovered(t *testing.T) {
	u := newMigration(t)
	u.startWaiting(u.Nodes[:2]...)
	u.binary = u.next
	u.contains(u.run(0, "", "recover", "--yes", "--url", u.Nodes[0].URL), "Every shard is serving again")
}

func TestAnUpgradeCanBeRehearsedBesideTheLiveCluster(t *testing.T) {
	u, backup := newMigration(t), t.TempDir()
	u.run(0, dutyRules, "rules", "put", "-")
	u.restartWith(u.binary)
	for _, n := range u.Nodes {
		u.must(os.CopyFS(backup+"/"+n.Name, os.DirFS(n.Dir)))
	}
	u.restartWith(u.binary, u.Nodes...)
	u.must(u.WaitHealthy(u.Context()))
	copies := local.StartTest(t, local.Options{
		Binary: u.next, ClusterKey: "another key, for the copies",
		Prepare: func(n *local.Node) error { return os.CopyFS(n.Dir, os.DirFS(backup+"/"+n.Name)) },
	})
	if rules, err := copies.Nodes[0].Client().Rules(t.Context()); err != nil || !strings.Contains(string(rules), dutyRules) {
		t.Errorf("the copies have the rules %q (%v)", rules, err)
	}
}
