package e2e

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/tools/archive"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/known"
)

// The cluster is down for longer than the rule's window, between a trigger and its answer.
func TestABacktestLeavesOutTheTimeInWhichTheClusterWasDown(t *testing.T) {
	t.Parallel()
	const within = 10 * time.Second
	u, dir := newUser(t), t.TempDir()
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, fmt.Sprintf("entity: order\nrules: [{name: answered, when: held, expect: released, within: %v}]\n", within), "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	archived := func() {
		now := time.Now()
		u.eventually("the archive has caught up", func() bool {
			files, err := archive.Open(dir)
			return err == nil && files.Through().After(now)
		})
	}
	post := func(typ string, seq int) {
		line := fmt.Appendf(nil, `{"entity":"order","key":"o-1","type":%q,"source":"shop","seq":%d}`, typ, seq)
		_, err := c.Nodes[0].Client().Post(t.Context(), line)
		u.must(err)
	}

	archived()
	post("held", 1)
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(func() { _ = n.Stop(t.Context()) }) // a kill would leave the archive a gap
	}
	stopping.Wait()
	time.Sleep(within + time.Second)
	for _, n := range c.Nodes {
		u.must(n.Start())
	}
	u.must(c.WaitReady(t.Context()))
	post("released", 2)
	var live map[string]string
	u.eventually("the order is judged", func() bool {
		output, _ := u.command(t.Context(), "verdicts").Output()
		live = u.outcomesIn(string(output))
		return len(live) > 0
	})
	if got := tallyOf(live); got != "map[answered satisfied match:1]" {
		t.Fatalf("the cluster gave %s", got)
	}
	archived()

	var broken error
	output, _ := u.command(t.Context(), "check", dir).CombinedOutput() // the exit code depends on the bug
	if got := u.outcomesIn(string(output)); !maps.Equal(got, live) {
		broken = fmt.Errorf("the backtest gives %s:\n%s", tallyOf(got), output)
	}
	known.Bug(t, broken, "map[answered inconclusive overdue:1]")
}
