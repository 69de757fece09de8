package control

import (
	"errors"

	"rove.example/rove/internal/model/cluster"
)

// Strays says of how many shards a node's disk may have monitors and verdicts that the cluster went on without.
type Strays struct {
	Shards int `proto:"1"`
	// Sure means that it has compared its tables with a view. Until then it counts them all.
	Sure bool `proto:"2"`
	// Stalled means that their handover has stood still for too long to be waited for.
	Stalled bool `proto:"-"`
}

// SetStrays is due before the first tick, and whenever they may have changed.
func (c *Control) SetStrays(s Strays) {
	if s.Shards == 0 {
		s = Strays{}
	}
	c.strays = s
}

func (s Strays) err() error {
	switch {
	case s.Shards == 0:
		return nil
	case !s.Sure:
		return errors.New("it has not learnt whether the cluster has all its monitors and verdicts, so start it again")
	}
	return errors.New("it still has monitors and verdicts that the cluster went on without, so start it again")
}

// straysStall reports whether a leaving node should give their handover up.
func (c *Control) straysStall() bool {
	return c.strays.Stalled && c.now-c.follower.leaveAt > leaveLeaderless
}

// noteStrays puts in a draft what a node has last said for sure, so that it outlasts the node's process.
func noteStrays(n *cluster.Node, p *peer) {
	if p.answered != 0 && (p.strays.Sure || p.strays.Shards == 0) {
		n.Strays = p.strays.Shards > 0
	}
}
