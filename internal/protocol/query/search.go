package query

import (
	"bytes"
	"math"
	"slices"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// overAsk is how many pages' worth of verdicts one round of a search may bring.
const overAsk = 8

// pageBytes ends a page of large verdicts before its limit.
const pageBytes = 2 << 20

// search merges the shards' newest matches. It first asks every shard for the time of its newest.
// Then it asks for verdicts, in rounds, only where the page could still gain some. One such round is usually enough.
type search struct {
	question peerproto.Survey
	limit    int // one more than the page has, to tell whether it is the last
	rests    []rest
	found    []peerproto.Listed
	taken    int // bytes, since found was trimmed
	listing  bool
}

// rest is a shard's matches that it has not sent.
type rest struct {
	shard   int
	more    bool
	after   request.Rank
	first   request.Rank // none precedes it
	through uint64
}

// Search lists the newest verdicts that match a filter and follow a rank.
func (c *Calls) Search(filter request.Filter, after request.Rank, limit int, done func(request.Found)) {
	s := &search{
		question: peerproto.Survey{Topic: peerproto.OfVerdicts, Filter: filter, After: after}, limit: limit + 1,
		rests: slices.Repeat([]rest{{after: after}}, len(c.env.View.Shards)),
	}
	c.beginSurvey(new(s.question), surveyTimeout, &survey{take: s.take, next: s.nextRound, done: func(missing int) {
		page, limit := request.Found{Missing: missing}, s.limit-1
		for _, l := range s.found[:min(limit, len(s.found))] {
			page.Verdicts = append(page.Verdicts, l.Verdict())
			if len(s.found) > limit {
				page.Last = l.Rank
			}
		}
		done(page)
	}})
}

func (s *search) take(m *peerproto.Surveyed) {
	r := &s.rests[m.Shards[0]]
	r.shard = m.Shards[0]
	r.more, r.first, r.through = m.More, request.Rank{Time: m.Newest, Shard: r.shard, Index: math.MaxUint64}, m.Through
	for _, l := range m.Listed {
		l.Encoded, r.after = bytes.Clone(l.Encoded), l.Rank
		s.found, s.taken = append(s.found, l), s.taken+len(l.Encoded)
	}
	if s.taken > pageBytes {
		s.trim()
	}
	if !r.after.Precedes(r.first) {
		r.first = r.after
	}
}

// trim sorts what has been found, and keeps one page.
func (s *search) trim() {
	slices.SortFunc(s.found, func(a, b peerproto.Listed) int { return a.Compare(b.Rank) })
	s.limit = peerproto.Fitting(s.found, pageBytes, s.limit)
	s.found, s.taken = slices.Delete(s.found, min(len(s.found), s.limit), len(s.found)), 0
}

// nextRound asks the shards whose next verdict could be on the page.
func (s *search) nextRound(ask func(shard int, question *peerproto.Survey)) {
	s.trim()
	full := len(s.found) == s.limit
	wanted := slices.DeleteFunc(slices.Clone(s.rests), func(r rest) bool { return !r.more || full && r.first.Compare(s.found[s.limit-1].Rank) >= 0 })
	slices.SortFunc(wanted, func(a, b rest) int { return a.first.Compare(b.first) })
	question := s.question
	if full {
		question.Floor = s.found[s.limit-1].Time
	} else if !s.listing && len(wanted) >= s.limit { // unless their newest have expired, these shards fill the page
		wanted = wanted[:s.limit]
		question.Floor = wanted[s.limit-1].first.Time
	}
	s.listing = true
	for _, r := range wanted {
		question.After, question.Through, question.Limit = r.after, r.through, min(s.limit, overAsk*s.limit/len(wanted)+1)
		s.rests[r.shard].more = false // unless it answers
		ask(r.shard, new(question))
	}
}

// Summary counts the verdicts that match a filter, by group. If that is by minute, a bucket has so many minutes.
func (c *Calls) Summary(filter request.Filter, by request.Grouping, minutes int, done func(request.Summary)) {
	var sum request.Summary
	c.beginSurvey(&peerproto.Survey{Topic: peerproto.OfSummary, Filter: filter, GroupBy: by, Minutes: minutes}, surveyTimeout, &survey{
		take: func(m *peerproto.Surveyed) { sum.AddEncoded(m.Summary) },
		done: func(missing int) {
			sum.Missing = missing
			done(sum)
		},
	})
}
