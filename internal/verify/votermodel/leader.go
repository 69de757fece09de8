package votermodel

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// noticeAfter is how long a node has been out of touch when a leader calls it down, if no more time has passed.
const noticeAfter = time.Second

// lead has a leader pass the lead on, or propose what has changed. It takes the nodes that are not in touch for down.
func (p *process) lead() bool {
	if !p.leads() {
		return false
	}
	w, old := p.world, p.state
	mark, idle := p.group.Next()
	if !idle || old.Mark != p.group.Base() {
		return false
	}
	next := old.Draft()
	next.Mark = mark
	for _, other := range w.processes {
		p.noteNode(next, other)
	}
	leader := roster.Leader{ID: p.logID, Now: w.now + noticeAfter, Committed: old, Health: p.health, Quiet: p.quiet, HasSynced: p.group.HasSynced}
	if w.wanted > lastWrite(old) {
		next.Puts = []state.Put{{Request: w.wanted}}
	}
	change := leader.Update(next)
	switch heir := p.heir(leader); {
	case old.Mark.Term != mark.Term || !old.Same(next):
		p.group.Propose(state.Diff(old, next), change)
	case heir != 0:
		p.group.Transfer(heir)
	default:
		return false
	}
	p.settle()
	return true
}

func (w *World) inTouch(p *process) bool { return w.among.Has(p.id) && !p.ended }

func (p *process) noteNode(next *state.State, other *process) {
	w, n := p.world, next.Node(other.id)
	if !w.inTouch(other) {
		if n.Working() {
			n.State, n.GoneAt = cluster.Down, other.heardAt
		}
		return
	}
	other.heardAt = w.now
	if other.group != nil || n == nil || !n.Voter {
		other.votedAt = w.now
	}
	now := other.node()
	now.Voter = n != nil && n.Voter
	switch {
	case other.leaving && !now.Voter:
		now.State = cluster.Left
	case other.leaving:
		now.State = cluster.Leaving
	}
	next.PutNode(now)
}

func (p *process) health(n *cluster.Node) (h roster.Health) {
	w, committed := p.world, p.state.Node(n.ID)
	other := w.processes[n.ID-1]
	if committed == nil || committed.Incarnation != n.Incarnation {
		return h
	}
	h = roster.Health{State: committed.State, For: w.now - other.heardAt, Drained: committed.State == cluster.Leaving, Ended: other.ended}
	if w.inTouch(other) {
		h.WellFrom, h.For = other.startedAt, w.now-other.startedAt
		if h.State == cluster.Down {
			h.For = 0
		}
	}
	return h
}

func (p *process) quiet(v state.Voter) time.Duration {
	w := p.world
	other := w.processes[v.Node-1]
	if w.inTouch(other) && other.group != nil {
		return 0
	}
	return noticeAfter + w.now - other.votedAt
}

// heir returns the voter to which a leader should pass the lead, or 0.
func (p *process) heir(leader roster.Leader) uint64 {
	i := slices.IndexFunc(p.state.Voters, func(v state.Voter) bool {
		n := p.state.Node(v.Node)
		return n.ID != p.id && n.State == cluster.Up && p.quiet(v) == 0 && (p.leaving || leader.Yields(p.state.Node(p.id), n))
	})
	if i < 0 {
		return 0
	}
	return p.state.Voters[i].ID
}
