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

// survey answers with the shard's counts, or with its newest verdicts. It is due after a barrier.
func (h *home) survey(from cluster.NodeID, m *peerproto.Survey) {
	if m.Census && m.Newest != 0 {
		h.askUsage(asker{from, m.ID}, m.Newest)
		return
	}
	if m.Census {
		h.askCensus(asker{from, m.ID})
		return
	}
	if !h.catalogIsCurrent() {
		return
	}
	answer := peerproto.Surveyed{ID: m.ID, Shard: h.Shard}
	if m.Limit > 0 {
		h.listNewest(&answer, m)
	} else {
		for _, t := range h.tallies(m.Filter) {
			answer.Counts = append(answer.Counts, t.Count)
			answer.Before, answer.Newest = h.replica.LastVerdict+1, max(answer.Newest, t.newest)
		}
	}
	h.env.Out.Send(from, answer.Append(h.env.Out.Scratch()))
}

// listNewest goes back through the spans that match.
func (h *home) listNewest(answer *peerproto.Surveyed, m *peerproto.Survey) {
	var kinds []request.RuleOutcome
	for _, t := range h.tallies(m.Filter) {
		answer.Newest = max(answer.Newest, t.newest)
		if m.Filter.Entity == "" && m.Filter.Rule == "" {
			t.Entity, t.Rule = "", ""
		}
		if !slices.Contains(kinds, t.RuleOutcome) {
			kinds = append(kinds, t.RuleOutcome)
		}
	}
	answer.Before = m.Before
	found, bytes := 0, 0
	for range surveySpans {
		s := h.spanBefore(max(answer.Before, 1), kinds)
		if s.first == 0 {
			answer.Before = 0
			return
		}
		for _, b := range slices.Backward(h.matchesIn(s, m.Filter)) {
			b.At = min(answer.Newest, h.notAfterRestarts(b.index, h.timeOf(b.Key, b.Verdicts)))
			answer.Newest = b.At
			if b.At < m.Since || found >= m.Limit || bytes >= surveyBytes {
				return
			}
			answer.Batches, answer.Before = append(answer.Batches, b.Listed), b.index
			found, bytes = found+b.count, bytes+len(b.Verdicts)
		}
		answer.Before = s.first
	}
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
