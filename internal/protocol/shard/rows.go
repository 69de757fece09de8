package shard

import (
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// A key's rows grow for as long as it lives, so no hop can wait for them to be copied when a holder fails.
// So the witness keeps them too. Those from before format 5 are written again as their key sheds.

// witnessedName is that of a shedNumber which says that the witness has all of a key's rows.
const witnessedName = "\xfc"

func (h *home) writeRow(prefix string, row replica.RowWrite) {
	row.Witnessed = true
	h.propose(new(row.Entry(prefix, piece.Hash)))
}

func (h *home) noteWitnessed(key string) { h.noteShed(key, shedNumbers{witnessedName: 1}) }

// hasRowsTwice reports whether another machine that is present has all of a key's rows.
func (h *home) hasRowsTwice(key string) bool {
	return h.hasFellowKeeper(0) && h.shedNumber(key, witnessedName) > 0
}

// hasFellowKeeper reports whether another member with whole tables is present, and has synced the log through an index.
func (h *home) hasFellowKeeper(index uint64) bool {
	for m := range h.log.Members() {
		if m.Level >= cluster.Keys && m.Synced >= index && m.Node != h.env.Self() && !h.placement.Member(m.Node).Away {
			return true
		}
	}
	return false
}
