package shard

import (
	"strings"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/wire"
)

// serve handles a message from a host or a reader. What it cannot take now, the sender repeats.
func (h *home) serve(from cluster.NodeID, kind wire.Kind, r *codec.Reader) {
	if h.full() {
		return
	}
	switch kind {
	case wire.KindSummon:
		var m wire.Summon
		if m.Read(r); r.Err() == nil && m.Hold {
			h.holdTurn(m.Key, m.Host)
		} else if r.Err() == nil {
			h.summon(&m)
		}
	case wire.KindCommit:
		var m wire.Commit
		if m.Read(r); r.Err() == nil {
			h.commit(from, &m)
		}
	case wire.KindAskPieces:
		var m wire.AskPieces
		if m.Read(r); r.Err() == nil {
			h.sendPieces(from, &m)
		}
	case wire.KindLookup:
		var m wire.Lookup
		if m.Read(r); r.Err() == nil {
			h.resolveDoubt(m.Key)
			h.afterBarrier(waiter{kind: kind, node: from, id: m.ID, key: own(m.Key), from: m.From})
		}
	case wire.KindFence:
		var m wire.Fence
		if m.Read(r); r.Err() == nil && m.Rules <= h.env.NewestRules() {
			h.afterBarrier(waiter{kind: kind, node: from, id: m.ID})
		}
	case wire.KindRead:
		var m wire.Read
		if m.Read(r); r.Err() == nil {
			h.read(from, &m)
		}
	}
}

// own copies a string that aliases a message or a table.
func own(s string) string { return strings.Clone(s) }
