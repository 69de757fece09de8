package order

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// Links gives the strict past of a step, or of the event being judged: either by the steps that it
// directly follows, or spelled out as a set.
type Links struct {
	Steps   []int32
	Spelled bitset.Set
}

// LinksOf returns those of a step. The caller must not change them.
func (g *Graph) LinksOf(step int32) Links {
	s := &g.steps[step]
	if s.spelled {
		return Links{Spelled: g.words[s.start:s.end]}
	}
	return Links{Steps: g.parents[s.start:s.end]}
}

// rowAt returns a column's row for a step, and works it out first if need be.
func (g *Graph) rowAt(c *column, step int32) rowID {
	if step < c.first {
		return emptyRow
	}
	if id := c.rows[step-c.first]; id != unknownRow {
		return id
	}
	return g.fill(c, step)
}

// fillWork is that of working out a row.
const fillWork = 4

func (g *Graph) fill(c *column, step int32) rowID {
	id, f := emptyRow, int(g.steps[step].fact)
	switch l := g.LinksOf(step); {
	case c.by != nil && c.by.facts.Has(f):
		id = g.rows.flipped(g.rowAt(c.pasts, step), c.band, f)
	case l.Spelled != nil:
		var r bitset.Row
		g.gather(&r, c, l)
		id = g.rows.add(r)
	default:
		for _, p := range l.Steps {
			id = g.rows.union(id, g.rowAt(c, p))
			if id == fullRow {
				break
			}
		}
	}
	if c.by == nil {
		id = g.rows.flipped(id, c.band, f)
	}
	c.rows[step-c.first] = id
	g.work.Visit(fillWork)
	return id
}

// gather sets r to what a column holds for the past that l gives.
func (g *Graph) gather(r *bitset.Row, c *column, l Links) {
	*r = l.Spelled.Row(c.band)
	if c.by != nil && l.Spelled != nil {
		all := *r
		*r = bitset.Row{}
		for x := range l.Spelled.Common(c.by.facts, c.band*bitset.BandBlocks) {
			id := g.rowAt(c, g.stepOf[x])
			r.Include(&g.rows[id])
			if *r == all {
				break
			}
		}
	}
	for _, p := range l.Steps {
		id := g.rowAt(c, p)
		r.Include(&g.rows[id])
	}
}

// Reaches reports whether a fact lies at or before a step.
func (g *Graph) Reaches(step int32, f int) bool {
	id := g.rowAt(g.pasts(f/bitset.BandSize), step)
	return bitset.Set(g.rows[id][:]).Has(f % bitset.BandSize)
}

// LinksTo returns the links of an anchor: a fact, or len(facts) for the event being judged.
func (g *Graph) LinksTo(anchor int) Links {
	if anchor == len(g.stepOf) {
		return g.next
	}
	return g.LinksOf(g.stepOf[anchor])
}

// PastOf sets r to the facts of a band that happened before an anchor.
func (g *Graph) PastOf(r *bitset.Row, anchor, band int) {
	if anchor == len(g.stepOf) {
		g.gather(r, g.pasts(band), g.next)
		return
	}
	id := g.rowAt(g.pasts(band), g.stepOf[anchor])
	*r = g.rows[id]
	r.Flip(band, anchor)
}

// Before reports whether one fact is in the past of another.
func (g *Graph) Before(f, later int) bool {
	switch {
	case f >= later:
		return false
	case !g.Large():
		return g.smallPastOf(later)>>f&1 != 0
	}
	var past bitset.Row
	g.PastOf(&past, later, f/bitset.BandSize)
	return bitset.Set(past[:]).Has(f % bitset.BandSize)
}

// smallPastOf returns the facts of the first block that happened before an anchor.
func (g *Graph) smallPastOf(anchor int) uint64 {
	if anchor < len(g.stepOf) {
		return g.steps[g.stepOf[anchor]].word &^ bitset.BitIn(0, anchor)
	}
	word := g.next.Spelled.Word(0)
	for _, p := range g.next.Steps {
		word |= g.steps[p].word
	}
	return word
}

// Expect gives the event that is to be judged its past: own, which is the step of its source's previous event, and some others.
// It returns what must be stored of that besides own, and may reorder and overwrite others. With prune, it leaves out
// links that others imply, where that is worth its cost.
func (g *Graph) Expect(own int32, others []int32, prune bool) Links {
	if g.Large() {
		g.findStrands()
	}
	if len(others) > 1 {
		// Later steps tend to imply earlier ones.
		slices.Sort(others)
		slices.Reverse(others)
	}
	g.next.Steps, g.next.Spelled = g.next.Steps[:0], nil
	if prune && len(others) > 0 && !g.affords(len(others)) {
		if others = g.dropImplied(own, others); len(others) > len(g.past)+spellAfter {
			g.next.Spelled = g.past
			return Links{others, g.past}
		}
	}
	g.next.Steps = append(append(g.next.Steps, others...), own)
	if g.Large() {
		g.next.Steps = g.latestOfStrands(g.next.Steps)
	}
	return Links{Steps: others}
}

