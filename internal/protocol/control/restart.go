package control

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// Restart is Leave for a process that another will soon follow on the same disk. Its homes move, it keeps its seats,
// and nothing is copied. If the cluster can't do without it for now, it waits restartTimeout for that and then leaves.
func (c *Control) Restart() {
	if !c.leaving && !c.restarting {
		c.restarting, c.follower.news, c.follower.leaveAt = true, true, c.now
	}
}

func (c *Control) tickRestart() {
	if c.restarting && c.now-c.follower.leaveAt >= restartTimeout && !c.mayRestart() {
		c.log.Warn("the cluster can't do without this node for a restart, so it hands its shards over")
		c.Leave()
	}
}

// mayRestart reports whether no shard waits for this process any more.
func (c *Control) mayRestart() bool { return !c.admitted || !c.state.Node(c.self).Working() }

// Parting is for a process that has stopped for a restart, and names it. It is 0 if its disk may lack what the process counts for.
// See journal/bugs/death-beside-a-planned-restart.md.
func (c *Control) Parting() uint64 {
	v := &c.voter
	if !c.restarting || c.leaving || !c.admitted || c.fatal != nil || c.state.Format < cluster.SeventhFormat || v.rejoin != nil || c.disk.synced < v.savedBy {
		return 0
	}
	return c.incarnation
}

// hasWholeDisk reports whether this disk has all that the node ever synced, and the cluster knows of no process in between.
func (c *Control) hasWholeDisk() bool {
	me := c.state.Named(c.cfg.Name)
	return c.cfg.Parting != 0 && me != nil && (me.Incarnation == c.cfg.Parting || me.Incarnation == c.incarnation)
}

// updateRestarts takes the nodes that asked for a restart a step further in a draft: first their homes move, and then they count as down.
func (l *leader) updateRestarts(next *state.State) {
	for i := range next.Nodes {
		n := &next.Nodes[i]
		p := l.peers[n.ID]
		switch {
		case !n.Working() || p == nil || p.incarnation != n.Incarnation || p.answered == 0:
		case !p.restarting:
			n.Restarting = false
		case !n.Restarting:
			n.Restarting = canSpare(next, n)
		default:
			p.drainedAt = cmp.Or(p.drainedAt, l.now)
			if n.Incarnation != l.incarnation && (leadsNothing(&next.View, n.ID) || l.now-p.drainedAt >= restartGrace) {
				l.setState(n, cluster.Down)
			}
		}
	}
}

// canSpare reports whether the control group and every shard that the node keeps are whole, and lose no other to a restart.
func canSpare(s *state.State, n *cluster.Node) bool {
	if n.Voter && (s.VotersBehind > 0 || slices.ContainsFunc(s.Voters, func(v state.Voter) bool { return s.Node(v.Node).Restarting })) {
		return false
	}
	restarts := func(m cluster.Member) bool { return m.Wants != cluster.Nothing && s.Node(m.Node).Restarting }
	for i := range s.Shards {
		shard := &s.Shards[i]
		if len(shard.Past) > 0 && shard.Involves(n.ID) { // its election may need every acceptor that has not restarted
			return false
		}
		if m := shard.Member(n.ID); m != nil && m.Wants != cluster.Nothing && (!s.FullyCopied(shard) || slices.ContainsFunc(shard.Members, restarts)) {
			return false
		}
	}
	return true
}

// leadsNothing reports whether every shard that the node is a member of has another home, which has taken up its log.
func leadsNothing(v *cluster.View, id cluster.NodeID) bool {
	return !slices.ContainsFunc(v.Shards, func(s cluster.Shard) bool { return s.Home() == id || len(s.Past) > 0 && s.Member(id) != nil })
}
