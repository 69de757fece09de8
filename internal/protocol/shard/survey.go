package shard

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

type asker struct {
	node cluster.NodeID
	id   uint64
}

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
	case m.Newest > h.env.NewestRules():
		// Its asker means to free the versions before that. Only a barrier that is proposed under it keeps later leaders from births under those.
	case m.Through != 0 && m.Through <= h.replica.LastVerdict:
		h.survey(from, m)
	default:
		h.afterBarrier(from, func() { h.survey(from, m) })
	}
}

func (h *home) survey(from cluster.NodeID, m *peerproto.Survey) {
	switch a := (asker{from, m.ID}); m.Topic {
	case peerproto.OfMonitors:
		h.answerCensus(a, m.Newest != 0)
	case peerproto.OfCounts:
		h.set.surveys.ask(question{asker: a, home: h, survey: m, askedAt: h.env.Now})
	default:
		h.beginFinding(a, m)
	}
}

// answerCounts sends the counts of all verdicts that the shard has published.
func (h *home) answerCounts(q question) {
	if !h.mayShow(h.replica.LastVerdict) {
		return
	}
	counts, work := h.catalog.Tallies(q.survey.Filter)
	h.set.surveys.spent += work
	if len(counts) > fewCounts {
		h.set.surveys.addToSum(q.asker, h.Shard, counts)
		return
	}
	answer := peerproto.Surveyed{ID: q.id, Shards: []int{h.Shard}, Counts: counts.Counts()}
	h.env.Out.Send(q.node, answer.Append(h.env.Out.Scratch()))
}
