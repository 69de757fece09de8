package shard

import (
	"slices"

	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// A batch that is handed over gets a new place in the log, and lists the spots at which it stood before as its origins.
// A cursor that goes past a loss keeps the spots that it had reached, and is never given a batch that one of them covers.

const (
	// originHistories is for how many of a lost log's histories a batch names its spot.
	originHistories = 4
	// maxOrigins bounds the origins of a batch that is handed over again and again, in bytes.
	maxOrigins = 1 << 10
)

// lostLog is what tables that are aside say of their log.
type lostLog struct {
	replica.Extent
	branches []branch
	reigns   reigns
}

func lostLogOf(a *replica.Aside) lostLog {
	return lostLog{a.Extent(), readBranches(a.CatalogRecord(branchesKey)), readReigns(a.CatalogRecord(reignKey))}
}

// withOrigins returns a copy of a batch's verdicts, whose stamp says where they stand in this log.
func (l *lostLog) withOrigins(b replica.Batch) []byte {
	stamp, verdicts := peerproto.CutStamp(b.Verdicts)
	if b.Index <= l.End && len(stamp.Origins) < maxOrigins {
		for _, s := range l.spotsOf(b.Index, &stamp) {
			stamp.Origins = stamp.Origins.With(s)
		}
	}
	return append(stamp.Append(nil), verdicts...)
}

func (l *lostLog) spotsOf(index uint64, stamp *peerproto.Stamp) (spots []peerproto.Spot) {
	committed := index <= l.Decided
	for _, b := range slices.Backward(l.branches) {
		if b.entry < index {
			break
		}
		if committed && b.entry <= l.Decided && len(spots) < originHistories {
			spots = append(spots, peerproto.Spot{History: b.tag, Index: index})
		}
		committed = committed && index <= b.after
	}
	switch {
	case stamp.Reign == replication.Ballot{}: // an earlier release has logged it, and the upgrade began a history
	case committed:
		spots = append(spots, peerproto.Spot{History: stamp.History, Index: index})
	default:
		spots = append(spots, peerproto.Spot{History: stamp.History, Index: index, Reign: stamp.Reign})
		for _, later := range l.reigns {
			if later.name.After(stamp.Reign) {
				spots = append(spots, peerproto.Spot{History: stamp.History, Index: index, Reign: later.name})
			}
		}
	}
	return spots
}
