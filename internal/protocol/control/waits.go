package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// maxPeerWaits bounds a status. A home has four peers, and more only while shards move.
const maxPeerWaits = 16

// waits is the longest that a node waited for each thing in one round. The longest follow the tail of verdicts' times, and hardly the load.
type waits struct {
	Sync  time.Duration `proto:"1"`
	Tick  time.Duration `proto:"2"`
	Peers []peerWait    `proto:"3"`
	// Lost is the sum of the ticks' delays but the longest, which may be a pause. Any process has some, but only a starved one has them all the time.
	Lost time.Duration `proto:"4"`
}

// peerWait is how long a member owed this node an answer to entries.
type peerWait struct {
	Node cluster.NodeID `proto:"1"`
	Wait time.Duration  `proto:"2"`
}

// stopwatch gathers a node's waits.
type stopwatch struct {
	last, present      waits
	tickedAt, expected time.Duration
	heldUp             bool // the last tick came late, so answers may be waiting unread
	round              timer
}

func (s *stopwatch) tick(now time.Duration) {
	var late time.Duration
	if s.round.set {
		late = now - max(s.tickedAt+tickEvery, s.expected)
	}
	s.present.Lost += min(max(late, 0), s.present.Tick)
	s.tickedAt, s.heldUp, s.present.Tick = now, late > tickEvery/2, max(s.present.Tick, late)
	if s.round.due(now, slowRound) {
		s.last, s.present = s.present, waits{}
	}
}

// NoteSync takes how long a sync of this node's disk took.
func (c *Control) NoteSync(took time.Duration) {
	c.stopwatch.present.Sync = max(c.stopwatch.present.Sync, took)
}

// NoteOwed takes, after a Tick, how long a member has owed this node an answer.
func (c *Control) NoteOwed(member cluster.NodeID, owed time.Duration) {
	w := &c.stopwatch.present
	if owed <= 0 || member == c.self || c.stopwatch.heldUp {
		return
	}
	if i := slices.IndexFunc(w.Peers, func(p peerWait) bool { return p.Node == member }); i >= 0 {
		w.Peers[i].Wait = max(w.Peers[i].Wait, owed)
	} else if len(w.Peers) < maxPeerWaits {
		w.Peers = append(w.Peers, peerWait{member, owed})
	}
}

// named lists the peers in either of two rounds.
func named(a, b *waits) (nodes []cluster.NodeID) {
	for _, p := range slices.Concat(a.Peers, b.Peers) {
		nodes = append(nodes, p.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// of returns the wait for one peer, or 0.
func (w *waits) of(node cluster.NodeID) time.Duration {
	if i := slices.IndexFunc(w.Peers, func(p peerWait) bool { return p.Node == node }); i >= 0 {
		return w.Peers[i].Wait
	}
	return 0
}

// accusation returns one peer's wait if that stands out, or 0. A node whose own link is slow waits long for all, and accuses none.
func (w *waits) accusation(wait time.Duration) time.Duration {
	if len(w.Peers) == 1 || slices.ContainsFunc(w.Peers, func(other peerWait) bool { return 2*other.Wait <= wait }) {
		return wait
	}
	return 0
}
