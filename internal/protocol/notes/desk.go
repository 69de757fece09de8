package notes

import (
	"maps"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A reference names no node, since its writer may fail over. Each name has two desks: nodes that know where its writer is.

const (
	// A claim is renewed after as long again as it has stood, within these bounds.
	firstRenewal, slowestRenewal = 200 * time.Millisecond, 5 * time.Second
	claimLease                   = 3 * slowestRenewal
	maxClaims                    = 1 << 20
)

type claim struct {
	node        cluster.NodeID
	at, heardAt time.Duration
}

type desk struct {
	claims  map[string]claim
	sweepAt time.Duration
}

// desksOf returns the first two working members of a name's shard. One may stand for both, and 0 for none.
func desksOf(view *cluster.View, name string) (desks [2]cluster.NodeID) {
	for _, m := range view.Shards[view.ShardOf(name)].Members {
		switch {
		case !view.Node(m.Node).Working():
		case desks[0] == 0:
			desks = [2]cluster.NodeID{m.Node, m.Node}
		default:
			return [2]cluster.NodeID{desks[0], m.Node}
		}
	}
	return desks
}

func (n *Notes) tellDesks(w *writer, gone bool) {
	w.desks = desksOf(n.env.View, w.name)
	w.renewAt = n.env.Now + min(max(n.env.Now-w.claimedAt, firstRenewal), slowestRenewal)
	m := peerproto.Claim{Name: w.name, At: w.claimedAt, Gone: gone}
	for _, desk := range w.desks {
		if desk != 0 {
			n.env.Out.Send(desk, m.Append(n.env.Out.Scratch()))
		}
	}
}

func (n *Notes) renewClaims() {
	for _, w := range n.writers.all {
		if n.env.Now >= w.renewAt {
			n.tellDesks(w, false)
		}
	}
}

// ViewChanged tells new desks of this node's writers, and passes its inquiries on if it is about to stop.
func (n *Notes) ViewChanged() {
	n.bequeath()
	for _, w := range n.writers.all {
		if w.desks != desksOf(n.env.View, w.name) {
			n.tellDesks(w, false)
		}
	}
}

// heardClaim keeps the latest claim, since a node may not notice that a writer has left it.
func (n *Notes) heardClaim(from cluster.NodeID, m *peerproto.Claim) {
	d := &n.desk
	switch old, known := d.claims[m.Name]; {
	case m.Gone:
		if old.node == from && old.at <= m.At {
			delete(d.claims, m.Name)
		}
	case !known && len(d.claims) == maxClaims:
	case !known || m.At >= old.at || old.node == from || !n.env.View.Node(old.node).Working():
		if d.claims == nil {
			d.claims = map[string]claim{}
		}
		d.claims[strings.Clone(m.Name)] = claim{from, m.At, n.env.Now}
	}
}

func (d *desk) tick(now time.Duration) {
	if now >= d.sweepAt {
		d.sweepAt = now + slowestRenewal
		maps.DeleteFunc(d.claims, func(_ string, c claim) bool { return now-c.heardAt > claimLease })
	}
}
