package shard

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// takeSurvey spares a search's later rounds the barrier. The first has shown how far the log was committed, and any home that has as much will do.
func (h *home) takeSurvey(from cluster.NodeID, m *peerproto.Survey) {
	if m.Topic == peerproto.OfDrops {
		h.surveyFilters(asker{from, m.ID}, m.EndDrops)
		return
	}
	working := h.isFinding(asker{from, m.ID})
	if m.Receipt || working {
		receipt := peerproto.Surveyed{ID: m.ID}
		h.env.Out.Send(from, receipt.Append(h.env.Out.Scratch()))
	}
	switch {
	case working:
	case m.Through != 0 && m.Through <= h.replica.LastVerdict:
		h.survey(from, m)
	default:
		h.afterBarrier(waiter{kind: peerproto.KindSurvey, node: from, survey: m})
	}
}

func (h *home) survey(from cluster.NodeID, m *peerproto.Survey) {
	switch a := (asker{from, m.ID}); {
	case m.Topic == peerproto.OfMonitors && m.Newest != 0:
		h.askUsage(a, m.Newest)
	case m.Topic == peerproto.OfMonitors:
		h.askCensus(a)
	case m.Topic == peerproto.OfCounts:
		h.set.surveys.ask(question{asker: a, home: h, survey: m, askedAt: h.env.Now})
	default:
		h.beginFinding(a, m)
	}
}

// answerCounts sends the counts of all verdicts that the shard has published.
func (h *home) answerCounts(q question) {
	if !h.mayShow(h.replica.LastVerdict) || !h.catalogIsCurrent() {
		return
	}
	counts := h.tallies(q.survey.Filter)
	if len(counts) > fewCounts {
		h.set.surveys.addToSum(q.asker, h.Shard, counts)
		return
	}
	answer := peerproto.Surveyed{ID: q.id, Shards: []int{h.Shard}, Counts: counts.counts()}
	h.env.Out.Send(q.node, answer.Append(h.env.Out.Scratch()))
}
