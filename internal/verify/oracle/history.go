package oracle

import (
	"cmp"
	"math/big"
	"reflect"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// node is one distinct event of a key.
type node struct {
	*event.Event
	index int

	visited bool
	ready   bool
	past    big.Int // bit i: nodes[i] happened before this one; valid if ready
	// unsure says that it or some event in its past may follow more than is recorded; valid if ready
	unsure bool
	// unstarted says that its entity has starts, and that it neither is nor follows one; valid if ready
	unstarted bool
	// neededDrop says that at some moment its past held a dropped event that had not arrived.
	neededDrop bool

	decoded map[string]any
	moments map[*expression]moment
}

// before reports whether a happened before b, which must be ready.
func before(a, b *node) bool { return b.past.Bit(a.index) == 1 }

func concurrent(a, b *node) bool { return a != b && !before(a, b) && !before(b, a) }

// attrs returns the event's attributes, with numbers in their one spelling.
func (n *node) attrs() map[string]any {
	if n.decoded == nil {
		n.decoded = decodeAttrs(n.Attrs)
	}
	return n.decoded
}

// history is all that arrived for one key.
type history struct {
	nodes  []*node // in order of arrival
	byID   map[event.ID]*node
	causes []verdict.Reason // drops and conflicts, in order of arrival
	// hasDrops says that some event was dropped, and has not arrived after all.
	hasDrops bool
}

// record takes one key's events in order of arrival, and works out their order.
func record(events []*event.Event) *history {
	h := &history{byID: make(map[event.ID]*node, len(events))}
	dropped := map[event.ID]bool{} // said to be dropped, and not here
	for _, e := range events {
		n, first := &node{Event: e, index: len(h.nodes)}, h.byID[e.ID]
		switch {
		case first == nil && e.Dropped:
			dropped[e.ID] = true
			h.causes = append(h.causes, verdict.Dropped)
		case first == nil:
			delete(dropped, e.ID)
			h.nodes = append(h.nodes, n)
			h.byID[e.ID] = n
		case !e.Dropped && !sameValue(first, n):
			h.causes = append(h.causes, verdict.Conflict)
		}
		for id := range dropped {
			for _, waiter := range h.nodes {
				waiter.neededDrop = waiter.neededDrop || h.needs(waiter, id)
			}
		}
	}
	for _, n := range h.nodes {
		h.order(n)
	}
	h.hasDrops = len(dropped) > 0
	return h
}

func sameValue(a, b *node) bool {
	clock := func(n *node) map[string]uint64 {
		m := map[string]uint64{}
		for _, id := range n.After {
			m[id.Source] = id.Seq
		}
		return m
	}
	return a.Type == b.Type && reflect.DeepEqual(clock(a), clock(b)) && reflect.DeepEqual(a.attrs(), b.attrs())
}

func standsForUnknown(id event.ID) bool { return !id.NamesEvent() }

// predecessors lists the events that n directly follows, arrived or not.
func (h *history) predecessors(n *node) []event.ID {
	ids := slices.DeleteFunc(slices.Clone(n.After), standsForUnknown)
	if n.Seq > 1 {
		ids = append(ids, event.ID{Source: n.Source, Seq: n.Seq - 1})
	}
	if n.Resumes {
		for _, other := range h.nodes {
			if earlierGeneration(other.Source, n.Source) {
				ids = append(ids, other.ID)
			}
		}
	}
	return ids
}

// earlierGeneration reports whether a and b are PROCESS#GENERATION for one process, and a is the older.
func earlierGeneration(a, b string) bool {
	i, j := strings.LastIndexByte(a, '#'), strings.LastIndexByte(b, '#')
	return i >= 0 && j >= 0 && a[:i] == b[:j] && cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) < 0
}

// needs reports whether the events so far show that target is in n's past.
// Naming an event names all that its source wrote before, arrived or not.
func (h *history) needs(n *node, target event.ID) bool {
	reached := map[string]uint64{} // the highest seq of each source in n's past
	for grew := true; grew; {
		grew = false
		for _, m := range h.nodes {
			if m != n && m.Seq > reached[m.Source] {
				continue
			}
			for _, id := range h.predecessors(m) {
				if id.Seq > reached[id.Source] {
					reached[id.Source], grew = id.Seq, true
				}
			}
		}
	}
	return reached[target.Source] >= target.Seq
}

// order sets n.ready and n.past. In a cycle it meets an event that is visited
// and not yet ready, which leaves the whole cycle unready.
func (h *history) order(n *node) {
	if n.visited {
		return
	}
	n.visited, n.unsure = true, n.Unsure || slices.ContainsFunc(n.After, standsForUnknown)
	for _, id := range h.predecessors(n) {
		p := h.byID[id]
		if p == nil {
			return
		}
		h.order(p)
		if !p.ready {
			return
		}
		n.unsure = n.unsure || p.unsure
		n.past.Or(&n.past, &p.past)
		n.past.SetBit(&n.past, p.index, 1)
	}
	n.ready = true
}
