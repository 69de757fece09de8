package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// surveyTimeout is how long a survey waits for a shard, before it goes on without it. It counts from the last receipt,
// which a node sends when it gets the question, and a home each time that it is asked again while it works on the answer.
const surveyTimeout = time.Second

// survey is a question to every shard, and perhaps further rounds of questions to some.
type survey struct {
	take func(*peerproto.Surveyed)
	next func(ask func(shard int, question *peerproto.Survey)) // may be nil
	done func(missing int)

	call
	endAt         time.Duration
	questions     []*peerproto.Survey // by shard; nil unless it is open
	open, missing int
}

func (c *Calls) beginSurvey(question *peerproto.Survey, timeout time.Duration, s *survey) {
	s.call, s.endAt, s.open = c.newCall(timeout), c.env.Now+giveUpAfter, len(c.env.View.Shards)
	s.questions = slices.Repeat([]*peerproto.Survey{question}, s.open)
	c.surveys = append(c.surveys, s)
	c.sendSurvey(s, question.Topic != peerproto.OfMonitors && question.Topic != peerproto.OfDrops)
}

// sendSurvey sends the open questions, and may ask each node for one receipt.
func (c *Calls) sendSurvey(s *survey, receipts bool) {
	asked := map[cluster.NodeID]bool{}
	for i, question := range s.questions {
		if question != nil {
			home, route := c.env.Route(i)
			question.ID, question.Receipt, asked[home] = s.id, receipts && !asked[home], true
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
		s.giveUp = min(c.env.Now+surveyTimeout, s.endAt)
		return
	}
	s.take(m)
	for _, shard := range m.Shards {
		s.questions[shard] = nil
	}
	s.open -= len(m.Shards)
	if s.open == 0 && !c.nextRound(s) {
		c.surveys = slices.Delete(c.surveys, i, i+1)
	}
}

// awaits reports whether none of some shards has answered. A sum that has one which has is of no use, and the others are asked again.
func (s *survey) awaits(shards []int) bool {
	return !slices.ContainsFunc(shards, func(shard int) bool { return shard >= len(s.questions) || s.questions[shard] == nil })
}

// tickSurvey reports whether the survey has ended.
func (c *Calls) tickSurvey(s *survey) bool {
	if c.env.Now < s.giveUp {
		if c.env.Now >= s.sendAt {
			c.sendSurvey(s, false)
		}
		return false
	}
	clear(s.questions)
	s.open, s.missing = 0, s.missing+s.open
	return !c.nextRound(s)
}

// nextRound asks the next questions, or else ends the survey and returns false.
func (c *Calls) nextRound(s *survey) bool {
	if s.next != nil {
		s.next(func(shard int, question *peerproto.Survey) { s.questions[shard], s.open = question, s.open+1 })
	}
	if s.open == 0 || c.env.Now >= s.endAt {
		s.done(s.missing + s.open)
		return false
	}
	s.call = c.newCall(min(surveyTimeout, s.endAt-c.env.Now))
	c.sendSurvey(s, true)
	return true
}
