package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

const (
	minVoters = state.MinVoters
	maxVoters = state.MaxVoters
	// minHolders is how many nodes it takes to go on with a shard.
	minHolders = 2
)

var stateNames = [...]string{cluster.Up: "up", cluster.Leaving: "leaving", cluster.Down: "down", cluster.Left: "left"}

// admit puts a process in a draft, under its name's id. A process that the cluster forgot keeps the id that it had.
func admit(s *state.State, n cluster.Node) cluster.NodeID {
	if known := s.Named(n.Name); known != nil {
		n.ID, n.Voter, n.Team = known.ID, known.Voter, known.Team
		n.Slow, n.Avoided, n.Displaced = known.Slow, known.Avoided, known.Displaced
		n.Room, n.Cramped = known.Room, known.Cramped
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
		if want := p.wants(l.now); want != n.State {
			l.setState(n, want)
		}
		n.CopyTime = cmp.Or(p.copyTime, n.CopyTime)
	}
	admitted := map[cluster.NodeID]lineage{}
	for i, j := range l.joiners {
		if !j.drafted {
			l.log.Info("admitting a node", "member", j.node.Name, "addr", j.node.Addr)
			admitted[admit(next, j.node)], l.joiners[i].drafted = j.lineage, true
		}
	}
	if len(admitted) > 0 {
		placement.Restarted(&next.View, func(id cluster.NodeID) bool { return admitted[id] != nil })
	}
	for _, id := range slices.Sorted(maps.Keys(admitted)) {
		l.noteDisk(next, id, admitted[id])
	}
}

