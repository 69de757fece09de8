package request

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// Grouping is the facets by which a summary counts.
type Grouping uint8

// The parts of a Grouping. Every summary also counts by outcome.
const (
	ByRule Grouping = 1 << iota
	ByReason
	ByCause
	ByLink
	ByMinute
)

var groupingNames = []string{"rule", "reason", "cause", "link", "minute"}

// ParseGrouping reads a list such as "rule,cause", which may be empty.
func ParseGrouping(list string) (g Grouping, err error) {
	for _, name := range splitList(list) {
		i := slices.Index(groupingNames, name)
		if i < 0 {
			return 0, fmt.Errorf("can't group by %.40q: use any of %s", name, strings.Join(groupingNames, ", "))
		}
		g |= 1 << i
	}
	return g, nil
}

func (g Grouping) String() string {
	return joinBits(uint64(g), func(i int) string { return groupingNames[i] })
}

// Narrow clears the facets that the grouping does not count by.
func (g Grouping) Narrow(f *Facets) (group Facets) {
	if group.Outcome = f.Outcome; g&ByRule != 0 {
		group.RuleOutcome = f.RuleOutcome
	}
	if g&ByReason != 0 {
		group.Reason = f.Reason
	}
	if g&ByCause != 0 {
		group.Cause, group.Step = f.Cause, f.Step
	}
	if g&ByLink != 0 {
		group.From, group.To = f.From, f.To
	}
	return group
}

// Minute is in the unit of a verdict's time.
const Minute = 60_000

// A summary with more buckets than MaxBuckets is given up. A group takes the room of several.
const (
	MaxBuckets      = 500_000
	bucketsPerGroup = 4
	bytesPerBucket  = 32
)

// Bucket is how many verdicts of a group lie in one period. Its times are minutes since 1970.
type Bucket struct {
	Start       int64 // or 0, if the summary is not ByMinute
	First, Last int64 // with a verdict
	N           uint64
}

// Group is the verdicts with the same narrowed facets.
type Group struct {
	Facets  string   // encoded
	Buckets []Bucket // newest first
}

// Summary is the counts of the verdicts that match a filter.
type Summary struct {
	Groups   []Group
	TooLarge bool // Groups is then empty
	Missing  int  // shards that did not answer
	// Horizon is the minute from which no verdict of the filter's entity has expired, or 0.
	Horizon int64

	places map[string]int
	size   int
}

// Add adds buckets, the newest first, to a group. It keeps neither argument.
func (s *Summary) Add(facets string, buckets ...Bucket) {
	if s.TooLarge || len(buckets) == 0 {
		return
	}
	place, known := s.places[facets]
	if !known {
		if s.places == nil {
			s.places = map[string]int{}
		}
		place, facets = len(s.Groups), strings.Clone(facets)
		s.Groups, s.places[facets] = append(s.Groups, Group{Facets: facets}), place
		s.size += bucketsPerGroup + len(facets)/bytesPerBucket
	}
	g := &s.Groups[place]
	i, _ := slices.BinarySearchFunc(g.Buckets, buckets[0].Start, func(b Bucket, start int64) int { return cmp.Compare(start, b.Start) })
	for _, b := range buckets {
		for i < len(g.Buckets) && g.Buckets[i].Start > b.Start {
			i++
		}
		if i == len(g.Buckets) || g.Buckets[i].Start != b.Start {
			g.Buckets, s.size = slices.Insert(g.Buckets, i, b), s.size+1
		} else {
			sum := &g.Buckets[i]
			sum.First, sum.Last, sum.N = min(sum.First, b.First), max(sum.Last, b.Last), sum.N+b.N
		}
	}
	if s.size > MaxBuckets {
		*s = Summary{TooLarge: true}
	}
}

// Append encodes a shard's summary.
func (s *Summary) Append(b []byte) []byte {
	b = codec.AppendList(codec.Bool(b, s.TooLarge), s.Groups, func(b []byte, g Group) []byte {
		above := g.Buckets[0].Last
		return codec.AppendList(codec.Uint(codec.Bytes(b, g.Facets), above), g.Buckets, func(b []byte, x Bucket) []byte {
			b = codec.Uint(codec.Uint(codec.Uint(codec.Uint(b, above-x.Last), x.Last-x.First), x.First-x.Start), x.N)
			above = x.Last
			return b
		})
	})
	return codec.Uint(b, s.Horizon)
}

// AddEncoded adds what Append wrote.
func (s *Summary) AddEncoded(encoded []byte) {
	r := codec.NewReader(encoded)
	if r.Bool() {
		*s = Summary{TooLarge: true}
	}
	var buckets []Bucket
	for range r.Count() {
		facets, last := r.View(), int64(r.Uint())
		buckets = buckets[:0]
		for range r.Count() {
			last -= int64(r.Uint())
			first := last - int64(r.Uint())
			buckets = append(buckets, Bucket{Start: first - int64(r.Uint()), First: first, Last: last, N: r.Uint()})
		}
		s.Add(facets, buckets...)
	}
	if r.Len() > 0 { // release 4e200e32 sends none
		s.Horizon = max(s.Horizon, int64(r.Uint()))
	}
}
