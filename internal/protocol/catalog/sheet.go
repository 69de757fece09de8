package catalog

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	minutesPerHour = 60
	hour           = minutesPerHour * request.Minute
	// A run reaches over at most longestRun log entries, which bounds the scan for any of its verdicts.
	// Unless those are satisfied, it also ends at a gap that a lookup crosses sooner than a scan.
	longestRun, widestGap = 1024, 32
)

// run says that the batches in a span have n verdicts with certain facets, all of one minute.
// The span and the times stay as they are when some of those expire.
type run struct {
	span
	oldest, newest int64
	n              int64
}

// series is the runs of some facets, in the order of the log. Their spans do not overlap.
type series struct {
	facets string // encoded
	runs   []run
}

// sheet describes some batches by the facets and the times of their verdicts.
type sheet struct {
	series      []series
	places      map[string]int // by facets
	runs, bytes int
}

func (s *sheet) seriesOf(facets []byte) *series {
	place, known := s.places[string(facets)]
	if !known {
		if s.places == nil {
			s.places = map[string]int{}
		}
		place, s.series = len(s.series), append(s.series, series{facets: string(facets)})
		s.places[s.series[place].facets], s.bytes = place, s.bytes+len(facets)
	}
	return &s.series[place]
}

// add notes a verdict of the batch at an index. If it may join a run, the batches must come in order.
func (s *sheet) add(index uint64, v *verdict.Verdict, join bool) {
	var room [128]byte
	facets, at := request.FacetsOf(v), v.UnixMilli
	of := s.seriesOf(facets.Append(room[:0]))
	if n := len(of.runs); n > 0 {
		r := &of.runs[n-1]
		near := index-r.first < longestRun && (v.Outcome == verdict.Satisfied || index-r.last <= widestGap)
		if r.last == index || join && near && at/request.Minute == r.newest/request.Minute {
			r.last, r.oldest, r.newest, r.n = index, min(r.oldest, at), max(r.newest, at), r.n+1
			return
		}
	}
	of.runs, s.runs = append(of.runs, run{span{index, index}, at, at, 1}), s.runs+1
}

// addApart gives a batch runs of its own.
func (s *sheet) addApart(b replica.Batch) {
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		s.add(b.Index, &v, false)
	}
}

// addEncoded adds the runs that encodeSeries wrote.
func (s *sheet) addEncoded(value []byte) {
	for facets, runs := range seriesIn(value) {
		of := s.seriesOf(facets)
		for r := range runsIn(runs) {
			of.runs, s.runs = append(of.runs, r), s.runs+1
		}
	}
}

// encodeSeries leaves out the runs that have no verdicts left.
func encodeSeries(list []series) (value []byte) {
	var runs []byte
	for _, s := range list {
		var before run
		runs = runs[:0]
		for _, r := range s.runs {
			if r.n > 0 {
				runs = codec.Uint(binary.AppendVarint(runs, int64(r.first-before.last)), r.last-r.first)
				runs = codec.Uint(codec.Uint(binary.AppendVarint(runs, r.oldest-before.newest), r.newest-r.oldest), r.n)
				before = r
			}
		}
		if len(runs) > 0 {
			value = codec.Bytes(codec.Bytes(value, s.facets), runs)
		}
	}
	return value
}

// seriesIn yields the encoded facets and runs of each series.
func seriesIn(value []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(facets, runs []byte) bool) {
		for in := codec.NewReader(value); in.Len() > 0; {
			if !yield(in.Bytes(), in.Bytes()) {
				return
			}
		}
	}
}

func runsIn(runs []byte) iter.Seq[run] {
	return func(yield func(run) bool) {
		var r run
		for in := codec.NewReader(runs); in.Len() > 0; {
			r.first = r.last + uint64(signed(in.Uint()))
			r.last = r.first + in.Uint()
			r.oldest = r.newest + signed(in.Uint())
			r.newest, r.n = r.oldest+int64(in.Uint()), int64(in.Uint())
			if !yield(r) {
				return
			}
		}
	}
}

// signed undoes the zigzag of binary.AppendVarint.
func signed(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// leaf is a record of the catalog with a sheet's runs of one outcome in one hour. Its key has
// the outcome and then the time of its newest verdict, so that the newest leaves come first.
type leaf struct {
	key   string
	value []byte
	gone  bool // its verdicts have expired, and are still in other leaves
}

const leavesPrefix = "t"

func leavesOf(outcome verdict.Outcome) string { return leavesPrefix + string(rune(outcome)) }

// leavesThrough is where the leaves begin that may have verdicts up to a time.
func leavesThrough(outcome verdict.Outcome, at int64) string {
	return leavesOf(outcome) + sortable(^(uint64(at/hour*hour) + hour - 1))
}

func (l *leaf) outcome() verdict.Outcome { return verdict.Outcome(l.key[len(leavesPrefix)]) }

func (l *leaf) newest() int64 {
	return int64(^binary.BigEndian.Uint64(codec.Unview(l.key[len(leavesPrefix)+1:])))
}

func sortLeaves(leaves []leaf) {
	slices.SortFunc(leaves, func(a, b leaf) int { return strings.Compare(a.key, b.key) })
}

// leaves divides the sheet. after sets their keys apart from those of other sheets.
func (s *sheet) leaves(after uint64) []leaf {
	type part struct {
		outcome verdict.Outcome
		newest  int64
		series  []series
	}
	var parts []part
	places := map[[2]int64]int{}
	for _, of := range s.series {
		outcome := request.ReadFacets(of.facets).Outcome
		for runs := of.runs; len(runs) > 0; {
			name := [2]int64{int64(outcome), runs[0].newest / hour}
			if _, known := places[name]; !known {
				places[name], parts = len(parts), append(parts, part{outcome: outcome})
			}
			p, n := &parts[places[name]], 0
			for ; n < len(runs) && runs[n].newest/hour == name[1]; n++ {
				p.newest = max(p.newest, runs[n].newest)
			}
			if last := len(p.series) - 1; last >= 0 && p.series[last].facets == of.facets {
				p.series[last].runs = append(p.series[last].runs, runs[:n]...)
			} else {
				p.series = append(p.series, series{of.facets, runs[:n:n]})
			}
			runs = runs[n:]
		}
	}
	leaves := make([]leaf, len(parts))
	for i, p := range parts {
		leaves[i] = leaf{key: leavesOf(p.outcome) + sortable(^uint64(p.newest)) + string(codec.Uint(nil, after)), value: encodeSeries(p.series)}
	}
	sortLeaves(leaves)
	return leaves
}
