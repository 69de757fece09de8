package request

import (
	"cmp"
	"encoding/base64"
	"errors"
	"math"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// Rank is a verdict's place in every search. It never changes, so pages neither overlap nor leave gaps.
type Rank struct {
	Time  int64 // the verdict's UnixMilli
	Shard int
	Index uint64 // of its batch in the shard's log; only the zero Rank, which precedes all, has 0
	Place int    // in the batch
}

// Compare puts the newest first.
func (r Rank) Compare(o Rank) int {
	if r.Time != o.Time {
		return cmp.Compare(o.Time, r.Time)
	}
	return cmp.Or(cmp.Compare(r.Shard, o.Shard), cmp.Compare(o.Index, r.Index), cmp.Compare(r.Place, o.Place))
}

// Precedes reports whether a search that has come as far as r has yet to list a verdict.
func (r Rank) Precedes(o Rank) bool { return r.Index == 0 || r.Compare(o) < 0 }

// Append encodes the rank.
func (r Rank) Append(b []byte) []byte {
	return codec.Uint(codec.Uint(codec.Uint(codec.Uint(b, r.Time), r.Shard), r.Index), r.Place)
}

// ReadRank reads what Append wrote.
func ReadRank(r *codec.Reader) Rank {
	return Rank{int64(r.Uint()), r.Below(cluster.MaxShards), r.Uint(), r.Below(math.MaxInt32)}
}

// Page names the page that follows r.
func (r Rank) Page() string { return "p" + base64.RawURLEncoding.EncodeToString(r.Append(nil)) }

// ParsePage undoes Page.
func ParsePage(text string) (Rank, error) {
	data, _ := base64.RawURLEncoding.DecodeString(text[min(1, len(text)):]) // the test below covers that
	r := ReadRank(new(codec.NewReader(data)))
	if r.Index == 0 || r.Time < 0 || r.Page() != text {
		return Rank{}, errors.New(`it is not the "next" of a search`)
	}
	return r, nil
}

// Found is one page of a search.
type Found struct {
	Verdicts []verdict.Verdict // newest first
	Last     Rank              // of the last of those, or zero if no more match
	Missing  int               // shards that did not answer
}
