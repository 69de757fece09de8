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
		if !f.Covers(entity) {
			return false
		}
		kept := e.KeptCopy(f.Name)
		return f.All || f.Has(mark) || kept != nil && kept.Revision > 0 && kept.Whole.Has(entity, key)
	})
}

// unmarkedSuspect reports whether a filter owes a monitor its mark.
func (st *seat) unmarkedSuspect(key string, header *replica.Header) bool {
	return header.Flags&peerproto.Marked == 0 && st.suspects(key)
}

// lacksKeys reports whether a filter names a kept one that this node has yet to fetch.
func (h *home) lacksKeys(f *replica.Filter) bool {
	return f.Form != dropfilter.Split && !f.All && h.env.WantKept(f.Name, f.Revision).Revision < f.Revision
}

// knowsSuspects reports whether suspects has all keys of a monitor's entity whose drops were acknowledged.
func (h *home) knowsSuspects(name string) bool {
	if !h.log.AppliedInherited() && h.replica.TailHas(replica.Drops) {
		return false
	}
	entity, _ := cluster.SplitKey(name)
	return !slices.ContainsFunc(h.replica.Filters(), func(f *replica.Filter) bool { return f.Covers(entity) && h.lacksKeys(f) })
}

// takeDrops commits a report. One that names a kept filter first waits for this node's copy, and claims all keys if there is none to be had.
func (h *home) takeDrops(a asker, r dropfilter.Report) {
	if len(r.Whole) > 0 {
		h.keepWhole(a, r)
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
	if r.Form != dropfilter.Split {
		kept := h.env.WantKept(r.Name, r.Revision)
		if r.All = kept.Revision < r.Revision; r.All && !kept.Lost {
			return
		}
	}
	h.logDrops(r)
	if h.env.View.Format >= cluster.SeventhFormat {
		h.suspicion.news.add(r.Name, r.Parts, r.All || r.Form != dropfilter.Split, max(h.env.Now, 1))
	}
	h.finishErrand(a, nil)
}

// logDrops keeps what a report costs in proportion to its own keys, however many its filter has.
func (h *home) logDrops(r dropfilter.Report) {
	s, filters := &h.suspicion, h.replica.Filters()
	at := slices.IndexFunc(filters, func(f *replica.Filter) bool { return f.Name == r.Name })
	switch {
	case at < 0 || len(r.Parts) == 0 || filters[at].Max(r.Terms) != filters[at].Terms ||
		h.env.View.Format < cluster.SeventhFormat || h.replica.TailHas(replica.EndDrops):
		h.changeFilter(replica.Drops, r.Append(nil))
	case h.replica.Applied() >= s.gatheredAt && filters[at].IsDue(len(r.Parts)):
		h.changeFilter(replica.Drops, filters[at].Gathering(r))
		s.gatheredAt = s.changedAt
	default:
		h.changeFilter(replica.Drops, replica.Loose(r))
	}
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

// tendFilters raises each filter's Wait to that of the newest rules, which may have come after it. One whose keeper has lost it claims all keys.
func (h *home) tendFilters() {
	s := &h.suspicion
	if h.env.Now < s.tendAt || !h.filtersSettled() || h.full() {
		return
	}
	s.tendAt = h.env.Now + tendEvery
	for _, f := range h.replica.Filters() {
		terms := dropfilter.Terms{Wait: h.env.DropWait(f.Entity), All: h.lacksKeys(f) && h.env.KeptCopy(f.Name).Lost}
		if f.Max(terms) != f.Terms {
			raised := dropfilter.Report{Name: f.Name, Terms: terms}
			h.changeFilter(replica.Drops, raised.Append(nil))
		}
	}
}

// hasOutlived reports whether the time for which a filter is kept is over.
func (h *home) hasOutlived(f *replica.Filter) bool {
	if h.env.View.DropTimeLeft(f.Period, f.Wait, h.expiry().ServedThrough()) >= 0 {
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
			h.closeKept()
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
	if kept := h.env.KeptCopy(f.Name); kept != nil {
		load = kept.Load
	}
	if f.All {
		load.Strangers = 1
	}
	return dropfilter.Load{Keys: load.Keys / float64(shards), Strangers: load.Strangers / float64(shards)}
}
