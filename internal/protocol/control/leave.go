package control

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Handover is how far a leaving node has come.
type Handover struct {
	// Shards counts those that still count on this node's disk.
	Shards int
	// Over means that the process may stop. Its disk may then be thrown away, unless Err, LastNodes or Restart is set.
	Over bool
	// LastNodes means that the whole cluster is stopping, so that no node is left to take anything over.
	LastNodes bool
	// Restart means that the node keeps its seats, and that the cluster expects it back with its disk.
	Restart bool
	// Err says why the handover can't be finished.
	Err error
}

// departure is a leaving node's memory of its progress.
type departure struct {
	index     uint64 // of the state that was counted
	countedAt time.Duration
	need      cluster.DiskNeed
	staying   int // other nodes that could take shards
	down      int // those that could, if they came back
	// company is when a node that stays last asked this one for the leader.
	company time.Duration
}

// Leave begins to hand this node's seats and vote to others.
func (c *Control) Leave() {
	if !c.leaving {
		c.leaving, c.restarting, c.follower.news, c.follower.leaveAt = true, false, true, c.now
	}
}

// Left reports whether the process may stop after Leave or Restart.
func (c *Control) Left() bool { return c.Handover().Over }

// Handover says how Leave is going. It has no time limit as long as the handover may yet be finished.
func (c *Control) Handover() Handover {
	if !c.leaving {
		return Handover{Restart: c.restarting, Over: c.restarting && c.mayRestart()}
	}
	me, d := c.state.Named(c.cfg.Name), &c.departure
	if me == nil {
		return Handover{Over: true, Shards: c.strays.Shards, Err: c.strays.err()}
	}
	d.count(c, me.ID)
	h := Handover{Shards: max(d.need.Shards, c.strays.Shards)}
	// Until two voters have let it go, their disks may still list it as the third.
	votes := d.need.Vote || me.State == cluster.Leaving && len(c.state.Voters) < minVoters
	switch h.Over, h.Err = c.departureEnds(me, votes); {
	case !h.Over:
	case (me.Holds || me.Voter) && d.staying+d.down < minHolders:
		h.LastNodes, h.Err = true, nil
	case me.Holds && d.staying < minHolders, d.need.Shards > 0 && h.Err == nil && d.staying < cluster.FullQuorum:
		h.Err = errors.New("the nodes that could take its shards are down")
	case d.need.Shards > 0:
		h.Err = cmp.Or(h.Err, errors.New("the cluster went on without it"))
	case votes:
		h.Err = cmp.Or(h.Err, errors.New("it still has its vote in the control group"))
	case c.strays.Shards > 0 && c.strays.Sure && !c.straysStall(): // it may count as down, or have been the last to leave
		h.Over, h.Err = false, nil
	default:
		h.Err = c.strays.err()
	}
	return h
}

// departureEnds reports whether this process has given away all that it can, and what has kept it from more.
func (c *Control) departureEnds(me *cluster.Node, votes bool) (bool, error) {
	d := &c.departure
	var leaderless time.Duration
	if c.leader == nil {
		leaderless = c.now - max(c.follower.heard, c.follower.leaveAt) - c.leaderTimeout()
	}
	noTakers, drained := d.staying < minHolders, d.need.Shards == 0
	losesVote := votes && me.Removed && c.now-c.follower.leaveAt < leaveTimeout
	switch {
	case !c.admitted || c.fatal != nil:
		return true, errors.New("the cluster has not admitted this process")
	case me.State == cluster.Left, me.State == cluster.Down && (drained && !losesVote || noTakers):
		// When all stop together, one that has missed a change must still find a node to fetch it from.
		lingers := noTakers && c.now-d.countedAt < beat
		return c.diskStalled || c.disk.syncedIndex >= c.follower.stoppedAt && !lingers, nil
	case leaderless > leaveAlone && noTakers, drained && !votes && (leaderless > leaveAlone || c.straysStall()):
		return true, nil
	case leaderless > leaveLeaderless && c.now-d.company > leaveLeaderless:
		return true, fmt.Errorf("it has heard from no leader, and from no node that stays, for %v", leaveLeaderless)
	}
	return false, nil
}

// count looks at each state once.
func (d *departure) count(c *Control, self cluster.NodeID) {
	if d.index == c.state.Index {
		return
	}
	*d = departure{index: c.state.Index, countedAt: c.now, company: d.company, need: c.state.DiskNeeds()[self]}
	for _, n := range c.state.Nodes {
		switch {
		case n.ID == self || !n.Holds:
		case n.State == cluster.Up:
			d.staying++
		case n.State == cluster.Down && !n.Removed:
			d.down++
		}
	}
}
