package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// Cluster time goes on while a shard is out of service or behind with its walks.
// So a drop filter and the marking of new keys end only once the homes have said that they may.

const (
	lapseReportEvery = time.Second
	// clearedPerReport bounds the filters that a report names. The others follow when those have left the view.
	clearedPerReport = 64
)

// lapses is what a home has done about the filters that are past their time.
type lapses struct {
	reportAt time.Duration
	cleared  []uint64
	waiting  []cluster.Drops // not cleared at the last report
	walk     *lastWalk
}

// lastWalk gives the marks that some filters of one entity still owe. Usually it finds none.
type lastWalk struct {
	filters        []uint64
	prefix, cursor string
	after          uint64 // it goes on once the tables hold the log through this index
	ended          bool
}

// servedThrough is the time by which tombstones, filters and the marking lapse. After an outage it stays behind, so that refused events come first.
func (h *home) servedThrough() time.Duration {
	return min(h.env.Now, h.timers.expiryGrace.through(h.env.Now))
}

// reportLapses tells the control group what this shard no longer needs.
func (h *home) reportLapses() {
	if h.env.Now < h.lapses.reportAt && h.lapses.reportAt <= h.env.Now+lapseReportEvery { // cluster time can go back
		return
	}
	h.lapses.reportAt = h.env.Now + lapseReportEvery
	h.reportCleared()
	served := *h.placement
	served.ServedThrough = h.servedThrough()
	if h.marksNewKeys() && !h.env.View.MarksNewKeys(&served, h.env.Now) {
		h.set.report(cluster.Report{Kind: cluster.Served, Shard: h.Shard, Epoch: h.Epoch, At: served.ServedThrough})
	}
}

// reportCleared names the old filters that have had their last walk, and lists the others for it.
func (h *home) reportCleared() {
	l, through := &h.lapses, h.servedThrough()
	before := l.cleared
	l.cleared, l.waiting = nil, nil
	for _, d := range h.env.View.Drops {
		switch {
		case len(l.cleared)+len(l.waiting) == clearedPerReport, !h.env.View.HasOutlived(d, through):
		case slices.Contains(before, d.ID):
			l.cleared = append(l.cleared, d.ID)
		default:
			l.waiting = append(l.waiting, d)
		}
	}
	if len(l.cleared) > 0 {
		h.set.report(cluster.Report{Kind: cluster.Cleared, Shard: h.Shard, Epoch: h.Epoch, Drops: slices.Clone(l.cleared)})
	}
}

// clearFilters takes the last walk a little further.
func (h *home) clearFilters() {
	switch l := &h.lapses; {
	case l.walk == nil && len(l.waiting) == 0, !h.mayWalk():
	case l.walk == nil:
		l.walk = newLastWalk(l.waiting, h.replica.End())
	case h.replica.Applied() < l.walk.after:
	case l.walk.ended:
		l.cleared, l.walk = append(l.cleared, l.walk.filters...), nil
		h.reportCleared()
	default:
		h.markSuspects(l.walk)
	}
}

// newLastWalk is for the entity of the first filter.
func newLastWalk(filters []cluster.Drops, after uint64) *lastWalk {
	prefix := entityPrefix(filters[0].Entity)
	w := &lastWalk{prefix: prefix, cursor: prefix, after: after}
	for _, d := range filters {
		if d.Entity == filters[0].Entity {
			w.filters = append(w.filters, d.ID)
		}
	}
	return w
}

// markSuspects moves a walk on, but not past a monitor that can't be marked yet.
func (h *home) markSuspects(w *lastWalk) {
	var owed []string
	next := h.scan(w.cursor, w.prefix, 1, func() bool { return len(owed) == marksPerWalk }, func(key string, rec replica.Record) {
		if rec.Version != 0 && h.unmarkedSuspect(key, &rec.Header) {
			owed = append(owed, own(key))
		}
	})
	for _, key := range owed {
		if !h.full() {
			h.resolveDoubt(key)
		}
		w.after = h.replica.End()
		if rec := h.replica.Latest(key); rec.Version != 0 && h.unmarkedSuspect(key, &rec.Header) {
			next = key
			break
		}
	}
	w.cursor, w.ended = next, next == ""
}
