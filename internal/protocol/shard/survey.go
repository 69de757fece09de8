package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// An answer to a survey reads surveySpans spans at first, and lingerSpans in each tick that it may linger. It ends once it has surveyBytes.
const surveySpans, lingerSpans, surveyBytes = 8, 32, 256 << 10

// takeSurvey spares a list's later rounds the barrier. They ask only for what was committed at the first, and any home that has that will do.
func (h *home) takeSurvey(from cluster.NodeID, m *peerproto.Survey) {
	if m.Drops {
		h.surveyFilters(asker{from, m.ID}, m.EndDrops)
		return
	}
	if m.Receipt {
		receipt := peerproto.Surveyed{ID: m.ID}
		h.env.Out.Send(from, receipt.Append(h.env.Out.Scratch()))
	}
	if m.Limit > 0 && m.Before <= h.replica.LastVerdict+1 {
		h.survey(from, m)
		return
	}
	h.afterBarrier(waiter{kind: peerproto.KindSurvey, node: from, survey: m})
}

// survey answers with the shard's counts, or with its newest verdicts.
func (h *home) survey(from cluster.NodeID, m *peerproto.Survey) {
	if m.Census && m.Newest != 0 {
		h.askUsage(asker{from, m.ID}, m.Newest)
		return
	}
	if m.Census {
		h.askCensus(asker{from, m.ID})
		return
	}
	h.set.surveys.ask(question{asker: asker{from, m.ID}, home: h, survey: m, askedAt: h.env.Now})
}

func (h *home) maySurvey() bool { return h.mayShow(h.replica.LastVerdict) && h.catalogIsCurrent() }

func (h *home) answerSurvey(q question) {
	if q.list != nil {
		h.sendList(q, h.maySurvey() && h.listNewest(q.list, q.survey, lingerSpans))
		return
	}
	if !h.maySurvey() {
		return
	}
	m := q.survey
	counts, rest := h.tallies(m.Filter), peerproto.Rest{Shard: h.Shard}
	for i := range counts {
		rest.Before, rest.Newest = h.replica.LastVerdict+1, max(rest.Newest, counts[i].newest)
	}
	switch {
	case m.Limit > 0:
		rest.Before = m.Before
		q.list = &newestList{rest: rest, kinds: kindsOf(counts, m.Filter)}
		h.sendList(q, h.listNewest(q.list, m, surveySpans))
	case len(counts) > fewCounts:
		h.set.surveys.addToSum(q.asker, rest, counts)
	default:
		answer := peerproto.Surveyed{ID: m.ID, Shards: []peerproto.Rest{rest}, Counts: counts.counts()}
		h.env.Out.Send(q.node, answer.Append(h.env.Out.Scratch()))
	}
}

// newestList is a shard's part of a list, as far as it has been read.
type newestList struct {
	kinds        []request.RuleOutcome
	rest         peerproto.Rest
	batches      []peerproto.Listed
	found, bytes int
}

// sendList sends a list, unless it wants more and has time for another tick.
func (h *home) sendList(q question, wantsMore bool) {
	if wantsMore && h.env.Now+env.TickEvery <= q.askedAt+q.survey.Linger {
		h.set.surveys.putOff(q)
		return
	}
	answer := peerproto.Surveyed{ID: q.id, Shards: []peerproto.Rest{q.list.rest}, Batches: q.list.batches}
	h.env.Out.Send(q.node, answer.Append(h.env.Out.Scratch()))
}

// kindsOf names the lists of spans that have the verdicts of some counts.
func kindsOf(counts tallies, f request.Filter) (kinds []request.RuleOutcome) {
	var seen verdict.Outcomes
	for _, t := range counts {
		switch {
		case f.Entity != "" || f.Rule != "":
			kinds = append(kinds, t.RuleOutcome)
		case !seen.Has(t.Outcome):
			kinds, seen = append(kinds, request.RuleOutcome{Outcome: t.Outcome}), seen|1<<t.Outcome
		}
	}
	return kinds
}

// listNewest goes back through so many of the spans that match, and reports whether the list wants more.
func (h *home) listNewest(l *newestList, m *peerproto.Survey, spans int) (wantsMore bool) {
	rest := &l.rest
	for range spans {
		s := h.spanBefore(max(rest.Before, 1), m.Filter, l.kinds)
		if s.first == 0 {
			rest.Before = 0
			return false
		}
		for _, b := range slices.Backward(h.matchesIn(s, m.Filter)) {
			b.At = min(rest.Newest, h.notAfterRestarts(b.index, h.timeOf(b.Key, b.Verdicts)))
			rest.Newest = b.At
			if b.At < m.Since || l.found >= m.Limit || l.bytes >= surveyBytes {
				return false
			}
			l.batches, rest.Before = append(l.batches, b.Listed), b.index
			l.found, l.bytes = l.found+b.count, l.bytes+len(b.Verdicts)
		}
		rest.Before = s.first
	}
	return true
}

// match is the verdicts of one batch that a filter lets through.
type match struct {
	peerproto.Listed
	index uint64
	count int
}

// matchesIn copies the matches in a span. It cuts a batch short only beyond the longest list.
func (h *home) matchesIn(s span, f request.Filter) (matches []match) {
	for b := range h.batchesIn(s) {
		m := match{index: b.Index}
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			if !f.Matches(&v) || m.count == request.MaxNewest {
				continue
			}
			if stamp, ok := peerproto.StampOf(b.Verdicts); ok && m.count == 0 {
				m.Verdicts = stamp.Append(nil)
			}
			m.Verdicts, m.count = verdict.AppendBinary(m.Verdicts, &v), m.count+1
		}
		if m.count > 0 {
			m.Key = own(b.Key)
			matches = append(matches, m)
		}
	}
	return matches
}
