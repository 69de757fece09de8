package e2e

import (
	"context"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
)

// describe returns what one node says of another.
func (u *user) describe(asked, about *local.Node) schema.Node {
	state, err := asked.Client().Cluster(context.Background())
	if i := slices.IndexFunc(state.Nodes, func(n schema.Node) bool { return n.ID == about.Name }); err == nil && i >= 0 {
		return state.Nodes[i]
	}
	return schema.Node{}
}

func TestARestartKeepsANodesSeats(t *testing.T) {
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 5, Zones: 3, Args: []string{"--shards", "20"}})
	u.run(0, histories("P", 100), "emit")
	n, other := c.Nodes[0], c.Nodes[1]
	u.eventually("the shards have spread", func() bool { return u.describe(other, n).Homes == 4 })
	u.must(c.WaitHealthy(t.Context()))
	before := u.describe(other, n)

	u.run(0, "", "restart", strconv.Itoa(n.PID()))
	u.must(n.Stop(t.Context())) // SIGTERM follows, as under Kubernetes
	u.contains(n.LogTail(), "stopping for a restart")
	time.Sleep(5 * time.Second) // longer than an unannounced absence may last
	u.run(0, histories("Q", 100), "emit", "--url", other.URL)
	if away := u.describe(other, n); away.Zone != "z1" || !away.Restarting || away.Homes > 0 || away.Seats != before.Seats {
		t.Fatalf("it was %+v, and is %+v", before, away)
	}
	u.must(n.Start())
	u.must(c.WaitHealthy(t.Context()))
	if back := u.describe(other, n); back.Restarting || back.Seats != before.Seats {
		t.Fatalf("it was %+v, and is %+v", before, back)
	}
}

func TestAStutteringNodeIsNamedAndLosesItsHomes(t *testing.T) {
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 5, Args: []string{"--shards", "20"}})
	n, other := c.Nodes[0], c.Nodes[1]
	u.eventually("the shards have spread", func() bool { return u.describe(other, n).Homes == 4 })
	began := time.Now()
	for u.describe(other, n).Slow == "" {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("it is not named: %s", other.LogTail())
		}
		u.must(n.Signal(syscall.SIGSTOP))
		time.Sleep(200 * time.Millisecond)
		u.must(n.Signal(syscall.SIGCONT))
		time.Sleep(300 * time.Millisecond)
	}
	t.Log("named after", time.Since(began))
	u.eventually("its homes have moved", func() bool { return u.describe(other, n).Homes == 0 })
	u.contains(u.run(0, "", "status"), `"slow":"process"`)
}
