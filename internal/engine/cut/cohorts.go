package cut

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// future is the borders at or after a step, and the old facts after it.
type future struct{ borders, facts bitset.Tree }

type cohort struct {
	borders bitset.Tree
	// witness is a fact that is kept. It is in an event's past just if the cohort is.
	witness int
}

func (c *cutter) findParents() {
	c.parents = make([][]int32, len(c.Steps))
	var last bitset.Set
	var latest []int32
	for i := 1; i < len(c.Steps) && !c.work.Stopped(); i++ {
		l := c.g.LinksOf(int32(i))
		if c.parents[i] = l.Steps; l.Spelled != nil {
			if !slices.Equal(l.Spelled.Trimmed(), last) {
				last, latest = l.Spelled.Trimmed(), c.latestOldSteps(l.Spelled)
			}
			c.parents[i] = latest
		}
	}
}

// latestOldSteps returns the steps of those old facts of a past that no other follows.
func (c *cutter) latestOldSteps(past bitset.Set) (steps []int32) {
	left := slices.Clone(past)
	for f := range past.Members() {
		if f >= c.facts || !left.Has(f) {
			continue
		}
		steps = append(steps, c.g.StepOf(f))
		for band := 0; band*bitset.BandSize < f; band++ {
			var before bitset.Row
			c.g.PastOf(&before, f, band)
			left[band*bitset.BandBlocks:].Remove(before[:])
			c.work.Visit(bitset.BandBlocks)
		}
	}
	return steps
}

// futureOf returns the row of a fact, which is valid until the next call. In such a row, a fact's bit is its column.
func (c *cutter) futureOf(f int) bitset.Set {
	after := c.futures[c.g.StepOf(f)]
	c.lastRow = c.lastRow.Emptied(c.width)
	c.forest.Spell(c.lastRow, after.borders)
	c.forest.Spell(c.factsIn(c.lastRow), after.facts)
	return c.lastRow
}

func (c *cutter) factsIn(row bitset.Set) bitset.Set { return row[c.borderWords:] }

func (c *cutter) findFutures() {
	border := c.borders.Count()
	c.borderWords = bitset.BlocksFor(border)
	c.width = c.borderWords + bitset.BlocksFor(c.facts)
	c.futures, c.forest = make([]future, c.Old), bitset.NewForest(max(border, c.facts))
	// Most steps have one child, so each has room for that.
	children, first := make([][]int32, c.Old), make([]int32, c.Old)
	for i := range children {
		children[i] = first[i : i : i+1]
	}
	var borders, facts []bitset.Tree
	var members []int
	for i := c.Old - 1; i > 0 && !c.work.Stopped(); i-- {
		borders, facts, members = borders[:0], facts[:0], members[:0]
		for _, child := range children[i] {
			borders, facts = append(borders, c.futures[child].borders), append(facts, c.futures[child].facts)
			if f := c.g.FactAt(child); f != none {
				members = append(members, f)
			}
			c.noteRow()
		}
		c.futures[i].facts, children[i] = c.forest.Union(facts, members), nil
		if members = members[:0]; c.borders.Has(i) {
			border--
			members = append(members, border)
		}
		c.futures[i].borders = c.forest.Union(borders, members)
		for _, p := range c.parents[i] {
			children[p] = append(children[p], int32(i))
		}
	}
}

// noteRow accounts for a pass over one row.
func (c *cutter) noteRow() { c.work.Visit(1 + c.width/4) }

func (c *cutter) findCohorts() {
	c.cohortOf, c.numbers = make([]int32, c.facts), map[string]int32{}
	byBorders := map[bitset.Tree]int32{}
	for f := range c.facts {
		borders := c.futures[c.g.StepOf(f)].borders
		if _, ok := byBorders[borders]; !ok {
			byBorders[borders], c.cohorts = int32(len(c.cohorts)), append(c.cohorts, cohort{borders, f})
		}
		c.cohortOf[f] = byBorders[borders]
	}
}

// numberOf numbers texts from 0, so that equal ones have the same number.
func (c *cutter) numberOf(text []byte) int32 {
	n, ok := c.numbers[string(text)]
	if !ok {
		n = int32(len(c.numbers))
		c.numbers[string(text)] = n
	}
	return n
}

// cover is a cohort, wholeCut or lostPast. Whoever sees all of a step's covers for a share has that share's part of its past.
type cover struct {
	cohort int32
	shares shareSet
}

func (c *cutter) findCovers() {
	c.covers = make([][]cover, c.Old)
	for i := 1; i < c.Old; i++ {
		others := c.past.allShares()
		if f := c.g.FactAt(int32(i)); f != none {
			own := c.owners.of(f)
			c.covers[i], others = c.withCover(nil, cover{c.cohortOf[f], own}), others&^own
		}
		for _, p := range c.parents[i] {
			for _, z := range c.covers[p] {
				c.covers[i] = c.withCover(c.covers[i], cover{z.cohort, z.shares & others})
			}
		}
		for _, b := range c.past.UncertaintyOf(int32(i)) {
			c.covers[i] = c.withCover(c.covers[i], cover{c.cohortOfCover(b.cover), b.shares & others})
		}
	}
}

func (c *cutter) cohortOfCover(f int32) int32 {
	if f <= wholeCut {
		return f
	}
	return c.cohortOf[f]
}

// implies reports whether whoever sees one cohort sees another.
func (c *cutter) implies(a, b int32) bool {
	if min(a, b) <= wholeCut {
		return a <= b
	}
	return a == b || c.forest.Within(c.cohorts[a].borders, c.cohorts[b].borders)
}

// withCover adds one to a list. For each share, it leaves out the cohorts that another implies.
func (c *cutter) withCover(covers []cover, added cover) []cover {
	for _, z := range covers {
		if z.shares&added.shares != 0 && c.implies(z.cohort, added.cohort) {
			added.shares &^= z.shares
		}
	}
	if added.shares == 0 {
		return covers
	}
	var atLeast [maxBlurs]shareSet // those that have one cover left, two, and so on
	for i := range covers {
		z := &covers[i]
		if z.shares&added.shares != 0 && c.implies(added.cohort, z.cohort) {
			z.shares &^= added.shares
		}
		for k, carry := 0, z.shares; k < maxBlurs; k++ {
			atLeast[k], carry = atLeast[k]|carry, atLeast[k]&carry
		}
	}
	full := added.shares & atLeast[maxBlurs-1]
	if i := slices.IndexFunc(covers, func(z cover) bool { return z.cohort == added.cohort }); i >= 0 {
		covers[i].shares |= added.shares &^ full
	} else {
		covers = append(covers, cover{added.cohort, added.shares &^ full})
	}
	return c.withCover(slices.DeleteFunc(covers, func(z cover) bool { return z.shares == 0 }), cover{wholeCut, full})
}
