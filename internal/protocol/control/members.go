package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

const (
	minVoters = state.MinVoters
	maxVoters = state.MaxVoters
	// minHolders is how many nodes it takes to go on with a shard.
	minHolders = 2
)

var stateNames = [...]string{cluster.Up: "up", cluster.Leaving: "leaving", cluster.Down: "down", cluster.Left: "left"}

// LastNode returns the highest id that has been given, or 0 while there is no view.
func (c *Control) LastNode() cluster.NodeID {
	if c.state == nil {
		return 0
	}
	return c.state.LastNode
}

// admit puts a process in a draft, under its name's id. A process that the cluster forgot keeps the id that it had.
func admit(s *state.State, n cluster.Node) cluster.NodeID {
	if known := s.Named(n.Name); known != nil {
		n.ID, n.Voter, n.Team = known.ID, known.Voter, known.Team
		n.Slow, n.Avoided, n.Displaced, n.Strays = known.Slow, known.Avoided, known.Displaced, n.Strays || known.Strays
		n.Room, n.Cramped, n.Outgrown, n.Reserve = known.Room, known.Cramped, known.Outgrown, known.Reserve
	} else if n.ID == 0 || s.Node(n.ID) != nil {
		n.ID = s.LastNode + 1
	}
	s.PutNode(n)
	return n.ID
}

// updateNodes puts what the leader has found out about nodes in a draft.
func (l *leader) updateNodes(next *state.State) {
	l.noteSeeds(next)
	for i := range next.Nodes {
		n := &next.Nodes[i]
		p := l.peer(n)
		if want := p.wants(l.now, false); want != n.State {
			l.setState(n, want)
		}
		n.CopyTime = cmp.Or(p.copyTime, n.CopyTime)
		noteStrays(n, p)
	}
	rest := circleOf(&next.View)
	for i := range next.Nodes {
		n := &next.Nodes[i]
		if want := l.peer(n).wants(l.now, rest.needs(n)); want != n.State {
			l.setState(n, want)
		}
	}
	admitted, whole := map[cluster.NodeID]lineage{}, map[cluster.NodeID]bool{}
	for i, j := range l.joiners {
		if !j.drafted {
			l.log.Info("admitting a node", "member", j.node.Name, "addr", j.node.Addr)
			if last := next.Named(j.node.Name); last != nil && j.parting != 0 {
				whole[last.ID] = last.Incarnation == j.parting
			}
			admitted[admit(next, j.node)], l.joiners[i].drafted = j.lineage, true
		}
	}
	if len(admitted) > 0 {
		placement.Resumed(&next.View, func(id cluster.NodeID) bool { return admitted[id] != nil }, whole)
	}
	for _, id := range slices.Sorted(maps.Keys(admitted)) {
		l.noteDisk(next, id, admitted[id])
	}
}

func (l *leader) setState(n *cluster.Node, s cluster.NodeState) {
	l.log.Info("a node changes state", "member", n.Name, "state", stateNames[s])
	if n.Stores() && (s == cluster.Down || n.State == cluster.Down) { // a process that comes round may well stall again
		if l.now-l.lastDeath >= rebalanceHold {
			l.heldSince = l.now
		}
		l.lastDeath = l.now
	}
	if s == cluster.Down {
		n.DownAfter = l.state.LastNode
	}
	n.State, n.GoneAt = s, 0
}

// retireNodes lets leaving nodes go, and forgets nodes that have long been gone.
func (l *leader) retireNodes(next *state.State, now time.Duration) {
	if !slices.ContainsFunc(next.Nodes, func(n cluster.Node) bool { return n.State != cluster.Up }) {
		return
	}
	needs := next.DiskNeeds()
	for i := range next.Nodes {
		n := &next.Nodes[i]
		if n.State == cluster.Leaving && l.handedOver(&next.View, n, needs[n.ID]) {
			l.setState(n, cluster.Left)
		}
		if !n.Working() {
			n.GoneAt = cmp.Or(n.GoneAt, now)
		}
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(n cluster.Node) bool {
		if need := needs[n.ID]; n.Working() || need.Vote || need.Shards > 0 || need.Strays && !n.Removed || now-n.GoneAt < roster.ForgetAfter {
			return false
		}
		if n.State == cluster.Down && n.Holds && !n.Removed && l.state.ZoneIsDown(n.Zone) && l.state.LacksZones() { // or else all would seem well
			return false
		}
		delete(l.peers, n.ID)
		return true
	})
}

