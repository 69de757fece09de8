package shard

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// mostFinders bounds the searches and summaries that wait in a shard. The others are asked for again.
const mostFinders = 64

// finder is a search or a summary that a home works on, a step at a time.
type finder struct {
	asker
	askedAt time.Duration
	step    func() *peerproto.Surveyed // returns nil until it has the answer
}

func (h *home) isFinding(a asker) bool {
	return slices.ContainsFunc(h.timeline.finders, func(f *finder) bool { return f.asker == a })
}

func (h *home) beginFinding(a asker, m *peerproto.Survey) {
	t := &h.timeline
	t.finders = slices.DeleteFunc(t.finders, h.isForsaken)
	if len(t.finders) == mostFinders || h.isFinding(a) || !h.mayShow(h.replica.LastVerdict) {
		return
	}
	f, r := &finder{asker: a, askedAt: h.env.Now}, reading{home: h, Filter: m.Filter}
	if r.ReadsVerdicts() {
		r.Outcomes &^= 1 << verdict.Satisfied
	}
	if m.Topic == peerproto.OfSummary {
		f.step = (&summing{reading: r, by: m.GroupBy, minutes: max(1, int64(m.Minutes))}).step
	} else {
		f.step = (&searching{reading: r, after: m.After, limit: m.Limit, floor: max(m.Floor, r.Since)}).step
	}
	t.finders, h.set.chores.pending = append(t.finders, f), true
}

func (h *home) isForsaken(f *finder) bool { return h.env.Now > f.askedAt+limits.QueryGiveUp }

// goOnFinding gives the finders their steps in turn.
func (h *home) goOnFinding() {
	t := &h.timeline
	f := t.finders[0]
	t.finders = slices.Delete(t.finders, 0, 1)
	if h.set.findBudget--; h.isForsaken(f) || !h.mayShow(h.replica.LastVerdict) {
		return
	}
	if answer := f.step(); answer == nil {
		t.finders = append(t.finders, f)
	} else {
		answer.ID, answer.Shards = f.id, []int{h.Shard}
		h.env.Out.Send(f.node, answer.Append(h.env.Out.Scratch()))
	}
}

// reading is what searches and summaries share.
type reading struct {
	request.Filter
	home *home
	read []span // in order, and apart
}

// latest is the last time that the filter allows.
func (r *reading) latest() int64 { return cmp.Or(r.Until, 1<<62) - 1 }

// shouldPause reports whether the step has done enough.
func (r *reading) shouldPause() bool { return r.home.set.findBudget <= 0 || r.home.set.sliceOver() }

// admitted yields the series of a leaf whose facets the filter admits, with their encoded runs.
func (r *reading) admitted(l *leaf) iter.Seq2[request.Facets, []byte] {
	return func(yield func(request.Facets, []byte) bool) {
		for encoded, runs := range seriesIn(l.value) {
			r.home.set.findBudget -= seriesCost + len(runs)/8
			if facets := request.ReadFacets(codec.View(encoded)); r.Admits(&facets) && !yield(facets, runs) {
				return
			}
		}
	}
}

// scan visits the verdicts in a span that match, but for those of earlier scans.
func (r *reading) scan(s span, visit func(rank request.Rank, key string, v verdict.Verdict)) {
	h := r.home
	for _, part := range r.unread(s) {
		h.set.findBudget -= seekCost
		for b := range h.batchesIn(part) {
			place := 0
			for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
				if r.Matches(&v) {
					visit(request.Rank{Time: v.UnixMilli, Shard: h.Shard, Index: b.Index, Place: place}, b.Key, v)
				}
				place++
			}
			h.set.findBudget -= place * verdictCost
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