// spellAfter is by how many a step's edges must outnumber the words of its set for the set to be stored.
const spellAfter = 8

// affords reports whether to store n more edges as they are. Finding the implied ones takes a whole
// past, which is worth it while pasts are small, and again when edges or steps become many.
func (g *Graph) affords(n int) bool {
	const smallPast, fewEdges, manySteps = 4 * bitset.BlockSize, 4, 10_000
	return len(g.stepOf) > smallPast && (n == 1 || len(g.steps) <= manySteps && n <= fewEdges)
}

// dropImplied removes from some steps those that add no fact to own and to
// the ones before them, and leaves the whole past in g.past.
func (g *Graph) dropImplied(own int32, steps []int32) []int32 {
	if !g.Large() {
		word, kept := g.steps[own].word, steps[:0]
		for _, step := range steps {
			if w := g.steps[step].word; w&^word != 0 {
				word, kept = word|w, append(kept, step)
			}
		}
		g.past = append(g.past[:0], word)
		return kept
	}
	g.past = g.past.Emptied(bitset.BlocksFor(len(g.stepOf)))
	g.needed = g.needed.Emptied(bitset.BlocksFor(len(steps)))
	for band := 0; band*bitset.BandSize < len(g.stepOf); band++ {
		pasts := g.pasts(band)
		id := g.rowAt(pasts, own)
		past := g.rows[id]
		for i, step := range steps {
			if step < pasts.first || past.Full() {
				break
			}
			id = g.rowAt(pasts, step)
			if !past.Covers(&g.rows[id]) {
				past.Include(&g.rows[id])
				g.needed.Add(i)
			}
		}
		copy(g.past[band*bitset.BandBlocks:], past[:])
	}
	kept := steps[:0]
	for i, step := range steps {
		if g.needed.Has(i) {
			kept = append(kept, step)
		}
	}
	return kept
}

// AppendShadow fills an empty set with the facts that a member of by separates from an anchor. If by is nil, that is its whole past.
func (g *Graph) AppendShadow(shadow bitset.Set, anchor int, by *Selection) bitset.Set {
	if !g.Large() {
		past := g.smallPastOf(anchor)
		if by != nil {
			past &^= g.orderedInSmall(&Iterator{anchor: anchor, not: by, apart: none})
		}
		return append(shadow, past)
	}
	for band := 0; band*bitset.BandSize < len(g.stepOf); band++ {
		var out bitset.Row
		if by == nil {
			g.PastOf(&out, anchor, band)
		} else {
			g.gather(&out, g.column(band, by), g.LinksTo(anchor))
		}
		shadow = append(shadow, out[:]...)
		g.work.Charge(bitset.BandBlocks)
	}
	return shadow
}

// AddFollowed adds to a set, which has a word for each block, the facts that some marker in an anchor's past follows.
func (g *Graph) AddFollowed(facts bitset.Set, anchor int, markers *Selection) {
	switch {
	case markers.Empty():
	case !g.Large():
		facts[0] |= g.smallPastOf(anchor) &^ g.orderedInSmall(&Iterator{anchor: anchor, not: markers, apart: none})
	default:
		for band := 0; band*bitset.BandSize < markers.Newest(); band++ {
			var followed bitset.Row
			g.gather(&followed, g.column(band, markers), g.LinksTo(anchor))
			followed.Include(new(facts.Row(band)))
			copy(facts[band*bitset.BandBlocks:], followed[:])
		}
	}
}

// Through returns the facts of a band that lie at or before a step.
func (g *Graph) Through(step int32, band int) bitset.Row {
	id := g.rowAt(g.pasts(band), step)
	return g.rows[id]
}

// Added sets r to the facts of a band that some links give, and that do not lie at or before a step.
// It returns false, and leaves r alone, if the step has the whole band.
func (g *Graph) Added(r *bitset.Row, l Links, step int32, band int) bool {
	pasts := g.pasts(band)
	known := g.rowAt(pasts, step)
	if known != fullRow {
		g.gather(r, pasts, l)
		r.Exclude(&g.rows[known])
	}
	return known != fullRow
}
