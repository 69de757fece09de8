package query

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// maxLostSpots is how many spots of lost logs a cursor keeps for one shard.
	maxLostSpots = 16
	// maxSpots bounds each of a cursor's two lists, so that a request can always carry it.
	maxSpots = 8192
)

// Lost has, by shard, how far a reader had come in logs that the cluster has given up. Their verdicts may yet be handed over.
type Lost [][]peerproto.Spot

func (l Lost) of(shard int) []peerproto.Spot {
	if l == nil {
		return nil
	}
	return l[shard]
}

// leave is due before a shard's place, which is in this history, moves to another log.
func (c *Cursor) leave(shard int, history peerproto.HistoryTag) {
	if c.Lost == nil {
		c.Lost = make(Lost, len(c.Places))
	}
	p := c.Places[shard]
	spots := slices.AppendSeq(c.Lost[shard], p.Provenance.Through(history, p.After))
	c.Lost[shard] = spots[max(0, len(spots)-maxLostSpots):]
}

// withoutPassed leaves out the items that a reader has had in a lost log.
func withoutPassed(items []byte, reached []peerproto.Spot) []byte {
	if len(reached) == 0 {
		return items
	}
	kept := make([]byte, 0, len(items))
	for r := codec.NewReader(items); r.Len() > 0; {
		if index, key, verdicts := peerproto.ReadItem(&r); !hasPassed(verdicts, reached) {
			kept = peerproto.AppendItem(kept, index, key, verdicts)
		}
	}
	return kept
}

func hasPassed(verdicts []byte, reached []peerproto.Spot) bool {
	stamp, _ := peerproto.StampOf(verdicts)
	for origin := range stamp.Origins.All {
		if slices.ContainsFunc(reached, func(s peerproto.Spot) bool { return s.Covers(origin) }) {
			return true
		}
	}
	return false
}

// appendSpots writes some spots for each of a cursor's shards. Those share few histories and reigns, so each pair is written once.
func appendSpots(b []byte, shards int, of func(shard int) []peerproto.Spot) []byte {
	var list []byte
	picks := map[peerproto.Spot]int{}
	count, last := 0, 0
	for shard := 0; shard < shards && count < maxSpots; shard++ {
		for _, s := range of(shard) {
			pair := peerproto.Spot{History: s.History, Reign: s.Reign}
			pick, known := picks[pair]
			if !known {
				pick, picks[pair] = len(picks), len(picks)
			}
			list = codec.Uint(codec.Uint(codec.Uint(list, shard-last), s.Index), pick)
			if !known {
				list = s.Reign.Append(codec.Uint(list, uint32(s.History)))
			}
			count, last = count+1, shard
		}
	}
	return append(codec.Uint(b, count), list...)
}

// readSpots undoes appendSpots.
func readSpots(r *codec.Reader, shards int) (byShard Lost) {
	var pairs []peerproto.Spot
	for shard, left := 0, r.Count(); left > 0 && r.Err() == nil; left-- {
		shard += r.Below(shards - shard)
		index, pick := r.Uint(), r.Below(len(pairs)+1)
		if pick == len(pairs) {
			pairs = append(pairs, peerproto.Spot{History: peerproto.HistoryTag(r.Uint()), Reign: replication.ReadBallot(r)})
		}
		if byShard == nil {
			byShard = make(Lost, shards)
		}
		byShard[shard] = append(byShard[shard], peerproto.Spot{History: pairs[pick].History, Index: index, Reign: pairs[pick].Reign})
	}
	return byShard
}
