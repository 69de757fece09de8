package e2e

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/tools/local"
)

func TestExitCodeAndLogSayHowAHandoverEnded(t *testing.T) {
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	u.run(0, histories("P", 100), "emit")
	first, second, third := c.Nodes[0], c.Nodes[1], c.Nodes[2]

	u.must(first.Stop(t.Context()))
	u.contains(first.LogTail(), "handed everything over")
	u.must(first.Start())
	u.must(c.WaitHealthy(t.Context()))

	first.Kill()
	u.eventually("the dead node is noticed", func() bool {
		state, err := second.Client().Cluster(t.Context())
		return err == nil && state.UnderReplicated > 0
	})
	u.contains(fmt.Sprint(second.Stop(t.Context())), "exit status 1", "could take its shards are down", "keep this node's disk")
	u.must(first.Start())
	u.must(second.Start())
	u.must(c.WaitHealthy(t.Context()))

	for _, n := range c.Nodes {
		u.must(n.Stop(t.Context()))
	}
	u.contains(third.LogTail(), "the cluster needs its disk")
}
