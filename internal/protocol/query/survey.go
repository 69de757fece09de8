package query

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// surveyTimeout is how long a survey waits for a shard, before it goes on without it.
	// The round trip to a receipt, and the time that a home may linger, come on top.
	surveyTimeout = time.Second
	// shardsPerRound keeps short the iterations in which homes read for an ordinary list.
	shardsPerRound = 16
	// usualRounds is how many such rounds a list may take. With no time for as many, as among distant nodes, a round asks for more.
	usualRounds = 16
)

// survey merges the shards' newest verdicts. It first asks every shard for its counts, which come with the
// time of its newest match. Then it asks for verdicts, in rounds, only where the list could still gain some.
type survey struct {
	call
	filter request.Filter
	limit  int
	done   func(request.Survey)

	roundAt, endAt time.Duration
	distance       time.Duration // the longest wait for a receipt

	shards []surveyShard
	open   int // questions of this round
	found  []dated
	result request.Survey
}

type surveyShard struct {
	question *peerproto.Survey // nil unless it is open
	// What remains, as in peerproto.Rest.
	before uint64
	newest time.Duration
}

// dated is a verdict with its place in the list.
type dated struct {
	verdict.Verdict
	at    time.Duration
	shard int
}

// Survey counts the verdicts that match a filter, and lists up to limit of the newest.
func (c *Calls) Survey(filter request.Filter, limit int, done func(request.Survey)) {
	c.beginSurvey(&peerproto.Survey{Filter: filter}, limit, surveyTimeout, done)
}

// Census counts the unfinished monitors by the version of their rules.
func (c *Calls) Census(done func(request.Survey)) {
	c.beginSurvey(&peerproto.Survey{Census: true}, 0, giveUpAfter, done)
}

// Usage counts all monitors by the version of their rules, with no entity. Unless shards are missing,
// no other version before newest will have a monitor again.
func (c *Calls) Usage(newest uint64, done func(request.Survey)) {
	c.beginSurvey(&peerproto.Survey{Census: true, Newest: newest}, 0, giveUpAfter, done)
}

func (c *Calls) beginSurvey(question *peerproto.Survey, limit int, timeout time.Duration, done func(request.Survey)) {
	s := &survey{
		call: c.newCall(timeout), filter: question.Filter, limit: limit, done: done, roundAt: c.env.Now, endAt: c.env.Now + giveUpAfter,
		shards: make([]surveyShard, len(c.env.View.Shards)),
		result: request.Survey{
			Times: map[request.RuleOutcome]time.Time{}, Counts: map[request.RuleOutcome]uint64{}, Monitors: map[request.EntityVersion]uint64{},
		},
	}
	question.ID = s.id
	for i := range s.shards {
		s.shards[i].question = question
	}
	s.open = len(s.shards)
	c.surveys = append(c.surveys, s)
	c.sendSurvey(s, !question.Census && !question.Drops)
}

// sendSurvey sends the open questions, and may ask each node for one receipt.
func (c *Calls) sendSurvey(s *survey, receipts bool) {
	asked := map[cluster.NodeID]bool{}
	for i := range s.shards {
		if question := s.shards[i].question; question != nil {
			home, route := c.env.Route(i)
			question.Receipt, asked[home] = receipts && !asked[home], true
			c.env.Out.Send(home, question.Append(c.env.Out.Scratch(), route))
		}
	}
	s.sendAt = c.env.Now + resendAfter
}

