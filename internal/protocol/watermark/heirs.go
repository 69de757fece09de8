package watermark

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A roster outlasts its process. The next one reads it from the disk, and a node that leaves sends it to its heirs.

// heirs is how many nodes take a roster over.
const heirs = 2

func (n *Node) appendSenders(b []byte, view *cluster.View) []byte {
	b = appendSpans(codec.Fixed64(b, view.Cluster), n.hearing.lost)
	for _, s := range n.roster.senders {
		if s.name != "" {
			b = codec.Bool(codec.Bytes(b, s.name), s.excused)
		}
	}
	return b
}

// SavedSenders returns the roster for the disk, or nil if it has not changed.
func (n *Node) SavedSenders(view *cluster.View) []byte {
	if !n.roster.changed {
		return nil
	}
	n.roster.changed = false
	return n.appendSenders(codec.Fixed64(nil, n.roster.displaced), view)
}

// RestoreSenders takes what SavedSenders gave a process that ran until a time.
func (n *Node) RestoreSenders(m Moment, saved []byte, lastAlive time.Duration) {
	in := codec.NewReader(saved)
	n.roster.displaced = in.Fixed64()
	n.takeOver(m, saved[len(saved)-in.Len():], lastAlive)
}

// takeOver adds another process's roster. Past the pending timeout, its senders have been given up with it.
func (n *Node) takeOver(m Moment, saved []byte, lastAlive time.Duration) {
	r, in := &n.roster, codec.NewReader(saved)
	if in.Fixed64() != m.View.Cluster {
		return
	}
	n.hearing.lost = withSpans(n.hearing.lost, readSpans(&in)...)
	for in.Len() > 0 && m.Now-lastAlive < finishedFor {
		name, excused := in.Text(), in.Bool()
		if in.Err() != nil {
			return
		}
		if _, finished := r.finished.at[keyDigest(name)]; !finished && r.byDigest[keyDigest(name)] == nil {
			s := r.add(name)
			s.heard, s.seen, s.calm, s.excused = 0, lastAlive, n.standing.hearing, excused || m.Now-lastAlive > m.View.Timeouts.Pending
		}
	}
}

// sendWill is due in each tick.
func (n *Node) sendWill(m Moment) {
	r := &n.roster
	if self := m.View.Node(m.Self); self == nil || self.State != cluster.Leaving || m.View.Format < cluster.SixthFormat || m.Now-r.willAt < quickRound {
		return
	}
	r.willAt = m.Now
	will := n.appendSenders([]byte{peerproto.KindWatermark, byte(toHeir)}, m.View)
	for _, heir := range n.heirsOf(m.Self) {
		n.Send(heir, will)
	}
}

func (n *Node) heirsOf(self cluster.NodeID) (chosen []cluster.NodeID) {
	tree := n.rounds.tree.nodes
	place, _ := slices.BinarySearch(tree, self)
	for i := 1; i <= min(heirs, len(tree)-1); i++ {
		chosen = append(chosen, tree[(place+i)%len(tree)])
	}
	return chosen
}

func (n *Node) receiveWill(from cluster.NodeID, will []byte) {
	if n.roster.wills == nil {
		n.roster.wills = map[cluster.NodeID][]byte{}
	}
	n.roster.wills[from] = bytes.Clone(will)
}

// inherit takes over the rosters of the nodes that have gone.
func (n *Node) inherit(m Moment) {
	if len(n.roster.wills) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(n.roster.wills)) {
		if gone := m.View.Node(id); !gone.Working() {
			n.takeOver(m, n.roster.wills[id], m.Now)
			delete(n.roster.wills, id)
		}
	}
}
