package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	probeEvery = 200 * time.Millisecond
	// waitForFormer is how long disks that need not have everything are waited for.
	waitForFormer = time.Second
	// waitForAll is how long a third complete disk is waited for. Two are enough if only one can be old.
	waitForAll = 10 * time.Second
)

// comparison finds the newest disk of a shard whose members have all restarted or gone.
type comparison struct {
	set       *Set
	seat      *seat
	began     time.Duration
	probeAt   time.Duration
	nodes     []cluster.NodeID // this node first
	positions map[cluster.NodeID]peerproto.Position
}

func newComparison(s *Set, st *seat) *comparison {
	self := s.env.Self()
	return &comparison{
		set: s, seat: st, began: s.env.Now, nodes: append([]cluster.NodeID{self}, s.others(st)...),
		positions: map[cluster.NodeID]peerproto.Position{self: st.replica.Position()},
	}
}

func (c *comparison) heard(from cluster.NodeID, p peerproto.Position) {
	if _, known := c.positions[from]; !known {
		c.probeAt = 0
	}
	c.positions[from] = p
}

func (c *comparison) tick() {
	env := c.set.env
	if env.Now < c.probeAt {
		return
	}
	c.probeAt = env.Now + probeEvery
	for _, node := range c.nodes {
		if _, known := c.positions[node]; !known {
			env.Out.Send(node, c.seat.Append(env.Out.Scratch(), peerproto.KindProbe))
		}
	}
	report := cluster.Report{Kind: cluster.Newest, Shard: c.seat.Shard, Epoch: c.seat.Epoch}
	placement, waited := c.set.placement(c.seat), env.Now-c.began
	best, complete := c.newest()
	switch {
	case len(c.positions) < len(c.nodes) && waited < waitForFormer:
		return
	case placement.Mode == cluster.Force:
		report.Node, report.Has = best, cmp.Or(c.positions[best].Has, cluster.States)
	case complete && c.enoughAnswers(placement, best, waited):
		report.Node, report.Has = best, c.positions[best].Has
	case placement.Lost || waited < waitForAll:
		return
	default:
		report.Kind = cluster.Lost
	}
	report.End = c.positions[best].End
	c.set.report(report)
}

// newest returns the disk with the longest log of the latest epoch, among those
// that know every key. It is complete unless another disk shows a commit that it lacks.
func (c *comparison) newest() (best cluster.NodeID, complete bool) {
	best = c.nodes[0]
	var committed uint64
	for _, node := range c.nodes {
		p, b := c.positions[node], c.positions[best]
		committed = max(committed, p.Applied)
		if cmp.Or(
			cmp.Compare(min(p.Has, cluster.Keys), min(b.Has, cluster.Keys)),
			compareLogs(p, b), cmp.Compare(p.Has, b.Has),
		) > 0 {
			best = node
		}
	}
	return best, c.positions[best].Has >= cluster.Keys && c.positions[best].End >= committed
}

// enoughAnswers reports whether a disk that has every commit must be among those that answered, given that at most one is old or empty.
func (c *comparison) enoughAnswers(placement *cluster.Shard, best cluster.NodeID, waited time.Duration) bool {
	silent, withData, empty := 0, 0, 0
	for _, m := range placement.Members {
		switch p, answered := c.positions[m.Node]; {
		case m.Has < cluster.Keys:
		case !answered:
			silent++
		case p.Has >= cluster.Keys:
			withData++
		default:
			empty++
		}
	}
	if silent == 0 && withData == 0 {
		// The last member that had everything is empty. A former one will do if no log anywhere is newer.
		ahead := func(node cluster.NodeID) bool { return compareLogs(c.positions[node], c.positions[best]) > 0 }
		return empty == 1 && len(c.positions) == len(c.nodes) && !slices.ContainsFunc(c.nodes, ahead)
	}
	return silent == 0 || withData >= 2 && waited >= waitForAll
}

func compareLogs(a, b peerproto.Position) int {
	return cmp.Or(cmp.Compare(a.LogEpoch, b.LogEpoch), cmp.Compare(a.End, b.End))
}
