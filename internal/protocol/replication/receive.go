package replication

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// together is how many groups have their memory fetched at a time. A node has hundreds, and seldom uses one twice
// while it is in the processor's cache. So each step follows one pointer for them all, which lets the misses overlap.
const together = 32

// Receive handles a message.
func (n *Node) Receive(from cluster.NodeID, message []byte) error {
	var parts [together]Part
	var groups [together]*Group
	s := Split(message)
	for count := together; count == together; {
		for count = 0; count < together && s.Next(); count++ {
			p := &parts[count]
			p.Kind, p.Shard, p.Ballot, p.Fields, groups[count] = s.Kind, s.Shard, s.Ballot, s.Fields, n.groupFor(&s.Head)
			if g := groups[count]; g != nil {
				prefetch.Value(&g.hot)
			}
		}
		for i, g := range groups[:count] {
			if g != nil {
				g.prefetchFor(&parts[i])
			}
		}
		for i, g := range groups[:count] {
			if err := n.receivePart(from, g, &parts[i]); err != nil {
				return err
			}
		}
	}
	return s.Err()
}

func (n *Node) groupFor(h *Head) *Group {
	if !h.HasShard() || h.Shard >= len(n.groups) {
		return nil
	}
	return n.groups[h.Shard]
}

func (g *Group) prefetchFor(p *Part) {
	if g.leader != nil {
		prefetch.Value(g.leader)
	} else {
		g.log.entries.prefetchEnd(len(p.Fields))
		g.machine.Level()
	}
}

func (n *Node) receivePart(from cluster.NodeID, g *Group, p *Part) error {
	r := codec.NewReader(p.Fields)
	switch {
	case p.Kind == 0 || p.Kind > KindPong:
		r.Fail()
	case g != nil && g.placement != nil && p.Ballot.Epoch <= g.epoch:
		return g.receive(from, p.Head, &r)
	case p.Kind == KindPing:
		n.send(from, n.appendPing(KindPong, time.Duration(r.Uint())))
	case p.Kind == KindPong:
		n.peers.get(from).notePong(time.Duration(r.Uint()), n.Now())
	case n.Unplaced != nil:
		return n.Unplaced(from, *p)
	}
	return r.Err()
}

func (g *Group) receive(from cluster.NodeID, h Head, r *codec.Reader) error {
	g.Wake()
	switch h.Kind {
	case KindAppend, KindJoin:
		var m appendMessage
		m.read(r, h)
		if r.Err() == nil {
			return g.handleAppend(from, h, &m)
		}
	case KindAck:
		var m ackMessage
		m.read(r)
		if r.Err() == nil {
			g.handleAck(from, h.Ballot, &m)
		}
	case KindReject:
		var m rejectMessage
		m.read(r)
		if r.Err() == nil {
			g.handleReject(from, h.Ballot, &m)
		}
	case KindPrepare:
		var m prepareMessage
		m.read(r)
		if r.Err() == nil {
			g.handlePrepare(from, h.Ballot, &m)
		}
	case KindPromise:
		var m promiseMessage
		m.read(r)
		if r.Err() == nil {
			return g.handlePromise(from, h.Ballot, &m)
		}
	case KindTestify:
		if c := ReadCommit(r); r.Err() == nil {
			g.hear(c)
		}
	case KindHandOver:
		if h.Ballot == g.promised && g.mustLead() {
			g.Campaign()
		}
	case KindInquire:
		if l := g.leader; l != nil && h.Ballot == g.promised && l.member(from) != nil && !l.member(from).away {
			g.sendAppend(l.member(from), 0, g.node.Now())
		}
	case KindPing, KindPong:
	}
	return r.Err()
}
