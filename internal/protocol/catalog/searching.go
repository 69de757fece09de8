package catalog

import (
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// listedBytes ends a shard's answer to a search.
const listedBytes = 256 << 10

// searching finds a shard's newest matches after a rank. It always goes on with the leaf or the run that may have
// the newest, so it needs no order of times in the log, which several clocks have written.
type searching struct {
	reading
	after request.Rank
	limit int   // if it is 0, only the time of the newest is wanted, or a little more
	floor int64 // older ones are not wanted yet

	begun bool
	// next has for each outcome the first stored leaf that is unread, or a key just before that.
	next  []leaf
	runs  []run              // unread, the newest last
	found []peerproto.Listed // the first limit+1, in order
}

func (s *searching) begin() {
	s.begun = true
	latest := s.latest()
	if s.after.Index != 0 {
		latest = min(latest, s.after.Time)
	}
	for outcome := range verdict.Outcome(verdict.NumOutcomes) {
		if s.Outcomes.Has(outcome) {
			s.next = append(s.next, leaf{key: leavesThrough(outcome, latest)})
		}
	}
	for _, l := range s.catalog.unstoredLeaves() {
		s.takeRuns(&l)
	}
}

func (s *searching) Step() *peerproto.Surveyed {
	if !s.begun {
		s.begin()
	}
	for {
		slices.SortFunc(s.next, func(a, b leaf) int { return s.firstIn(&a).Compare(s.firstIn(&b)) })
		unseen, inRun := request.Rank{Time: -1}, len(s.runs) > 0
		if inRun {
			unseen = s.firstOf(s.runs[len(s.runs)-1])
		}
		if len(s.next) > 0 && s.firstIn(&s.next[0]).Compare(unseen) < 0 {
			unseen, inRun = s.firstIn(&s.next[0]), false
		}
		sure, _ := slices.BinarySearchFunc(s.found, unseen, compareListed)
		switch {
		case unseen.Time < s.floor, sure >= max(s.limit, 1),
			s.limit == 0 && inRun && !s.ReadsVerdicts() && s.after.Precedes(unseen) && unseen.Time <= s.latest():
			return s.answer(sure, unseen.Time)
		case inRun:
			last := len(s.runs) - 1
			s.scan(s.runs[last].span, s.keep)
			s.runs = s.runs[:last]
		default:
			s.readLeaves()
		}
		if s.shouldPause() {
			return nil
		}
	}
}

func compareListed(l peerproto.Listed, r request.Rank) int { return l.Compare(r) }

// firstOf is a rank that no verdict of a run precedes, and firstIn the same for a leaf and those after it.
func (s *searching) firstOf(r run) request.Rank {
	return request.Rank{Time: r.newest, Shard: s.catalog.shard, Index: r.last}
}

func (s *searching) firstIn(l *leaf) request.Rank {
	return request.Rank{Time: l.newest(), Shard: s.catalog.shard, Index: math.MaxUint64}
}

// readLeaves goes on through the outcome that may have the newest, until it has some more runs.
func (s *searching) readLeaves() {
	from, had, read := s.next[0].key, len(s.runs), 0
	s.next = s.next[1:]
	for l := range s.catalog.storedLeaves(from) {
		if l.newest() < s.floor || len(s.runs) > had+s.limit || read > 0 && s.shouldPause() {
			s.next = append(s.next, leaf{key: strings.Clone(l.key)})
			return
		}
		s.takeRuns(&l)
		read++
	}
}

func (s *searching) takeRuns(l *leaf) {
	for _, runs := range s.admitted(l) {
		for r := range runsIn(runs) {
			last := request.Rank{Time: r.oldest, Shard: s.catalog.shard, Index: r.first, Place: math.MaxInt}
			if r.oldest <= s.latest() && s.after.Precedes(last) {
				i, _ := slices.BinarySearchFunc(s.runs, s.firstOf(r), func(other run, rank request.Rank) int { return rank.Compare(s.firstOf(other)) })
				s.runs = slices.Insert(s.runs, i, r)
			}
		}
	}
}

func (s *searching) keep(rank request.Rank, key string, v verdict.Verdict) {
	if i, _ := slices.BinarySearchFunc(s.found, rank, compareListed); i <= s.limit && s.after.Precedes(rank) {
		var listed peerproto.Listed
		if len(s.found) > s.limit { // a scan comes to the newest last, so most are replaced
			s.found, listed = s.found[:s.limit], s.found[s.limit]
		}
		listed.Set(rank, key, &v)
		s.found = slices.Insert(s.found, i, listed)
		if len(listed.Encoded)*s.limit > listedBytes { // no answer has room for the rest
			s.limit = peerproto.Fitting(s.found, listedBytes, s.limit)
			s.found = slices.Delete(s.found, min(len(s.found), s.limit+1), len(s.found))
		}
	}
}

// answer lists up to so many of the found. No match that it has not seen is newer than unseen.
func (s *searching) answer(sure int, unseen int64) *peerproto.Surveyed {
	n := 0
	for bytes := 0; n < min(sure, s.limit) && bytes < listedBytes && s.found[n].Time >= s.floor; n++ {
		bytes += len(s.found[n].Encoded)
	}
	if n < len(s.found) {
		unseen = max(unseen, s.found[n].Time)
	}
	return &peerproto.Surveyed{Listed: s.found[:n], More: unseen >= s.Since, Newest: max(unseen, 0), Through: s.catalog.log.NewestBatch()}
}
