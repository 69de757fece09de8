package shard

import (
	"bytes"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// writePieces proposes a commit's pieces and rows. They go before its state, so no log has a state without them.
func (h *home) writePieces(c *peerproto.Commit) {
	if len(c.Pieces)+len(c.Rows) == 0 {
		return
	}
	keys := replica.PiecesOf(c.Key)
	for _, p := range c.Pieces {
		e := keys.Entry(p, piece.Hash(p.Bytes))
		h.propose(&e)
	}
	prefix := keys.RowPrefix()
	for _, row := range c.Rows {
		h.writeRow(prefix, replica.RowWrite{Row: row, At: h.env.Now})
	}
}

// sendPieces answers a host. If a piece is not here, the host's state is not the latest, or else that state is lost.
func (h *home) sendPieces(host cluster.NodeID, ask *peerproto.AskPieces) {
	answer, keys := peerproto.Pieces{Key: ask.Key, Version: ask.Version}, replica.PiecesOf(ask.Key)
	for _, w := range ask.Wanted {
		piece := h.replica.Latest(keys.Key(w.Number))
		if piece.Version != w.Hash || len(piece.State) == 0 {
			h.refusePieces(host, ask)
			return
		}
		answer.Pieces = append(answer.Pieces, peerproto.Piece{Number: w.Number, Bytes: piece.State})
	}
	read, stale := h.rowsOf(ask.Key), len(ask.Rows) > 0 && h.replica.Latest(ask.Key).Version != ask.Version
	for _, key := range ask.Rows {
		row, known := read(key)
		if stale || !known {
			h.refusePieces(host, ask)
			return
		}
		answer.Rows = append(answer.Rows, peerproto.Row{Key: key, Bytes: row})
	}
	h.renewLease(ask.Key, host)
	h.env.Out.Build(host, answer.Bytes(), answer.Append)
}

func (h *home) refusePieces(host cluster.NodeID, ask *peerproto.AskPieces) {
	if rec := h.replica.Latest(ask.Key); rec.Version == 0 { // only the commit that follows can show that an event has come late
		h.grant(ask.Key, &rec, leaseRequest{host: host}, nil)
	} else if rec.Version != ask.Version || h.giveUpState(ask.Key, &rec) {
		h.acquire(host, &peerproto.Acquire{Key: ask.Key}, &monitorAt{ask.Key, replica.HashKey(ask.Key), h.replica.Latest(ask.Key)})
	}
}

// rowsOf returns what a monitor can Consult. A row that is lost is not known.
func (h *home) rowsOf(key string) func(monitor.RowKey) ([]byte, bool) {
	var prefix string
	return func(row monitor.RowKey) ([]byte, bool) {
		if prefix == "" {
			keys := replica.PiecesOf(key)
			prefix = keys.RowPrefix()
		}
		rec := h.replica.Latest(prefix + string(row[:]))
		if len(rec.State) == 0 {
			return nil, rec.Version == 0
		}
		stored, _ := rec.Row()
		return bytes.Clone(stored), true
	}
}

// giveUpState starts a monitor afresh, since a piece that its latest state needs is lost.
func (h *home) giveUpState(key string, rec *replica.Record) bool {
	rec.State = nil
	return h.settle(key, rec, 0)
}

// pieceCache gives a monitor that runs at its home the pieces on this disk. Deadlines and lookups need no values.
func (h *home) pieceCache(key string) *piece.Cache {
	keys := replica.PiecesOf(key)
	return &piece.Cache{Read: func(id piece.ID) []byte { return bytes.Clone(h.replica.Latest(keys.Key(id.Number)).State) }}
}
