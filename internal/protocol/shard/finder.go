package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/peerproto"
)

// findPerTick is the work that a tick allows for catalogs and their readers.
const findPerTick = 1 << 20

// mostFinders bounds the searches and summaries that wait in a shard. The others are asked for again.
const mostFinders = 64

// finder is a search or a summary that a home works on, a step at a time.
type finder struct {
	asker
	askedAt time.Duration
	catalog.Finder
}

func (h *home) isFinding(a asker) bool {
	return slices.ContainsFunc(h.finders, func(f *finder) bool { return f.asker == a })
}

func (h *home) beginFinding(a asker, m *peerproto.Survey) {
	h.finders = slices.DeleteFunc(h.finders, h.isForsaken)
	if len(h.finders) == mostFinders || h.isFinding(a) || !h.mayShow(h.replica.LastVerdict) {
		return
	}
	if m.Filter.Reopened > h.reopenedBy() { // which spares a forwarder's search the reading of every mark
		m.Filter.Outcomes = 0
	}
	f := &finder{asker: a, askedAt: h.env.Now, Finder: h.catalog.Find(m)}
	h.finders, h.set.chores.pending = append(h.finders, f), true
}

func (h *home) isForsaken(f *finder) bool { return h.env.Now > f.askedAt+limits.QueryGiveUp }

// tendCatalog is its chore. Once the catalog has nothing to do, it gives the finders their steps in turn.
func (h *home) tendCatalog() {
	if !h.catalog.Tend(h.expiry().Sweeping() || len(h.sheddings) > 0) || len(h.finders) == 0 {
		return
	}
	f := h.finders[0]
	h.finders = slices.Delete(h.finders, 0, 1)
	if h.set.findBudget--; h.isForsaken(f) || !h.mayShow(h.replica.LastVerdict) {
		return
	}
	if answer := f.Step(); answer == nil {
		h.finders = append(h.finders, f)
	} else {
		answer.ID, answer.Shards = f.id, []int{h.Shard}
		h.env.Out.Send(f.node, answer.Append(h.env.Out.Scratch()))
	}
}

func (h *home) pruneCatalog() {
	h.catalog.Prune(h.set.budget(&h.set.sweepBudget), expiry.SweepPeriod(h.env.View), h.expiry().Sweeping())
}
