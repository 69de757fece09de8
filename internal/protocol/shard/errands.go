package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// serveErrand handles the messages that peerproto calls errands.
func (h *home) serveErrand(from cluster.NodeID, kind peerproto.Kind, r *codec.Reader) {
	a := asker{from, r.Fixed64()}
	switch kind {
	case peerproto.KindDrops:
		if report := dropfilter.ReadReport(r); r.Err() == nil {
			h.takeDrops(a, report)
		}
	case peerproto.KindResolve:
		var m peerproto.Resolve
		if m.Read(r); r.Err() == nil {
			h.resolve(a, &m)
		}
	case peerproto.KindFrontier:
		if key := r.Text(); r.Err() == nil {
			h.sendFrontier(a, key)
		}
	case peerproto.KindSeen:
		if known, names := r.Uint(), codec.ReadList(r, (*codec.Reader).View); r.Err() == nil {
			h.takeSeen(a, known, names)
		}
	case peerproto.KindAskKept:
		if name := dropfilter.ReadName(r); r.Err() == nil {
			h.sendKept(a, name)
		}
	}
}

// finishErrand answers once the log is committed through its present end. body, unless it is nil, is called then.
func (h *home) finishErrand(a asker, body func() []byte) {
	h.wait(waiter{node: a.node, then: func() {
		transfer := env.TransferID{Kind: peerproto.KindErrandDone, ID: a.id}
		if h.env.OnItsWay(a.node, transfer) {
			return
		}
		var answer []byte
		if body != nil {
			answer = body()
		}
		h.env.SendLarge(a.node, transfer, len(answer), func(b []byte) []byte { return peerproto.AppendErrandDone(b, a.id, answer) })
	}})
}
