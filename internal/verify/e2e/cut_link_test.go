package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
)

// An idle node has no commit that would make it look for a detour, so its pings must.
func TestIdleNodesStayReadyWithOneLinkCut(t *testing.T) {
	t.Parallel()
	var members local.Roster
	network, err := fault.NewNetwork(members.PIDs)
	if errors.Is(err, fault.ErrUnsupported) {
		t.Skip(err)
	}
	t.Cleanup(network.Close)
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}, Prepare: func(n *local.Node) (err error) {
		members.Add(n)
		n.Advertise, err = network.Front(n.Name, n.PeerAddr)
		return err
	}})
	state, err := c.Nodes[0].Client().Cluster(t.Context())
	u.must(err)
	var followers []string
	for _, n := range c.Nodes {
		if n.Name != state.Leader {
			followers = append(followers, n.Name)
		}
	}
	network.CutLink(followers[0], followers[1])
	time.Sleep(6 * time.Second) // a node that gets no answer says so within five
	u.eventually("all nodes are ready", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(n *local.Node) bool { return n.Client().Ready(t.Context()) != nil })
	})
}
