package watermark

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A node's heirs hold its deposit on their disks. They await its senders while it is gone, and leave them to it again when it is back.

const (
	// heirs is how many nodes hold a deposit.
	heirs = 2
	// depositFor is how long a node holds the deposit of a working one that has other heirs by now.
	depositFor = 3 * renewEvery
	// silentAfter is how long a node must be missing from the results of rounds, before its heirs stand in for it.
	silentAfter = slowRound
)

// heirsOf prefers nodes that answer, that stay, and that share no zone with this one or with each other.
func (n *Node) heirsOf(m Moment) (chosen []cluster.NodeID) {
	var zones []string
	if self := m.View.Node(m.Self); self != nil && self.Zone != "" {
		zones = append(zones, self.Zone)
	}
	rank := func(node *cluster.Node) (drawbacks int, place uint64) {
		for _, has := range []bool{
			n.standing.voices[node.ID].silent >= limits.DeadlineGrace,
			len(zones) > 0 && (node.Zone == zones[0] || node.Zone == ""),
			node.State != cluster.Up,
			node.Zone != "" && slices.Contains(zones, node.Zone),
		} {
			if drawbacks *= 2; has {
				drawbacks++
			}
		}
		if place = uint64(node.ID) - uint64(m.Self); len(zones) > 0 { // or else a zone whose ids are in a row would have the same heirs
			place *= 0x9e3779b97f4a7c15
		}
		return drawbacks, place
	}
	for range heirs {
		var best *cluster.Node
		var fewest int
		var first uint64
		for i := range m.View.Nodes {
			node := &m.View.Nodes[i]
			if node.ID == m.Self || !node.Working() || slices.Contains(chosen, node.ID) {
				continue
			}
			if drawbacks, place := rank(node); best == nil || cmp.Or(drawbacks-fewest, cmp.Compare(place, first)) < 0 {
				best, fewest, first = node, drawbacks, place
			}
		}
		if best == nil {
			break
		}
		if chosen = append(chosen, best.ID); len(zones) > 0 {
			zones = append(zones, best.Zone)
		}
	}
	return chosen
}

// deposit is what an heir holds of another node's roster.
type deposit struct {
	entries []entry
	// incarnation is the process that last sent some, and version that of its last whole roster, or 0.
	incarnation, version uint64
	at                   time.Duration // when the last came
	adoptedAt            time.Duration // its node's last sign of life when this one took them over, or 0
}

// take applies a change that is in any order with the others of its process.
func (d *deposit) take(c *change, now time.Duration) {
	if d.incarnation != c.incarnation {
		d.incarnation, d.version = c.incarnation, 0
		for i := range d.entries {
			d.entries[i].version = 0
		}
	}
	if c.version <= d.version {
		return
	}
	if d.at = max(d.at, now); c.whole {
		d.entries, d.version = slices.DeleteFunc(d.entries, func(e entry) bool { return e.version <= c.version }), c.version
	}
	for _, e := range c.entries {
		e.version = c.version
		d.entries = append(d.entries, e)
	}
}

func (k *keeping) depositOf(id cluster.NodeID) *deposit {
	if k.held == nil {
		k.held = map[cluster.NodeID]*deposit{}
	}
	if k.held[id] == nil {
		k.held[id] = new(deposit)
	}
	return k.held[id]
}

// receiveChange passes over one from a process or a format that the view does not have. That is sent again if its process still runs.
func (n *Node) receiveChange(m Moment, from cluster.NodeID, in *codec.Reader) {
	c := readChange(in)
	if node := m.View.Node(from); in.Err() != nil || node == nil || node.Incarnation != c.incarnation || m.View.Format < cluster.SeventhFormat {
		return
	}
	n.keeping.depositOf(from).take(&c, m.Now)
	n.hearing.lost, n.keeping.unsaved = withSpans(n.hearing.lost, c.lost...), true
	n.takeEnds(c.ended)
	n.roster.finished.untold.merge(c.ended) // its node may speak in no further round
	switch {
	case n.deposits.stopping:
	case c.whole:
		n.keeping.wholes = append(n.keeping.wholes, syncing{from: from, head: change{incarnation: c.incarnation, version: c.version, whole: true}})
	default:
		n.saveChange(m, from, &c)
	}
}

func (n *Node) isSilent(id cluster.NodeID) bool {
	spoke := n.hearing.nodes[id].spoke
	return spoke == 0 || n.standing.newest-spoke > silentAfter
}

// lastAlive is the latest time at which a deposit's node is known to have run.
func (n *Node) lastAlive(id cluster.NodeID, d *deposit) time.Duration {
	return max(d.at, n.hearing.nodes[id].spoke)
}

// reviewDeposits is due before this node speaks. It returns how far the senders are heard of silent nodes that this one's view still has as working.
func (n *Node) reviewDeposits(m Moment) (heard time.Duration) {
	k := &n.keeping
	heard = never
	for _, id := range slices.Sorted(maps.Keys(k.held)) {
		d, node := k.held[id], m.View.Node(id)
		alive, silent := n.lastAlive(id, d), n.isSilent(id)
		switch {
		case m.Now-alive > finishedFor, node.Working() && !silent && alive-d.at > depositFor && n.standing.hearing > depositFor:
			if m.Now-d.at < finishedFor && node.Incarnation != d.incarnation && d.adoptedAt == 0 { // its next process has not asked here
				n.inherit(m, d.entries, d.at, 0)
			}
			delete(k.held, id)
			k.unsaved = true
		case node == nil || node.State == cluster.Left || !node.Working() && (silent || node.Removed):
			if alive > d.adoptedAt { // it may have vouched for some since then
				n.inherit(m, d.entries, alive, id)
				d.adoptedAt, k.unsaved = alive, true
			}
		case silent && d.adoptedAt == 0:
			for _, e := range d.entries {
				if !e.excused {
					heard = min(heard, e.heard)
				}
			}
		case !silent && d.adoptedAt != 0 && node.Incarnation == d.incarnation && d.version != 0:
			n.release(id)
			d.adoptedAt, k.unsaved = 0, true
		}
	}
	return heard
}

// release leaves its senders to a node that is back, and has its whole roster.
func (n *Node) release(id cluster.NodeID) {
	for _, s := range n.roster.senders {
		if s.heirOf == id && s.givenUpAt == 0 {
			n.roster.forget(s)
		}
	}
}
