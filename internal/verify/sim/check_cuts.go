package sim

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// lineage is an event's past, and the times between which it became ready.
type lineage struct {
	parents  []event.ID
	past     map[event.ID]bool // with the event itself
	from, by time.Duration
}

func (k *key) lineages(events []event.Event) map[event.ID]*lineage {
	all := map[event.ID]*lineage{}
	for _, e := range events {
		if !k.acked[e.ID] {
			continue
		}
		n := &lineage{parents: slices.Clone(e.After), from: k.sent[e.ID], by: k.answered[e.ID]}
		if e.Seq > 1 {
			n.parents = append(n.parents, event.ID{Source: e.Source, Seq: e.Seq - 1})
		}
		all[e.ID] = n
	}
	var visit func(id event.ID) *lineage
	visit = func(id event.ID) *lineage {
		n := all[id]
		if n == nil {
			return &lineage{by: never}
		}
		if n.past == nil {
			n.past = map[event.ID]bool{id: true}
			for _, parent := range n.parents {
				p := visit(parent)
				maps.Copy(n.past, p.past)
				n.from, n.by = max(n.from, p.from), max(n.by, p.by)
			}
		}
		return n
	}
	for id := range all {
		visit(id)
	}
	return all
}

// clearOfCuts keeps the events whose whole past went on from recent events, in every order that the record allows.
func (k *key) clearOfCuts(events []event.Event, recent int) []event.Event {
	all := k.lineages(events)
	mayBeOld := func(parent, child event.ID) bool {
		p, c, between := all[parent], all[child], 0
		if p == nil {
			return true
		}
		for _, e := range events {
			if n := all[e.ID]; n == nil || !p.past[e.ID] && !n.past[child] && n.by >= p.from && n.from <= c.by {
				between++
			}
		}
		return between >= recent
	}
	var uncertain []event.ID
	for id, n := range all {
		if slices.ContainsFunc(n.parents, func(parent event.ID) bool { return mayBeOld(parent, id) }) {
			uncertain = append(uncertain, id)
		}
	}
	return slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool {
		n := all[e.ID]
		return n == nil || slices.ContainsFunc(uncertain, func(id event.ID) bool { return n.past[id] })
	})
}

// cutExcuses returns a test of whether a cut may have cost an instance its verdict. None may if the events that are clear of cuts decide it.
func (l *Workload) cutExcuses(k *key, text string) func(verdict.Instance) bool {
	recent, events := l.world.Cuts.Recent, l.taken(k)
	if recent == 0 || len(events) <= recent {
		return func(verdict.Instance) bool { return false }
	}
	sure := l.truth(text, k.clearOfCuts(events, recent))
	return func(i verdict.Instance) bool {
		return !slices.ContainsFunc(sure, func(v verdict.Verdict) bool { return v.Instance == i && v.Outcome != verdict.Inconclusive })
	}
}
