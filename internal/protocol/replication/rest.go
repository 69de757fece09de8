package replication

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A node has hundreds of groups, and a tick has work in few of them. So a group rests until it gets an input.
// See journal/ticking-what-is-due.md.

// remindEvery is the time between two looks for members that no new entry has told of the last commit.
// All nodes look at the same cluster time, so that a member has one sync for all its leaders' reminders.
const remindEvery = 500 * time.Millisecond

// Wake has the group ticked until it rests again. It is due before any change.
func (g *Group) Wake() {
	if !g.awake {
		g.awake, g.node.awake = true, append(g.node.awake, g)
		g.node.Woke(g.log.shard)
	}
}

// Awake reports whether the next tick visits the group.
func (g *Group) Awake() bool { return g.awake }

// Tick repeats what went unanswered.
func (n *Node) Tick() {
	now := n.Now()
	n.catchUp(len(n.behind))
	if look := now.Truncate(remindEvery); look != n.lookedAt {
		n.lookedAt = look
		for _, g := range n.groups {
			if g != nil && g.leader != nil {
				g.remindAll(now)
			}
		}
	}
	for i, g := range n.awake {
		if i%together == 0 {
			prefetchTick(n.awake[i:min(i+together, len(n.awake))])
		}
		if n.groups[g.log.shard] == g {
			g.tick(now)
		}
	}
	n.awake = slices.DeleteFunc(n.awake, func(g *Group) bool {
		g.awake = n.groups[g.log.shard] == g && !g.rests()
		return !g.awake
	})
	n.peers.tick(n.self, now)
}

func (g *Group) tick(now time.Duration) {
	switch {
	case g.placement == nil:
	case g.leader != nil:
		g.tickLeader(now)
	case g.election != nil:
		g.tickElection(now)
	default:
		g.tickFollower(now)
	}
}

// rests reports whether no tick can have work in the group before its next input.
func (g *Group) rests() bool {
	switch l := g.leader; {
	case g.placement == nil:
		return true
	case l != nil:
		for i := range l.members {
			if m := &l.members[i]; !m.absent() && m.owes() {
				return false
			}
		}
		return l.members[0].node == g.node.self && (l.quorum != cluster.MinQuorum || g.trimTo >= g.commit)
	default:
		return g.election == nil && !g.hasToApply() && g.appealedAt == 0 && (g.followsThisEpoch() || !g.mustLead())
	}
}

// TickResting ticks the groups that rest, which must have no effect. It is for checking that.
func (n *Node) TickResting() (workFound bool) {
	behind := len(n.behind)
	for _, g := range n.groups {
		if g != nil && !g.awake {
			g.tick(n.Now())
			workFound = workFound || g.awake
		}
	}
	return workFound || len(n.behind) > behind
}
