package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// surveyPerTick is how many tallies a node goes through for surveys in one tick.
	surveyPerTick = 50_000
	// fewCounts is the most counts that a shard sends by itself.
	fewCounts = 64
	// surveyPatience is how long the node that has asked waits for an answer.
	surveyPatience = time.Second
)

// surveys paces a node's answers about verdicts. One question goes to all its homes at once, and each may have thousands of counts.
type surveys struct {
	spent   int // in this tick
	waiting []question
	sums    []sum
	// open has the questions that wait or are in a sum, since one that is sent again must not count twice.
	open map[questionID]bool
}

type questionID struct {
	asker
	shard int
}

type question struct {
	asker
	home    *home
	survey  *peerproto.Survey
	askedAt time.Duration
}

// sum is the counts of several shards. It is sent at the next tick.
type sum struct {
	asker
	shards  []int
	tallies catalog.Tallies
}

// ask answers a question now, or else when a tick has room for it and its home has read the catalog.
func (ss *surveys) ask(q question) {
	switch {
	case ss.open[questionID{q.asker, q.home.Shard}]:
	case ss.spent < surveyPerTick && q.home.catalog.Counted():
		q.home.answerCounts(q)
	default:
		ss.keepOpen(questionID{q.asker, q.home.Shard})
		ss.waiting = append(ss.waiting, q)
	}
}

func (ss *surveys) keepOpen(id questionID) {
	if ss.open == nil {
		ss.open = map[questionID]bool{}
	}
	ss.open[id] = true
}

func (ss *surveys) addToSum(a asker, shard int, counts catalog.Tallies) {
	i := slices.IndexFunc(ss.sums, func(s sum) bool { return s.asker == a })
	if i < 0 {
		i, ss.sums = len(ss.sums), append(ss.sums, sum{asker: a})
	}
	s := &ss.sums[i]
	s.shards, s.tallies = append(s.shards, shard), s.tallies.Plus(counts)
	ss.keepOpen(questionID{a, shard})
}

// tickSurveys goes on with the questions that wait, and sends the sums.
func (s *Set) tickSurveys() {
	ss, out := &s.surveys, &s.env.Out
	ss.spent = 0
	for turns := len(ss.waiting); turns > 0 && ss.spent < surveyPerTick; turns-- {
		q := ss.waiting[0]
		ss.waiting[0], ss.waiting = question{}, ss.waiting[1:]
		delete(ss.open, questionID{q.asker, q.home.Shard})
		if stillHome := q.home.home == q.home; stillHome && s.env.Now < q.askedAt+surveyPatience {
			ss.ask(q)
		}
	}
	for _, sum := range ss.sums {
		answer := peerproto.Surveyed{ID: sum.id, Shards: sum.shards, Counts: sum.tallies.Counts()}
		out.Send(sum.node, answer.Append(out.Scratch()))
		for _, shard := range sum.shards {
			delete(ss.open, questionID{sum.asker, shard})
		}
	}
	ss.sums = nil
}
