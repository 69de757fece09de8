package explain

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/model/schema"
)

// maxShown bounds the events that an explanation lists. Its causes are sought among all.
const maxShown = 20_000

// hidden is the place of an event that is not listed.
const hidden = -1

// show lists the events, and turns the indexes in an explanation into places in that list.
func (g *graph) show(x *schema.Explanation) {
	places, shown := g.choose(x)
	x.Events = g.excerpt(places, shown)
	x.Awaited = slices.DeleteFunc(x.Awaited, func(a schema.Awaited) bool { return places[a.Event] == hidden })
	for i := range x.Awaited {
		x.Awaited[i].Event = places[x.Awaited[i].Event]
	}
	moved := func(index *int) *int {
		if index == nil || places[*index] == hidden {
			return nil
		}
		return new(places[*index])
	}
	for i := range x.Findings {
		f := &x.Findings[i]
		f.Marks = slices.DeleteFunc(f.Marks, func(m schema.Mark) bool { return places[m.Event] == hidden })
		for k := range f.Marks {
			f.Marks[k].Event = places[f.Marks[k].Event]
		}
		for k := range f.Causes {
			c := &f.Causes[k]
			if c.Before, c.After = moved(c.Before), moved(c.After); c.Link == nil {
				continue
			}
			if c.Link = (&schema.Link{From: places[c.Link.From], To: places[c.Link.To]}); min(c.Link.From, c.Link.To) == hidden {
				c.Link = nil
			}
		}
	}
}

// choose returns each index's place. It takes the awaited events, those of the most urgent findings, and then the latest.
func (g *graph) choose(x *schema.Explanation) (places []int, shown int) {
	chosen := newBitSet(len(g.order))
	take := func(index, room int) {
		if shown < room && !chosen.has(index) {
			chosen.add(index)
			shown++
		}
	}
	for _, a := range x.Awaited {
		take(a.Event, maxShown/4)
	}
	for _, f := range newestFirst(x.Findings) {
		for _, m := range f.Marks {
			take(m.Event, maxShown*3/4)
		}
	}
	for index := range slices.Backward(g.order) {
		take(index, maxShown)
	}
	places, next := make([]int, len(g.order)), 0
	for index := range places {
		if places[index] = hidden; chosen.has(index) {
			places[index], next = next, next+1
		}
	}
	return places, shown
}

// excerpt gives the chosen events the fewest edges that keep their order, also where that passes through hidden ones.
func (g *graph) excerpt(places []int, shown int) []schema.GraphEvent {
	events := make([]schema.GraphEvent, 0, shown)
	reached, lastUse := make([]bitSet, len(g.order)), make([]int, len(g.order)) // the places at or before each, while it is needed
	for _, v := range g.order {
		for _, before := range v.direct {
			lastUse[before.index] = v.index
		}
	}
	var pasts []bitSet // by place, with that itself
	for _, v := range g.order {
		switch {
		case places[v.index] == hidden && lastUse[v.index] == 0:
		case places[v.index] == hidden && len(v.direct) == 1:
			reached[v.index] = reached[v.direct[0].index]
		default:
			reached[v.index] = newBitSet(len(events) + 1)
			for _, before := range v.direct {
				reached[v.index].include(reached[before.index])
			}
		}
		if past := reached[v.index]; places[v.index] != hidden {
			v.Follows = latestOf(past, pasts)
			past.add(len(events))
			events, pasts = append(events, v.GraphEvent), append(pasts, past)
		}
		for _, before := range v.direct {
			if lastUse[before.index] == v.index {
				reached[before.index] = nil
			}
		}
	}
	return events
}

// latestOf lists, in ascending order, the members of a set that no other follows.
func latestOf(s bitSet, pasts []bitSet) []int {
	latest, covered := []int{}, make(bitSet, len(s))
	for i, word := range slices.Backward(s) {
		for word&^covered[i] != 0 {
			place := 64*i + bits.Len64(word&^covered[i]) - 1
			latest = append(latest, place)
			covered.include(pasts[place])
		}
	}
	slices.Reverse(latest)
	return latest
}
