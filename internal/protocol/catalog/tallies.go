package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// tally sums up one rule's verdicts of one outcome.
type tally struct {
	peerproto.Count
	last   uint64 // the index of the newest in the open block
	newest time.Duration
}

// Tallies are sorted by their kind, since there can be thousands.
type Tallies []tally

func compareKinds(a, b request.RuleOutcome) int {
	if c := strings.Compare(a.Entity, b.Entity); c != 0 {
		return c
	}
	return cmp.Or(strings.Compare(a.Rule, b.Rule), cmp.Compare(a.Class(), b.Class()))
}

func (ts Tallies) sort() {
	slices.SortFunc(ts, func(a, b tally) int { return compareKinds(a.RuleOutcome, b.RuleOutcome) })
}

// of returns the tally of a kind, which it adds if need be.
func (ts *Tallies) of(kind request.RuleOutcome) *tally {
	i, found := slices.BinarySearchFunc(*ts, kind, func(t tally, k request.RuleOutcome) int { return compareKinds(t.RuleOutcome, k) })
	if !found {
		kind.Entity, kind.Rule = strings.Clone(kind.Entity), strings.Clone(kind.Rule)
		*ts = slices.Insert(*ts, i, tally{Count: peerproto.Count{RuleOutcome: kind}})
	}
	return &(*ts)[i]
}

// Plus returns the sums of both, in new memory.
func (ts Tallies) Plus(more Tallies) Tallies {
	sums := make(Tallies, 0, max(len(ts), len(more)))
	for len(ts) > 0 && len(more) > 0 {
		switch order := compareKinds(ts[0].RuleOutcome, more[0].RuleOutcome); {
		case order < 0:
			sums, ts = append(sums, ts[0]), ts[1:]
		case order > 0:
			sums, more = append(sums, more[0]), more[1:]
		default:
			t := ts[0]
			t.N, t.newest = t.N+more[0].N, max(t.newest, more[0].newest)
			sums, ts, more = append(sums, t), ts[1:], more[1:]
		}
	}
	return append(append(sums, ts...), more...)
}

// Counts returns them as they are sent.
func (ts Tallies) Counts() []peerproto.Count {
	counts := make([]peerproto.Count, len(ts))
	for i := range ts {
		counts[i] = ts[i].Count
		counts[i].Newest = ts[i].newest
	}
	return counts
}