func (c *Calls) surveyed(m *peerproto.Surveyed) {
	i := slices.IndexFunc(c.surveys, func(s *survey) bool { return s.id == m.ID })
	if i < 0 || !c.surveys[i].awaits(m.Shards) {
		return
	}
	s := c.surveys[i]
	if len(m.Shards) == 0 { // a receipt
		s.distance = min(c.env.Now-s.roundAt, surveyTimeout)
		s.giveUp = s.roundAt + s.distance + surveyTimeout
		return
	}
	for _, count := range m.Counts {
		s.result.Counts[count.RuleOutcome] += count.N
		if at := c.env.Wall().Add(min(0, count.Newest-c.env.Now)); count.Newest != 0 && at.After(s.result.Times[count.RuleOutcome]) {
			s.result.Times[count.RuleOutcome] = at
		}
	}
	for _, count := range m.Monitors {
		s.result.Monitors[count.EntityVersion] += count.N
	}
	for _, f := range m.Filters {
		f.Left = max(0, c.env.View.DropTimeLeft(f.Period, f.Wait, c.env.Now))
		s.result.Filters = addFilter(s.result.Filters, f)
	}
	for _, b := range m.Batches {
		for v := range peerproto.Verdicts(strings.Clone(b.Key), bytes.Clone(b.Verdicts)) {
			s.found = append(s.found, dated{v, b.At, m.Shards[0].Shard})
		}
	}
	for _, rest := range m.Shards {
		s.shards[rest.Shard] = surveyShard{before: rest.Before, newest: rest.Newest}
	}
	s.open -= len(m.Shards)
	if s.open == 0 && !c.nextRound(s) {
		c.surveys = slices.Delete(c.surveys, i, i+1)
	}
}

// awaits reports whether none of some shards has answered. A sum that has one which has is of no use, and the others are asked again.
func (s *survey) awaits(shards []peerproto.Rest) bool {
	return !slices.ContainsFunc(shards, func(r peerproto.Rest) bool {
		return r.Shard >= len(s.shards) || s.shards[r.Shard].question == nil
	})
}

// tickSurvey reports whether the survey has ended.
func (c *Calls) tickSurvey(s *survey) bool {
	if c.env.Now < s.giveUp {
		if c.env.Now >= s.sendAt {
			c.sendSurvey(s, false)
		}
		return false
	}
	for i := range s.shards {
		if s.shards[i].question != nil {
			s.shards[i] = surveyShard{}
			s.result.Missing++
		}
	}
	return !c.nextRound(s)
}

// nextRound asks the shards that may have verdicts for the list, or else ends the survey and returns false.
func (c *Calls) nextRound(s *survey) bool {
	slices.SortStableFunc(s.found, func(a, b dated) int { return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(a.shard, b.shard)) })
	s.found = s.found[:min(len(s.found), s.limit)]
	wanted := s.candidates()
	if len(wanted) == 0 || c.env.Now >= s.endAt {
		s.result.Missing += len(wanted)
		for i := range s.found {
			s.result.Newest = append(s.result.Newest, s.found[i].Verdict)
		}
		s.done(s.result)
		return false
	}
	var since time.Duration
	if len(s.found) == s.limit {
		since = s.found[s.limit-1].at
	}
	left := s.endAt - c.env.Now
	linger := max(0, min(s.distance, (left-s.distance)/2))
	s.call = c.newCall(min(surveyTimeout+linger, left))
	hurried := left < usualRounds*(c.env.Now-s.roundAt)
	share, width := max(1, s.limit/len(wanted)), max(shardsPerRound, s.limit/8)
	if hurried {
		width = s.limit
	}
	wanted = wanted[:min(len(wanted), s.limit, width)]
	for rank, i := range wanted {
		if hurried {
			share = min(s.limit, 2*s.limit/(rank+1))
		}
		s.shards[i].question = &peerproto.Survey{ID: s.id, Filter: s.filter, Limit: share, Before: s.shards[i].before, Since: since, Linger: linger}
	}
	s.open, s.roundAt = len(wanted), c.env.Now
	c.sendSurvey(s, false)
	return true
}

// candidates returns the shards whose next verdict could be on the list, the likeliest first.
func (s *survey) candidates() (shards []int) {
	if s.limit == 0 {
		return nil
	}
	for i, shard := range s.shards {
		if shard.before == 0 {
			continue
		}
		if len(s.found) == s.limit {
			last := &s.found[s.limit-1]
			if shard.newest < last.at || shard.newest == last.at && i >= last.shard {
				continue
			}
		}
		shards = append(shards, i)
	}
	slices.SortStableFunc(shards, func(a, b int) int { return cmp.Compare(s.shards[b].newest, s.shards[a].newest) })
	return shards
}
