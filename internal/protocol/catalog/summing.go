package catalog

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// summing counts a shard's matches. A step takes whole hours, so whatever moves between the open sheet, the leaves and the
// removals meanwhile is counted once. Only for a minute that the filter divides, or if it ReadsVerdicts, are the verdicts themselves read.
type summing struct {
	reading
	by      request.Grouping
	minutes int64 // in a bucket

	outcome verdict.Outcome
	from    string // where its next hour begins, or "" for the first
	unsure  []span
	result  request.Summary

	// The hour in hand has counts for the groups that are in use.
	hour    int64
	groups  map[string]*hourOfGroup
	inUse   []*hourOfGroup
	scratch []byte
}

type hourOfGroup struct {
	facets string
	inUse  bool
	counts [minutesPerHour]int64
}

func (s *summing) Step() *peerproto.Surveyed {
	var unstored []leaf
	if int(s.outcome) < verdict.NumOutcomes {
		unstored = s.catalog.timeline.gone.leaves(0)
		for i := range unstored {
			unstored[i].gone = true
		}
		unstored = append(unstored, s.catalog.unstoredLeaves()...)
		sortLeaves(unstored)
	}
	for {
		switch last := len(s.unsure) - 1; {
		case s.result.TooLarge, last < 0 && int(s.outcome) == verdict.NumOutcomes:
			s.result.Horizon = s.catalog.horizon(s.Entity)
			return &peerproto.Surveyed{Summary: s.result.Append(nil)}
		case last >= 0:
			s.scan(s.unsure[last], s.countOne)
			s.unsure = s.unsure[:last]
		case !s.Outcomes.Has(s.outcome):
			s.outcome++
		default:
			s.countHours(unstored)
		}
		if s.shouldPause() {
			return nil
		}
	}
}

// countHours counts one or more hours of the outcome in hand.
func (s *summing) countHours(unstored []leaf) {
	if s.from == "" {
		s.from = leavesThrough(s.outcome, s.latest())
	}
	countUnstored := func(before string) {
		for ; len(unstored) > 0 && unstored[0].key < before; unstored = unstored[1:] {
			if unstored[0].key >= s.from {
				s.countLeaf(&unstored[0])
			}
		}
	}
	replaced, next, counted := s.catalog.unappliedLeaves(), "", false
	for l := range s.catalog.storedLeaves(s.from) {
		if l.newest() < s.Since {
			break
		}
		if counted && l.newest()/hour != s.hour && s.shouldPause() {
			next = leavesThrough(s.outcome, l.newest())
			break
		}
		if !slices.ContainsFunc(replaced, func(newer leaf) bool { return newer.key == l.key }) {
			countUnstored(l.key)
			s.countLeaf(&l)
			counted = true
		}
	}
	if next == "" {
		s.outcome++
		countUnstored(leavesOf(s.outcome))
	} else {
		countUnstored(next)
	}
	s.endHour()
	s.from = next
}

// isWhole reports whether the filter picks all the verdicts of a time's minute whose facets it admits.
func (s *summing) isWhole(at int64) bool {
	start := at - at%request.Minute
	return !s.ReadsVerdicts() && start >= s.Since && (s.Until == 0 || start+request.Minute <= s.Until)
}

func (s *summing) countLeaf(l *leaf) {
	if at := l.newest() / hour; at != s.hour {
		s.endHour()
		s.hour = at
	}
	for facets, runs := range s.admitted(l) {
		counts := &s.groupOf(&facets).counts
		for r := range runsIn(runs) {
			switch count, whole := &counts[r.newest/request.Minute%minutesPerHour], s.isWhole(r.newest); {
			case whole && l.gone:
				*count -= r.n
			case whole:
				*count += r.n
			case !l.gone && s.Overlaps(r.oldest, r.newest):
				s.unsure = append(s.unsure, r.span)
			}
		}
	}
}

func (s *summing) nameOf(facets *request.Facets) string {
	group := s.by.Narrow(facets)
	s.scratch = group.Append(s.scratch[:0])
	return codec.View(s.scratch)
}

func (s *summing) groupOf(facets *request.Facets) *hourOfGroup {
	name := s.nameOf(facets)
	g := s.groups[name]
	if g == nil {
		if s.groups == nil {
			s.groups = map[string]*hourOfGroup{}
		}
		g = &hourOfGroup{facets: strings.Clone(name)}
		s.groups[g.facets] = g
	}
	if !g.inUse {
		g.inUse, s.inUse = true, append(s.inUse, g)
	}
	return g
}

func (s *summing) endHour() {
	var room [minutesPerHour]request.Bucket
	for _, g := range s.inUse {
		buckets := room[:0]
		for minute, n := range slices.Backward(g.counts[:]) {
			if n > 0 {
				buckets = append(buckets, s.bucket(s.hour*minutesPerHour+int64(minute), n))
			}
		}
		s.result.Add(g.facets, buckets...)
		*g = hourOfGroup{facets: g.facets}
	}
	s.inUse = s.inUse[:0]
}

func (s *summing) bucket(minute, n int64) request.Bucket {
	b := request.Bucket{First: minute, Last: minute, N: uint64(n)}
	if s.by&request.ByMinute != 0 {
		b.Start = minute - minute%s.minutes
	}
	return b
}

func (s *summing) countOne(rank request.Rank, _ string, v verdict.Verdict) {
	if facets := request.FacetsOf(&v); !s.isWhole(rank.Time) {
		s.result.Add(s.nameOf(&facets), s.bucket(rank.Time/request.Minute, 1))
	}
}
