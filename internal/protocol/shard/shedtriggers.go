package shard

import (
	"maps"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A long key's verdicts expire while it lives, and if it then lost its state, it would judge their triggers again.
// So each source has a row with its last trigger whose verdict has expired. That is in the row's header, which the witness has too.

// shedTriggers has the highest seq of each source.
type shedTriggers map[string]uint64

func (s shedTriggers) add(trigger event.ID) {
	if trigger.Seq > s[trigger.Source] {
		s[own(trigger.Source)] = trigger.Seq
	}
}

// lastShedTrigger returns that of a source, or 0.
func (h *home) lastShedTrigger(prefix, source string) uint64 {
	key := monitor.JudgedRowKey(source)
	return h.replica.Latest(prefix + string(key[:])).Hops
}

// noteShed is due before the verdicts of some triggers are deleted.
func (h *home) noteShed(key string, triggers shedTriggers) {
	prefix := new(replica.PiecesOf(key)).RowPrefix()
	for _, source := range slices.Sorted(maps.Keys(triggers)) {
		if seq := triggers[source]; seq > h.lastShedTrigger(prefix, source) {
			row := peerproto.Row{Key: monitor.JudgedRowKey(source), Bytes: codec.Uint(nil, seq)}
			h.propose(new(replica.NumberedRowEntry(prefix, row, seq, h.env.Now, monitor.PieceHash)))
		}
		h.set.sweepBudget -= replica.LookupCost
	}
}

// withoutShed returns the verdicts whose triggers are later than all of their sources' that have lost one to age.
func (h *home) withoutShed(key string, verdicts []byte) (kept []byte) {
	prefix := new(replica.PiecesOf(key)).RowPrefix()
	for v := range peerproto.Verdicts(key, verdicts) {
		if v.Trigger.Seq == 0 || v.Trigger.Seq > h.lastShedTrigger(prefix, v.Trigger.Source) {
			kept = verdict.AppendBinary(kept, &v)
		}
	}
	return kept
}