// handedOver reports whether a leaving node has given away all that can be.
func (l *leader) handedOver(v *cluster.View, n *cluster.Node, need cluster.DiskNeed) bool {
	p := l.peer(n)
	othersMayFollow := l.planner.CanDrain() && l.now-p.since < leaveTogether
	if need.Shards > 0 && (othersMayFollow || l.canCopyMore(v, n.ID) && !v.AwaitsAZoneThatStays()) || (p.strays.Shards > 0 || p.answered == 0) && l.planner.CanDrain() {
		p.drainedAt = 0
		return false
	}
	p.drainedAt = cmp.Or(p.drainedAt, l.now)
	canPassOn := l.heir().ID != 0
	// It goes one change after its vote. The voters that commit that change have saved the one before, and restart without it.
	voteCanMove := (n.Voter || l.state.Node(n.ID).Voter) && l.planner.CanDrain()
	keeps := voteCanMove || n.Incarnation == l.incarnation && canPassOn
	return !keeps || l.now-p.drainedAt >= leaveTimeout
}

// canCopyMore reports whether shards that need a leaving node's disk will soon need it less. Two nodes can't free it, but they do take its seats.
func (l *leader) canCopyMore(v *cluster.View, leaving cluster.NodeID) bool {
	lacksPair := func(s cluster.Shard) bool {
		return s.Involves(leaving) || slices.Contains(s.Former, leaving) && v.WorkingHolders(&s) < minHolders
	}
	return l.planner.CanFill() || l.now-l.lastDeath < leavePatience || l.planner.CanDrain() && slices.ContainsFunc(v.Shards, lacksPair)
}

// heir returns a voter that could lead in this node's place, and a prompt holder if it can. Its ID is 0 if there is none.
func (l *leader) heir() (heir state.Voter) {
	own, failing := l.state.Node(l.appointment().Node), l.inFailingZone()
	for _, v := range l.state.Voters {
		n := l.state.Node(v.Node)
		able := v.ID != l.group.ID() && l.peer(n).wants(l.now, false) == cluster.Up && !n.Restarting && l.quiet(v) < roster.Lately && (!failing || n.Zone != own.Zone)
		if best := l.state.Node(heir.Node); able && (heir.ID == 0 || !best.Prompt() || n.Prompt() && (!best.Holds && n.Holds || !best.Lasts() && n.Lasts())) {
			heir = v
		}
	}
	return heir
}

// handOver passes leadership on when this node is leaving, restarting, slow or being cut off, or has no shards and should lose its vote.
func (l *leader) handOver() {
	self, heir := l.state.Node(l.appointment().Node), l.heir()
	if heir.ID == 0 {
		return
	}
	outranked := l.roster().Yields(self, l.state.Node(heir.Node))
	if l.leaving || self.Restarting || l.inFailingZone() || (self.Slow != cluster.NotSlow || outranked) && l.state.Node(heir.Node).Prompt() {
		l.handsOver = true
		l.group.Transfer(heir.ID)
	}
}

// roster is what this leader knows, for choosing the voters.
func (l *leader) roster() roster.Leader {
	return roster.Leader{ID: l.group.ID(), Now: l.Now(l.now), Committed: l.state, Health: l.health, Quiet: l.quiet, HasSynced: l.group.HasSynced}
}

func (l *leader) health(n *cluster.Node) (h roster.Health) {
	p := l.peers[n.ID]
	if p == nil || p.incarnation != n.Incarnation {
		return h
	}
	h.State, h.For, h.Ended = p.state, l.now-p.since, p.refused
	h.Drained = p.state == cluster.Leaving && p.drainedAt != 0 && l.planner.CanDrain()
	if p.deadline == 0 || p.deadline-l.now > silence-beat {
		h.WellFrom = p.wellFrom
	}
	return h
}
