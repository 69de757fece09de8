package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// readNote replies with a stored note, if there is one. A note never changes, so that needs no proof of leading.
func (h *home) readNote(from cluster.NodeID, m *peerproto.ReadNote) {
	rec := h.replica.Latest(m.Key)
	if len(rec.State) == 0 || !h.load(m.Key, &rec) {
		return
	}
	for _, memo := range h.set.monitor.Memos() {
		for r := codec.NewReader(memo); r.Len() > 0; {
			if x := clientproto.ReadNote(&r); r.Err() == nil && m.Call-x.First < x.Count {
				reply := peerproto.Reply{Reply: clientproto.Reply{ID: m.ID, State: clientproto.Final, Parts: x.Parts}}
				h.env.Out.Send(from, reply.Append(h.env.Out.Scratch()))
				if h.env.Now-rec.Touched > h.env.RetainIdle/8 {
					h.renewNotes(m.Key)
				}
				return
			}
		}
	}
}

// renewNotes keeps notes that are still in use from expiring.
func (h *home) renewNotes(key string) {
	if rec, ok := h.current(key); ok && len(rec.State) > 0 {
		rec.Touched = h.env.Now
		h.restate(key, &rec, h.env.NewVersion())
	}
}
