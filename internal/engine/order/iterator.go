package order

import "rove.example/rove/internal/engine/bitset"

// Iterator goes through the facts that meet some conditions, newest first. It works out one block at
// a time and the cheapest conditions first, so it costs little if it stops early or finds nothing.
type Iterator struct {
	g     *Graph
	among *Selection
	// The facts must have happened before anchor, unless it is none, with no member of not in between.
	anchor int
	not    *Selection
	// They must not have happened before apart, unless it is none.
	apart  int
	skip   bitset.Set
	filter Filter
	// gap is two facts. Those between them are left out.
	gap struct{ below, above int }

	// The facts left are those of word in block, and those from floor up to limit.
	word                uint64
	block, floor, limit int
	// sure, unless it is none, is the newest of them, and is known to meet the conditions on order.
	sure int
	// ordered has the facts of band that meet the conditions on order. bands counts those entered.
	ordered     bitset.Row
	band, bands int
	// walks is how many more facts may be found by walking.
	walks int
}

// Filter rules out facts by other means than their order.
type Filter interface {
	// Passing returns the facts of a block that may pass, and the next lower block that may have any. The blocks come in descending order.
	Passing(block int) (word uint64, next int)
}

// Open starts c on the members of among below limit that happened before anchor, which may be none,
// with no member of not in between. not may be nil.
func (c *Iterator) Open(g *Graph, among *Selection, limit, anchor int, not *Selection) {
	c.g, c.among, c.anchor, c.not, c.apart, c.skip, c.filter = g, among, anchor, not, none, nil, nil
	c.word, c.floor, c.limit, c.sure = 0, 0, min(limit, int(among.newest)+1), none
	c.band, c.bands, c.gap.above, c.walks = none, 0, 0, 0
	g.work.Charge(len(among.facts)) // the most that its scan can take
	if !g.Large() {
		return
	}
	c.walks = maxWalks
	if anchor == none || c.limit == 0 {
		return
	}
	l := g.LinksTo(anchor)
	e := g.extentIn(l, among, not)
	c.floor, c.limit = int(e.oldest), min(c.limit, int(e.newest)+1)
	if not == nil || e != noFacts && g.extentIn(l, not, nil).newest <= e.newest {
		c.sure = int(e.newest)
	}
}

// OpenBeside starts c on the members of among that the event being judged does not follow.
func (c *Iterator) OpenBeside(g *Graph, among *Selection) {
	c.Open(g, among, g.Facts(), none, nil)
	if c.apart = g.Facts(); g.FollowsAll() {
		c.limit = 0
	}
}

// Among returns the selection that c was opened on.
func (c *Iterator) Among() *Selection { return c.among }

// NotBefore leaves out the facts that happened before an anchor. It is due before the first Next, like From, Below and NoWalks.
func (c *Iterator) NotBefore(anchor int) { c.apart = anchor }

// From leaves out those below floor.
func (c *Iterator) From(floor int) { c.floor = max(c.floor, floor) }

// Floor returns a fact below which c gives none.
func (c *Iterator) Floor() int { return c.floor }

// Below leaves out those from limit on.
func (c *Iterator) Below(limit int) { c.limit = min(c.limit, limit) }

// NoWalks is for a caller that will go through whole blocks.
func (c *Iterator) NoWalks() { c.walks = 0 }

// Skip leaves out the members of a set in place of any earlier one, from the next block on.
func (c *Iterator) Skip(facts bitset.Set) { c.skip = facts }

// SetFilter leaves out what a filter rules out, from the next block on.
func (c *Iterator) SetFilter(f Filter) { c.filter = f }

// Filtered reports whether c has had one since it was opened.
func (c *Iterator) Filtered() bool { return c.filter != nil }

// TakeBlock takes from c what it has worked out of the last fact's block, except some facts, and returns that word.
func (c *Iterator) TakeBlock(except uint64) (word uint64) {
	word, c.word = c.word&^except, c.word&except
	return word
}

// Reconsider makes c test again what is left of the present block, after it has got another condition.
func (c *Iterator) Reconsider() {
	if c.word != 0 {
		c.limit, c.word = bitset.NewestIn(c.block, c.word)+1, 0
	}
}

// LeaveOut makes c skip the facts that lie strictly between two.
func (c *Iterator) LeaveOut(below, above int) {
	c.gap.below, c.gap.above = below, above
	c.Reconsider()
}