func (l *leader) setState(n *cluster.Node, s cluster.NodeState) {
	l.log.Info("a node changes state", "member", n.Name, "state", stateNames[s])
	if s == cluster.Down || n.State == cluster.Down { // a process that comes round may well stall again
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
	seats, former := map[cluster.NodeID]int{}, map[cluster.NodeID]bool{}
	for _, s := range next.Shards {
		for _, id := range s.Acceptors() {
			seats[id]++
		}
		for _, m := range s.Members {
			former[m.Node] = true
		}
		for _, id := range s.Former {
			former[id] = true
			if countsOn(&next.View, &s, id) {
				seats[id]++
			}
		}
	}
	for i := range next.Nodes {
		n := &next.Nodes[i]
		if n.State == cluster.Leaving && l.handedOver(n, seats[n.ID]) {
			l.setState(n, cluster.Left)
		}
		if !n.Working() {
			n.GoneAt = cmp.Or(n.GoneAt, now)
		}
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(n cluster.Node) bool {
		if n.Working() || n.Voter || seats[n.ID] > 0 || former[n.ID] || now-n.GoneAt < forgetAfter {
			return false
		}
		if n.State == cluster.Down && n.Holds && l.state.ZoneIsDown(n.Zone) && l.state.LacksZones() { // or else all would seem well
			return false
		}
		delete(l.peers, n.ID)
		return true
	})
}

// handedOver reports whether a leaving node has given away all that can be.
func (l *leader) handedOver(n *cluster.Node, seats int) bool {
	p := l.peer(n)
	if seats > 0 && (l.planner.CanDrain() || l.now-l.lastDeath < leavePatience) {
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

// heir returns a voter that could lead in this node's place, and a prompt holder if it can. Its ID is 0 if there is none.
func (l *leader) heir() (heir state.Voter) {
	for _, v := range l.state.Voters {
		n := l.state.Node(v.Node)
		able := v.ID != l.group.ID() && l.peer(n).wants(l.now) == cluster.Up && !n.Restarting && l.voterAnswers(v, 2*beat)
		if best := l.state.Node(heir.Node); able && (heir.ID == 0 || !best.Prompt() || !best.Holds && n.Holds && n.Prompt()) {
			heir = v
		}
	}
	return heir
}

// handOver passes leadership on when this node is leaving, restarting or slow, or has no shards and should lose its vote.
func (l *leader) handOver() {
	self, heir := l.state.Node(l.appointment().Node), l.heir()
	if heir.ID == 0 {
		return
	}
	outranked := !self.Holds && l.successor(l.state, self.ID) != nil && l.state.Node(heir.Node).Holds
	if l.leaving || self.Restarting || (self.Slow != cluster.NotSlow || outranked) && l.state.Node(heir.Node).Prompt() {
		l.handsOver = true
		l.group.Transfer(heir.ID)
	}
}

// newlySynced returns a voter's new record if its process has the log on its disk, and the state does not say so yet.
// A restarted one must have the entry that admitted it, which no earlier process can have acknowledged.
func (l *leader) newlySynced(v state.Voter) (state.Voter, bool) {
	n, through := l.state.Node(v.Node), l.state.Mark.Index
	if v.Newcomer(n) {
		through = 1
	}
	return v.Synced(n), v != v.Synced(n) && l.group.HasSynced(v.ID, through)
}

// recordSyncs notes in a draft which voters have the log, and reports whether a newcomer is still to be waited for.
func (l *leader) recordSyncs(next *state.State) (awaited bool) {
	for i, v := range next.Voters {
		if synced, news := l.newlySynced(v); news {
			next.Voters[i] = synced
		} else if n := next.Node(v.Node); v.Newcomer(n) && n.Working() && l.voterAnswers(v, voterGrace) {
			awaited = true
		}
	}
	return awaited
}

// updateVoters adds or removes at most one voter in a draft, and returns its Raft id.
func (l *leader) updateVoters(next *state.State) (add, remove uint64) {
	if l.recordSyncs(next) {
		return 0, 0
	}
	unfit, spare, allWell := l.reviewVoters(next)
	voters, wanted := slices.Clone(next.Voters), next.VotersWanted()
	var candidate *cluster.Node
	switch {
	case unfit.ID != 0 || len(voters) < wanted:
		candidate = l.candidate(next, unfit.Node)
	case allWell && len(voters) == wanted: // a voter that is outranked goes once its successor has come
		candidate = l.successor(next, spare.Node)
	}
	// One that is leaving still votes, so its successor comes first. Four voters would not outlive two failures.
	succeeded := candidate != nil && len(voters) <= wanted && l.leavesInOrder(next, unfit)
	switch {
	case unfit.ID != 0 && len(voters) > minVoters && !succeeded:
		remove = unfit.ID
	case candidate != nil:
		add = next.Index
		voters = append(voters, state.Voter{ID: add, Node: candidate.ID, Incarnation: candidate.Incarnation})
	case unfit.ID != 0 && len(voters) == minVoters && l.isGoing(unfit):
		remove = unfit.ID // both others are needed anyway, and this way either can restart
	case allWell && len(voters) > wanted:
		remove = spare.ID
	default:
		return 0, 0
	}
	voters = slices.DeleteFunc(voters, func(v state.Voter) bool { return v.ID == remove })
	if !l.hasMajority(voters, 2*beat) {
		delete(l.voterHeard, add)
		return 0, 0
	}
	next.SetVoters(voters)
	return add, remove
}

// leavesInOrder reports whether a voter's node is leaving, and still answers.
func (l *leader) leavesInOrder(s *state.State, v state.Voter) bool {
	return v.ID != 0 && s.Node(v.Node).State == cluster.Leaving && l.voterAnswers(v, 2*beat)
}

// isGoing reports whether a voter's node has handed its shards over, or has been down or left for voterGrace.
func (l *leader) isGoing(v state.Voter) bool {
	p := l.peer(l.state.Node(v.Node))
	return p.state == cluster.Leaving && p.drainedAt != 0 && l.planner.CanDrain() || p.state >= cluster.Down && l.now-p.since >= voterGrace
}

// reviewVoters finds a voter that should lose its vote, and the one that is easiest to spare. Neither is the leader.
func (l *leader) reviewVoters(s *state.State) (unfit, spare state.Voter, allWell bool) {
	allWell = true
	worst := 0
	for _, v := range s.Voters {
		n := s.Node(v.Node)
		allWell = allWell && n.State == cluster.Up && l.voterAnswers(v, 2*beat)
		if v.ID == l.group.ID() {
			continue
		}
		if r := rank(s, n, 0); r >= worst {
			spare, worst = v, r
		}
		// A node whose disk hangs goes on answering heartbeats.
		p := l.peer(l.state.Node(v.Node))
		stuck := n.State == cluster.Down && p.state == cluster.Down && l.now-p.since >= voterGrace
		switch silent := !l.voterAnswers(v, voterGrace); {
		case silent, stuck, n.State == cluster.Left:
			return v, spare, false
		case n.State == cluster.Leaving:
			unfit = v
		}
	}
	return unfit, spare, allWell
}
