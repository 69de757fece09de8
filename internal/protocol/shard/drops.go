package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A report of drops is acknowledged once it is in the log of each shard that may have one of its keys.
// So it is as durable as those keys' monitors, and whatever loses it has the shard mark its keys.

const (
	// Past ownFilters, a further entity's keys go in a filter for any entity. Past maxFilters, a report waits.
	ownFilters, maxFilters = 64, 1024
	// tendEvery is how often a home looks at the terms of its filters.
	tendEvery = time.Second
)

// suspects reports whether a client may have dropped an event of a monitor without saying which.
func (st *seat) suspects(name string) bool {
	filters, e := st.replica.Filters(), st.set.env
	if len(filters)+len(e.View.Drops) == 0 {
		return false
	}
	entity, key := cluster.SplitKey(name)
	mark := dropfilter.MarkOfName(name)
	return e.View.Suspects(entity, key) || slices.ContainsFunc(filters, func(f *replica.Filter) bool {
		return f.Covers(entity) && (f.All || f.Unsplit() || f.Has(mark))
	})
}

// UnsplitFilter asks one of the replicas, since every shard names each such filter.
func (s *Set) UnsplitFilter() string {
	if i := slices.IndexFunc(s.seats, func(st *seat) bool { return st != nil && st.replica.Has != cluster.Nothing }); i >= 0 {
		return s.seats[i].replica.UnsplitFilter()
	}
	return ""
}

// unmarkedSuspect reports whether a filter owes a monitor its mark.
func (st *seat) unmarkedSuspect(key string, header *replica.Header) bool {
	return header.Flags&peerproto.Marked == 0 && st.suspects(key)
}

// knowsSuspects reports whether suspects has all keys whose drops were acknowledged.
func (h *home) knowsSuspects() bool { return h.log.AppliedInherited() || !h.replica.InheritsFilter() }

// takeDrops commits a report. One that format 5 has taken from a client that is no longer served gets no answer.
func (h *home) takeDrops(a asker, r dropfilter.Report) {
	if r.Whole {
		return
	}
	filters := h.replica.Filters()
	isNew := func() bool {
		return !slices.ContainsFunc(filters, func(f *replica.Filter) bool { return f.Name == r.Name })
	}
	if len(filters) >= ownFilters && len(r.Parts) > 0 && !r.All && isNew() {
		r.Period = h.env.View.DropPeriod("", h.env.DropWait(""), h.env.Now) // the keys' marks still tell entities apart
	}
	if len(filters) >= maxFilters && r.Entity != "" && isNew() {
		return
	}
	h.changeFilter(replica.Drops, r.Append(nil))
	h.finishErrand(a, nil)
}

func (h *home) changeFilter(op replica.Op, data []byte) {
	h.mayOweMarks()
	h.propose(&replica.Entry{Op: op, Data: data})
	h.suspicion.changedAt = h.replica.End()
}

// filtersSettled reports whether the committed filters are those of the log's end.
func (h *home) filtersSettled() bool {
	return h.log.AppliedInherited() && h.replica.Applied() >= h.suspicion.changedAt
}

// tendFilters raises each filter's Wait to that of the newest rules, which may have come after it.
func (h *home) tendFilters() {
	s := &h.suspicion
	if h.env.Now < s.tendAt || !h.filtersSettled() || h.full() {
		return
	}
	s.tendAt = h.env.Now + tendEvery
	for _, f := range h.replica.Filters() {
		terms := dropfilter.Terms{Wait: h.env.DropWait(f.Entity)}
		if f.Max(terms) != f.Terms {
			raised := dropfilter.Report{Name: f.Name, Terms: terms}
			h.changeFilter(replica.Drops, raised.Append(nil))
		}
	}
}

// hasOutlived reports whether the time for which a filter is kept is over.
func (h *home) hasOutlived(f *replica.Filter) bool {
	if h.env.View.DropTimeLeft(f.Period, f.Wait, h.servedThrough()) >= 0 {
		return false
	}
	wait := h.env.DropWait(f.Entity)
	return wait != 0 && wait <= f.Wait
}

// surveyFilters ends the filters that an operator has named, and lists the others.
func (h *home) surveyFilters(a asker, end string) {
	if end != "" && !h.log.AppliedInherited() {
		return
	}
	for _, f := range h.replica.Filters() {
		if end != "" && f.ID() == end {
			h.changeFilter(replica.EndDrops, f.Name.Append(nil))
		}
	}
	h.afterBarrier(a.node, func() {
		answer := peerproto.Surveyed{ID: a.id, Shards: []int{h.Shard}}
		for _, f := range h.replica.Filters() {
			answer.Filters = append(answer.Filters, request.DropFilter{Period: f.Period, Wait: f.Wait, Load: h.shareOf(f)})
		}
		h.env.Out.Send(a.node, answer.Append(h.env.Out.Scratch()))
	})
}

// shareOf is this shard's share of a filter's load, so that those of all shards add up.
func (h *home) shareOf(f *replica.Filter) dropfilter.Load {
	shards := len(h.env.View.Shards)
	load, groups := f.Load(), float64(dropfilter.Groups(shards))
	load.Keys, load.Strangers = load.Keys*groups, load.Strangers*groups/dropfilter.Buckets
	if f.All || f.Unsplit() {
		load.Strangers = 1
	}
	return dropfilter.Load{Keys: load.Keys / float64(shards), Strangers: load.Strangers / float64(shards)}
}
