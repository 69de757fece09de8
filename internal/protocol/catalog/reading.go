package catalog

import (
	"cmp"
	"iter"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// Finder is a search or a summary under way.
type Finder interface {
	// Step returns nil until it has the answer. It is due only when Tend has found nothing to do.
	Step() *peerproto.Surveyed
}

// Find begins what a survey asks for.
func (c *Catalog) Find(m *peerproto.Survey) Finder {
	r := reading{catalog: c, Filter: m.Filter}
	if r.ReadsVerdicts() {
		r.Outcomes &^= 1 << verdict.Satisfied
	}
	if m.Topic == peerproto.OfSummary {
		return &summing{reading: r, by: m.GroupBy, minutes: max(1, int64(m.Minutes))}
	}
	return &searching{reading: r, after: m.After, limit: m.Limit, floor: max(m.Floor, r.Since)}
}

// reading is what searches and summaries share.
type reading struct {
	request.Filter
	catalog *Catalog
	read    []span // in order, and apart
}

// latest is the last time that the filter allows.
func (r *reading) latest() int64 { return cmp.Or(r.Until, 1<<62) - 1 }

// shouldPause reports whether the step has done enough.
func (r *reading) shouldPause() bool { return r.catalog.budget.Spent() }

// admitted yields the series of a leaf whose facets the filter admits, with their encoded runs.
func (r *reading) admitted(l *leaf) iter.Seq2[request.Facets, []byte] {
	return func(yield func(request.Facets, []byte) bool) {
		for encoded, runs := range seriesIn(l.value) {
			r.catalog.budget.Spend(seriesCost + len(runs)/8)
			if facets := request.ReadFacets(codec.View(encoded)); r.Admits(&facets) && !yield(facets, runs) {
				return
			}
		}
	}
}

// scan visits the verdicts in a span that match, but for those of earlier scans.
func (r *reading) scan(s span, visit func(rank request.Rank, key string, v verdict.Verdict)) {
	c := r.catalog
	for _, part := range r.unread(s) {
		c.budget.Spend(seekCost)
		for b := range c.batchesIn(part) {
			place := 0
			for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
				if r.Matches(&v) {
					visit(request.Rank{Time: v.UnixMilli, Shard: c.shard, Index: b.Index, Place: place}, b.Key, v)
				}
				place++
			}
			c.budget.Spend(place * verdictCost)
		}
	}
}

// unread returns the parts of a span that have not been read, and notes that they now are.
func (r *reading) unread(s span) (parts []span) {
	from, _ := slices.BinarySearchFunc(r.read, s.first, func(read span, index uint64) int { return cmp.Compare(read.last, index) })
	to, next, joined := from, s.first, s
	for ; to < len(r.read) && r.read[to].first <= s.last; to++ {
		read := r.read[to]
		if next < read.first {
			parts = append(parts, span{next, read.first - 1})
		}
		next, joined = read.last+1, span{min(joined.first, read.first), max(joined.last, read.last)}
	}
	if next <= s.last {
		parts = append(parts, span{next, s.last})
	}
	r.read = slices.Replace(r.read, from, to, joined)
	return parts
}
