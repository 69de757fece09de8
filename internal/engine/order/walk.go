package order

import (
	"math"
	"math/bits"
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// A walk finds an iterator's next fact by following links. Unlike a table, it leaves nothing behind,
// so one question about an old fact does not cost a row for every step since.
//
// It goes back from the anchor, newest step first, through steps that are still open. A step is shut if
// every member at or before it is ruled out, and so is all that precedes it. To learn whether an old step
// precedes a shut one, the walk goes forward from it and back from those by turns. In a tangled graph
// the two meet, or pass each other, after about the square root of the steps between them.
type walk struct {
	nodes []node
	// Once walks have visited more steps than are allowed, tables are cheaper for this graph.
	visited, allowed int

	open bitset.Set
	// back has the shut steps that have been reached, and forth those that follow the step in question.
	back, forth front
	// landmarks has some of the shut ones, as the newest step's node would hold them.
	landmarks uint64
}

// node has a step's links in both directions. A free place holds the step itself.
type node struct {
	parents  [3]uint16 // the last is tooMany if they do not fit
	children [5]uint16 // the oldest ones
	// A landmark is the first step of a block of 64. Bit i says that the one of i blocks ago lies at or before this step.
	// Where nearly everything is linked, the two fronts are slow to meet, but a landmark is always near.
	landmarks uint64
}

const tooMany = math.MaxUint16

// front is the steps that a search has reached, in blocks of 64.
type front struct {
	blocks []frontBlock
	// at is the first block, in the search's direction, that may have a step to follow.
	at int
}

type frontBlock struct{ reached, followed uint64 }

func (f *front) clear(blocks, at int) {
	f.blocks, f.at = slices.Grow(f.blocks[:0], blocks)[:blocks], at
	clear(f.blocks)
}

// reach adds a step, and returns 1 if other has reached it too.
func (f *front) reach(step uint16, other *front) uint64 {
	f.blocks[step>>6].reached |= 1 << (step & 63)
	return other.blocks[step>>6].reached >> (step & 63) & 1
}

// newest returns the newest step whose links have not been followed, or none.
func (f *front) newest() int {
	for ; f.at >= 0; f.at-- {
		if b := &f.blocks[f.at]; b.reached != b.followed {
			return bitset.NewestIn(f.at, b.reached&^b.followed)
		}
	}
	return none
}

// oldest returns the oldest such step, or tooMany.
func (f *front) oldest() int {
	for ; f.at < len(f.blocks); f.at++ {
		if b := &f.blocks[f.at]; b.reached != b.followed {
			return f.at<<6 + bits.TrailingZeros64(b.reached&^b.followed)
		}
	}
	return tooMany
}

func (f *front) follow(step int) { f.blocks[step>>6].followed |= 1 << (step & 63) }

const (
	// maxWalks is how many walks an iterator takes. One that goes on tends to want whole blocks.
	maxWalks = 4
	// visitsPerRow is how many steps a walk visits in the time that a table takes for a row.
	visitsPerRow = 8
	// firstVisits keeps one long walk in a short graph from being the last.
	firstVisits = 4096
)

func (w *walk) reset() { w.nodes, w.visited, w.allowed = w.nodes[:0], 0, firstVisits }

// startWalk starts a walk in which the past that l gives is shut. It returns false if there can be no walk.
func (g *Graph) startWalk(l Links) bool {
	w := &g.walk
	if w.visited > w.allowed || l.Spelled != nil || len(g.words) > 0 || len(g.steps) >= tooMany {
		return false
	}
	for i := uint16(len(w.nodes)); int(i) < len(g.steps); i++ {
		n, parents := node{parents: [3]uint16{i, i, i}, children: [5]uint16{i, i, i, i, i}}, g.LinksOf(int32(i)).Steps
		if i%bitset.BlockSize == 0 {
			n.landmarks = 1
		}
		for k, p := range parents {
			n.landmarks |= w.nodes[p].landmarks << (i>>6 - uint16(p)>>6)
			if k < len(n.parents) {
				n.parents[k] = uint16(p)
			} else {
				n.parents[len(n.parents)-1] = tooMany
			}
			for slot, child := range &w.nodes[p].children {
				if child == uint16(p) {
					w.nodes[p].children[slot] = i
					break
				}
			}
		}
		w.nodes, w.allowed = append(w.nodes, n), w.allowed+visitsPerRow*(1+int(g.steps[i].facts)/bitset.BandSize)
	}
	w.back.clear(bitset.BlocksFor(len(g.steps)), none)
	w.landmarks, w.visited = 0, w.visited+visitsPerRow
	for _, p := range l.Steps {
		w.shut(int(p))
	}
	return true
}

// walkNext moves c past candidate, its newest fact that meets all conditions but those on order, and maybe further.
// It returns the fact that it has stopped at if that meets them all, or else none. It reports false if a table must say.
func (g *Graph) walkNext(c *Iterator, candidate int) (f int, ok bool) {
	c.walks--
	switch {
	case c.anchor != none && c.filter == nil:
		if f, ok = g.walkTo(c, candidate+1); ok {
			c.limit = max(f, 0)
		}
		if f < c.floor {
			f = none
		}
		return f, ok
	case c.not != nil:
		return none, false
	}
	f = candidate
	for _, want := range [...]struct {
		anchor int
		before bool
	}{{c.anchor, true}, {c.apart, false}} {
		if want.anchor == none {
			continue
		}
		if !g.startWalk(g.LinksTo(want.anchor)) {
			return none, false
		}
		if g.isShut(int(g.stepOf[candidate])) != want.before {
			f = none
		}
	}
	c.limit = candidate
	if f == none && c.filter == nil {
		c.walks = 0 // its neighbours are likely to fail too
	}
	return f, true
}

// walkTo returns the newest fact below limit that meets c's conditions on order and is not skipped,
// or none. It reports false if a table must say.
func (g *Graph) walkTo(c *Iterator, limit int) (f int, ok bool) {
	w, l := &g.walk, g.LinksTo(c.anchor)
	var shut Links
	if c.apart != none {
		shut = g.LinksTo(c.apart)
	}
	if l.Spelled != nil || !g.startWalk(shut) {
		return none, false
	}
	top := 0
	w.open = w.open.Emptied(len(w.back.blocks))
	for _, p := range l.Steps {
		w.open.Add(int(p))
		top = max(top, int(p))
	}
	extents := c.among.trail(c.not).unblocked
	for block := top >> 6; block >= 0; block-- {
		for w.open[block] != 0 {
			step := bitset.NewestIn(block, w.open[block])
			w.open[block] &^= 1 << (step & 63)
			w.visited++
			if int(extents[step].oldest) >= limit || g.isShut(step) {
				w.shut(step)
				continue
			}
			if w.visited > w.allowed {
				return none, false
			}
			f := int(g.steps[step].fact)
			if f < limit && c.among.facts.Has(f) && !c.skip.Has(f) {
				return f, true
			}
			blocks := c.not != nil && c.not.facts.Has(f)
			for _, p := range g.LinksOf(int32(step)).Steps {
				if blocks {
					w.shut(int(p))
				} else {
					w.open.Add(int(p))
				}
			}
		}
	}
	return none, true
}

func (w *walk) shut(step int) {
	w.back.blocks[step>>6].reached |= 1 << (step & 63)
	w.back.at = max(w.back.at, step>>6)
	w.landmarks |= w.nodes[step].landmarks << w.blocksSince(step)
}

func (w *walk) blocksSince(step int) uint { return uint(len(w.back.blocks) - 1 - step>>6) }

// isShut reports whether a step lies at or before one that is shut.
func (g *Graph) isShut(step int) bool {
	w := &g.walk
	back, forth := &w.back, &w.forth
	if back.blocks[step>>6].reached>>(step&63)&1 != 0 {
		return true
	}
	if back.newest() < step {
		return false
	}
	forth.clear(len(back.blocks), step>>6)
	// Past known, a step may follow one in forth that has no room to say so.
	met, known := forth.reach(uint16(step), back), tooMany
	for ; met == 0; w.visited += 2 {
		early, late := forth.oldest(), back.newest()
		if late <= min(early, known) {
			return false
		}
		if early < late {
			if early%bitset.BlockSize == 0 {
				met |= w.landmarks >> w.blocksSince(early) & 1
			}
			forth.follow(early)
			c := &w.nodes[early].children
			met |= forth.reach(c[0], back) | forth.reach(c[1], back) | forth.reach(c[2], back) | forth.reach(c[3], back) | forth.reach(c[4], back)
			if int(c[4]) != early {
				known = min(known, int(c[4]))
			}
		}
		back.follow(late)
		if p := &w.nodes[late].parents; p[2] != tooMany {
			met |= back.reach(p[0], forth) | back.reach(p[1], forth) | back.reach(p[2], forth)
			continue
		}
		for _, p := range g.LinksOf(int32(late)).Steps {
			met |= back.reach(uint16(p), forth)
			w.visited++
		}
	}
	return true
}
