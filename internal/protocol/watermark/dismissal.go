package watermark

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// A node that is an heir no longer has a copy that grows stale. It would take senders that have long ended for ones that lasted as long as their node.
// So it is told to drop that, once the present heirs have all names.

// formerHeir is one that has yet to confirm that.
type formerHeir struct {
	id            cluster.NodeID
	since, toldAt time.Duration
}

// replaceHeirs is due when they differ from the former ones.
func (d *deposits) replaceHeirs(former []heir, now time.Duration) {
	for _, h := range former {
		d.former = append(d.former, formerHeir{id: h.id, since: now})
	}
	d.former = slices.DeleteFunc(d.former, func(f formerHeir) bool {
		return slices.ContainsFunc(d.heirs, func(h heir) bool { return h.id == f.id })
	})
	d.hurry()
}

func (n *Node) dismissFormerHeirs(m Moment, self *cluster.Node) {
	d := &n.deposits
	d.former = slices.DeleteFunc(d.former, func(f formerHeir) bool { return m.Now-f.since > depositFor })
	if len(d.heirs) == 0 || slices.ContainsFunc(d.heirs, func(h heir) bool { return h.has < d.urgent }) {
		return
	}
	for i := range d.former {
		if f := &d.former[i]; m.Now-f.toldAt >= depositEvery && m.View.Node(f.id).Working() {
			f.toldAt = m.Now
			head := change{incarnation: self.Incarnation, version: d.whole.version}
			n.Send(f.id, head.appendHead(begin(dismissing)))
		}
	}
}

// receiveDismissal keeps a deposit that has a later change, or that this node has taken over.
func (n *Node) receiveDismissal(_ Moment, from cluster.NodeID, in *codec.Reader) {
	k, c := &n.keeping, readHead(in)
	d := k.held[from]
	if in.Err() != nil || d != nil && d.adoptedAt != 0 {
		return
	}
	if d != nil && d.incarnation == c.incarnation && d.version <= c.version && !slices.ContainsFunc(d.entries, func(e entry) bool { return e.version > c.version }) {
		delete(k.held, from)
		k.unsaved = true
	}
	n.Send(from, begin(dismissed))
}

func (n *Node) receiveDismissed(_ Moment, from cluster.NodeID, _ *codec.Reader) {
	n.deposits.former = slices.DeleteFunc(n.deposits.former, func(f formerHeir) bool { return f.id == from })
}