// Next returns the iterator's next fact, or none.
func (c *Iterator) Next() int {
	g := c.g
	for c.word == 0 {
		if c.limit <= c.gap.above {
			c.limit = min(c.limit, c.gap.below+1)
		}
		if c.limit <= c.floor {
			if c.bands >= longScan {
				g.learn(c)
			}
			return none
		}
		top := c.limit - 1
		c.block = top >> 6
		word := c.among.facts[c.block] &^ c.skip.Word(c.block) & (^uint64(0) >> (63 - top&63))
		if c.gap.above > 0 {
			word &= bitset.BitsBelow(c.block, c.gap.below+1) | ^bitset.BitsBelow(c.block, c.gap.above)
		}
		c.limit = int(c.among.below[c.block]) + 1
		if c.filter != nil {
			passing, next := c.filter.Passing(c.block)
			word, c.limit = word&passing, min(c.limit, (next+1)<<6)
		}
		if word&bitset.BitIn(c.block, c.sure) != 0 && c.apart == none {
			c.limit = c.sure
			return c.sure
		}
		if word == 0 {
			continue
		}
		if c.walks > 0 && c.gap.above == 0 {
			before := g.walk.visited
			f, ok := g.walkNext(c, bitset.NewestIn(c.block, word))
			g.work.Visit(g.walk.visited - before)
			if ok && f != none {
				return f
			} else if ok {
				continue
			}
		}
		band := c.block / bitset.BandBlocks
		if band != c.band {
			g.enter(c, band)
		}
		c.word = word & c.ordered[c.block%bitset.BandBlocks]
		for c.limit > band*bitset.BandSize && c.ordered[(c.limit-1)>>6%bitset.BandBlocks] == 0 {
			c.limit = (c.limit - 1) &^ (bitset.BlockSize - 1)
		}
	}
	f := bitset.NewestIn(c.block, c.word)
	c.word &^= 1 << (f & 63)
	return f
}

// enter works out which facts of a band meet the iterator's conditions on order.
func (g *Graph) enter(c *Iterator, band int) {
	if !g.Large() {
		c.band, c.ordered[0] = 0, g.orderedInSmall(c)
		return
	}
	c.bands++
	if c.bands == longScan {
		// Old facts tend to be ruled out all together.
		if c.not != nil {
			c.floor = max(c.floor, g.coveredBands(g.LinksTo(c.anchor), c.among, c.not)*bitset.BandSize)
		}
		if c.apart != none {
			c.floor = max(c.floor, g.coveredBands(g.LinksTo(c.apart), c.among, nil)*bitset.BandSize)
		}
	}
	c.band = band
	if c.floor >= (band+1)*bitset.BandSize {
		c.ordered = bitset.Row{}
		return
	}
	if c.anchor == none {
		c.ordered = c.among.facts.Row(band)
	} else {
		g.PastOf(&c.ordered, c.anchor, band)
	}
	var out bitset.Row
	if c.not != nil && c.not.newest != none && c.ordered != out {
		g.gather(&out, g.column(band, c.not), g.LinksTo(c.anchor))
		c.ordered.Exclude(&out)
	}
	if c.apart != none {
		g.PastOf(&out, c.apart, band)
		c.ordered.Exclude(&out)
	}
}

// orderedInSmall is enter for a graph whose facts are one block, which needs no columns.
func (g *Graph) orderedInSmall(c *Iterator) uint64 {
	word := ^uint64(0)
	if c.anchor != none {
		word = g.smallPastOf(c.anchor)
	}
	if c.not != nil {
		for blockers := word & c.not.facts[0]; blockers != 0; blockers &= word {
			x := bitset.NewestIn(0, blockers)
			word, blockers = word&^g.smallPastOf(x), blockers&^(1<<x)
		}
	}
	if c.apart != none {
		word &^= g.smallPastOf(c.apart)
	}
	return word
}

// learn lets later iterators stop sooner than c, which has come to its end.
func (g *Graph) learn(c *Iterator) {
	c.bands = 0
	if c.not != nil {
		g.noteCovered(g.LinksTo(c.anchor), c.among, c.not)
	}
	if c.apart != none {
		g.noteCovered(g.LinksTo(c.apart), c.among, nil)
	}
}

// longScan is the band at which an iterator looks for a way to stop early.
const longScan = 2
