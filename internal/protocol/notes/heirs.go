package notes

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// A new home learns of a question only at its next occasion, and must then allow for a hindrance. So a node that is about to stop
// passes on what it asks as a home, with the time that is left. If that is lost, the question only takes longer.

// maxBequeathed bounds the bytes, since the node's last commits wait behind them.
const maxBequeathed = 1 << 20

func staysUp(n *cluster.Node) bool { return n != nil && n.State == cluster.Up && !n.Restarting }

func (n *Notes) bequeath() {
	all, self := &n.inquiries, n.env.View.Node(n.env.Self())
	before := all.bequeathing
	if all.bequeathing = self != nil && (self.Restarting || self.State == cluster.Leaving); all.bequeathing && !before {
		for _, x := range n.asking.agenda.open() {
			n.passOn(x.inquiry)
		}
	}
}

func (n *Notes) passOn(q *inquiry) {
	if q.ended || q.hasHeir || !q.atHome() {
		return
	}
	q.hasHeir = true
	if all, heir := &n.inquiries, heirOf(n.env.View, q.Subject); heir != 0 && all.bequeathed+event.SizeOfIDs(q.after) <= maxBequeathed {
		m := peerproto.Inquiry{Subject: q.Subject, After: q.after, StoredAt: q.storedAt, GiveUpAt: q.giveUpAt}
		message := m.Append(n.env.Out.Scratch())
		all.bequeathed += len(message)
		n.env.Out.Send(heir, message)
	}
}

// heirOf returns the first member of a key's shard that stays up, or 0.
func heirOf(view *cluster.View, s event.Subject) cluster.NodeID {
	for _, m := range view.Shards[view.ShardOf(string(cluster.AppendKey(nil, s.Entity, s.Key)))].Members {
		if staysUp(view.Node(m.Node)) {
			return m.Node
		}
	}
	return 0
}

// inherit asks for at least one repeat, since a reply may have been on its way to the node that stops.
func (n *Notes) inherit(m *peerproto.Inquiry) {
	giveUpAt := max(m.GiveUpAt, n.env.Now+repeatedIn)
	if q := n.inquiries.forHomes[m.Subject]; q != nil {
		q.giveUpAt = min(q.giveUpAt, giveUpAt)
	} else if n.inquiries.hasRoom(m.After) {
		n.beginAtHome(m.Subject, m.After, m.StoredAt, giveUpAt)
	}
}
