package host

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxWaitingKeys bounds the answer to a roll call. It names the oldest.
const maxWaitingKeys = 256

// AnswerRollCall tells a home of the events that wait here for its shards. It takes the fields of the call.
func (h *Host) AnswerRollCall(home cluster.NodeID, fields []byte) error {
	var call peerproto.RollCall
	r := codec.NewReader(fields)
	if call.Read(&r); r.Err() != nil {
		return r.Err()
	}
	m := peerproto.Waiting{At: call.At, Through: call.At}
	if b := h.queue.oldest(h.env.Now); b != nil {
		m.Through = min(m.Through, b.since)
	}
	for _, b := range h.residents.busy {
		seat := h.env.View.Shards[b.shard].Member(home)
		if seat == nil || max(seat.Wants, seat.Has) < cluster.States || !h.serving(b.shard) { // one that is not serving will begin with a grace
			continue
		}
		if since := b.heldSince(); since < m.Through {
			m.Keys = append(m.Keys, peerproto.WaitingKey{Digest: peerproto.KeyDigest(b.key()), Since: since})
		}
	}
	if len(m.Keys) > maxWaitingKeys {
		slices.SortFunc(m.Keys, func(a, b peerproto.WaitingKey) int { return cmp.Compare(a.Since, b.Since) })
		m.Through, m.Keys = m.Keys[maxWaitingKeys].Since, m.Keys[:maxWaitingKeys]
	}
	h.env.Out.Send(home, m.Append(h.env.Out.Scratch()))
	return nil
}
