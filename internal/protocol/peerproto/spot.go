package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// HistoryTag tells histories apart even where their numbers are the same. That of history 0 is 0.
type HistoryTag uint32

// TagOf returns the tag of the history with this number.
func TagOf(histories []cluster.History, number uint64) HistoryTag {
	if number == 0 {
		return 0
	}
	return TagOfID(histories[number-1].ID)
}

// TagOfID returns the tag of the history with this ID.
func TagOfID(id uint64) HistoryTag { return HistoryTag(id) | 1 }

// Spot names an entry of one of a shard's logs, in a way that holds after that log is lost.
// All logs of one history have the same committed entries, and of those that have a reign, one begins with all that the other has of it.
type Spot struct {
	History HistoryTag
	Index   uint64
	Reign   replication.Ballot // one whose log has the entry, or zero for an entry that is known to be committed
}

// Covers reports whether a reader that has come through this spot has passed the other.
func (s Spot) Covers(other Spot) bool {
	return s.History == other.History && s.Index >= other.Index && (other.Reign == replication.Ballot{} || other.Reign == s.Reign)
}

// Spots is an encoded list.
type Spots string

// With returns the list with one more at its end.
func (l Spots) With(s Spot) Spots {
	return Spots(s.Reign.Append(codec.Uint(codec.Uint([]byte(l), uint32(s.History)), s.Index)))
}

// All yields the spots.
func (l Spots) All(yield func(Spot) bool) {
	for r := codec.NewReader(codec.Unview(string(l))); r.Len() > 0; {
		if s := (Spot{HistoryTag(r.Uint()), r.Uint(), replication.ReadBallot(&r)}); r.Err() != nil || !yield(s) {
			return
		}
	}
}

// Provenance says which log a reader has read, so that a reset can tell whether it has had the entries that were undecided.
type Provenance struct {
	Ballot replication.Ballot // of a home that knew the log to be committed so far
	Reign  replication.Ballot // names the reign that logged that home's latest verdicts, or is zero
	// Ends has the last verdicts of each earlier reign whose end some disk may not know. They name no history.
	Ends Spots
}

// Through yields a spot for each reign of the log, as far as that goes up to an index.
func (p Provenance) Through(history HistoryTag, index uint64) func(yield func(Spot) bool) {
	return func(yield func(Spot) bool) {
		for end := range p.Ends.All {
			if !yield(Spot{history, min(index, end.Index), end.Reign}) {
				return
			}
		}
		yield(Spot{history, index, p.Reign})
	}
}

func (p Provenance) append(b []byte) []byte {
	return codec.Bytes(p.Reign.Append(p.Ballot.Append(b)), string(p.Ends))
}

func readProvenance(r *codec.Reader) Provenance {
	return Provenance{replication.ReadBallot(r), replication.ReadBallot(r), Spots(r.Text())}
}
