package watermark

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// A node that starts again asks for its deposit, since its disk may be old, and has heard nobody until that is back.
// So it goes on answering for its senders itself, and no heir's view matters.

// claim is a new process's search for the roster of the last.
type claim struct {
	begun, over bool
	displaced   uint64                  // the view's word on this node when it began
	owed        map[cluster.NodeID]bool // those that have not answered
	askedAt     time.Duration
	vouched     bool // some answer would have had every name
}

// hasOtherDisk reports whether the view knows this node's disk to be old or empty, and its roster is not whole again.
func (n *Node) hasOtherDisk(m Moment) bool {
	self := m.View.Node(m.Self)
	return self != nil && self.Displaced != n.keeping.displaced
}

// beginClaim asks whoever may have been an heir. For another disk that is everybody.
func (n *Node) beginClaim(m Moment, self *cluster.Node) {
	c, other := &n.claim, n.hasOtherDisk(m)
	*c = claim{begun: true, displaced: self.Displaced, owed: map[cluster.NodeID]bool{}}
	if other {
		n.keeping.emptiedAt = m.Now
	}
	if m.View.Format < cluster.SeventhFormat || !other && !n.keeping.ranBefore {
		return
	}
	heirs := n.heirsOf(m)
	for i := range m.View.Nodes {
		if node := &m.View.Nodes[i]; node.ID != m.Self && (other || !node.Working() || slices.Contains(heirs, node.ID)) {
			c.owed[node.ID] = true
		}
	}
}

// reclaim is due in each tick.
func (n *Node) reclaim(m Moment) {
	c, self, pending := &n.claim, m.View.Node(m.Self), m.View.Timeouts.Pending
	if self == nil {
		return
	}
	if !c.begun || c.displaced != self.Displaced {
		n.beginClaim(m, self)
	}
	if c.over && len(c.owed) == 0 {
		return
	}
	asks, awaits := m.Now-c.askedAt >= slowRound, false
	for _, id := range slices.Sorted(maps.Keys(c.owed)) {
		switch node := m.View.Node(id); {
		case node == nil || node.State == cluster.Left:
			delete(c.owed, id)
		case node.Working() || !node.Removed && m.Now < node.GoneAt+pending:
			if awaits = true; asks {
				c.askedAt = m.Now
				n.Send(id, codec.Fixed64(begin(claiming), self.Incarnation))
			}
		}
	}
	if c.over = c.over || !awaits; !c.over || !n.hasOtherDisk(m) {
		return
	}
	if n.keeping.displaced, n.keeping.unsaved = self.Displaced, true; !c.vouched {
		n.hearing.lose(0, m.Now, pending)
		n.hearing.lose(m.Now, m.Now+pending, pending) // they may be cut off, and would have been awaited for so long
	}
}

// receiveClaim says too whether what this node holds is all that it was given: surely, or if it was an heir.
func (n *Node) receiveClaim(m Moment, from cluster.NodeID, in *codec.Reader) {
	k, incarnation := &n.keeping, in.Fixed64()
	if in.Err() != nil {
		return
	}
	var entries []entry
	steady, sure := !n.hasOtherDisk(m) && (k.emptiedAt == 0 || m.Now-k.emptiedAt > m.View.Timeouts.Pending), false
	if d := k.held[from]; d != nil {
		entries, sure = slices.Clone(d.entries), d.at > max(k.emptiedAt, n.bornAt) && d.version != 0 || steady
		for i := range entries { // its node's words since the adoption are those of the new process
			entries[i].seen = cmp.Or(entries[i].seen, min(n.lastAlive(from, d), cmp.Or(d.adoptedAt, m.Now)))
		}
	}
	answer := codec.Bool(codec.Bool(codec.Fixed64(begin(claimed), incarnation), steady), sure)
	n.Send(from, appendEntries(appendSpans(answer, n.hearing.lost), entries))
}

func (n *Node) receiveClaimed(m Moment, from cluster.NodeID, in *codec.Reader) {
	c, self := &n.claim, m.View.Node(m.Self)
	incarnation, steady, sure := in.Fixed64(), in.Bool(), in.Bool()
	lost, entries := readSpans(in), readEntries(in)
	if in.Err() != nil || self == nil || self.Incarnation != incarnation || !c.owed[from] {
		return
	}
	delete(c.owed, from)
	c.vouched = c.vouched || sure || steady && slices.Contains(n.heirsOf(m), from)
	n.hearing.lost = withSpans(n.hearing.lost, lost...)
	n.inherit(m, entries, m.Now, 0)
}
