package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// One answer to a survey reads at most surveySpans spans, and ends once it has surveyBytes.
const surveySpans, surveyBytes = 8, 256 << 10

// takeSurvey spares a list's later rounds the barrier. They ask only for what was committed at the first, and any home that has that will do.
func (h *home) takeSurvey(from cluster.NodeID, m *peerproto.Survey) {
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
	h.set.surveys.ask(question{asker{from, m.ID}, h, m, h.env.Now + surveyPatience})
}

func (h *home) answerSurvey(a asker, m *peerproto.Survey) {
	if !h.mayShow(h.replica.LastVerdict) || !h.catalogIsCurrent() {
		return
	}
	counts, rest := h.tallies(m.Filter), peerproto.Rest{Shard: h.Shard}
	for i := range counts {
		rest.Before, rest.Newest = h.replica.LastVerdict+1, max(rest.Newest, counts[i].newest)
	}
	answer := peerproto.Surveyed{ID: m.ID}
	switch {
	case m.Limit > 0:
		answer.Batches = h.listNewest(&rest, kindsOf(counts, m.Filter), m)
	case len(counts) > fewCounts:
		h.set.surveys.addToSum(a, rest, counts)
		return
	default:
		answer.Counts = counts.counts()
	}
	answer.Shards = []peerproto.Rest{rest}
	h.env.Out.Send(a.node, answer.Append(h.env.Out.Scratch()))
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

// listNewest goes back through the spans that match, and leaves in rest what remains.
func (h *home) listNewest(rest *peerproto.Rest, kinds []request.RuleOutcome, m *peerproto.Survey) (batches []peerproto.Listed) {
	rest.Before = m.Before
	found, bytes := 0, 0
	for range surveySpans {
		s := h.spanBefore(max(rest.Before, 1), m.Filter, kinds)
		if s.first == 0 {
			rest.Before = 0
			return batches
		}
		for _, b := range slices.Backward(h.matchesIn(s, m.Filter)) {
			b.At = min(rest.Newest, h.notAfterRestarts(b.index, h.timeOf(b.Key, b.Verdicts)))
			rest.Newest = b.At
			if b.At < m.Since || found >= m.Limit || bytes >= surveyBytes {
				return batches
			}
			batches, rest.Before = append(batches, b.Listed), b.index
			found, bytes = found+b.count, bytes+len(b.Verdicts)
		}
		rest.Before = s.first
	}
	return batches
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
