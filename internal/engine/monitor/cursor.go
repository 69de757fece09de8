package monitor

// cursor goes through the facts that meet some conditions, newest first. It works out one block at
// a time and the cheapest conditions first, so it costs little if it stops early or finds nothing.
type cursor struct {
	among *selection
	// The facts must have happened before anchor, unless it is none, with no member of not in between.
	anchor int
	not    *selection
	// They must not have happened before apart, unless it is none.
	apart int
	skip  set
	joins []join
	// gap is two facts. Those between them are left out.
	gap struct{ below, above int }

	// The facts left are those of word in block, and those from floor up to limit.
	word                uint64
	block, floor, limit int
	// sure, unless it is none, is the newest of them, and is known to meet the conditions on order.
	sure int
	// ordered has the facts of band that meet the conditions on order. bands counts those entered.
	ordered     row
	band, bands int
	// walks is how many more facts may be found by walking.
	walks int
}

// open starts c on the members of among below limit that happened before anchor, which may be none,
// with no member of not in between. not may be nil.
func (m *Monitor) open(c *cursor, among *selection, limit, anchor int, not *selection) {
	c.among, c.anchor, c.not, c.apart, c.skip, c.joins = among, anchor, not, none, nil, c.joins[:0]
	c.word, c.floor, c.limit, c.sure = 0, 0, min(limit, int(among.newest)+1), none
	c.band, c.bands, c.gap.above, c.walks = none, 0, 0, 0
	m.search.evaluator.Work += int64(len(among.facts)) // the most that its scan can take
	if !m.history.large() {
		return
	}
	c.walks = maxWalks
	if anchor == none || c.limit == 0 {
		return
	}
	h, l := &m.history, m.linksTo(anchor)
	e := h.extentIn(l, among, not)
	c.floor, c.limit = int(e.oldest), min(c.limit, int(e.newest)+1)
	if not == nil || e != noFacts && h.extentIn(l, not, nil).newest <= e.newest {
		c.sure = int(e.newest)
	}
}

// reconsider makes c test again what is left of the present block, after it has got another condition.
func (c *cursor) reconsider() {
	if c.word != 0 {
		c.limit, c.word = newestIn(c.block, c.word)+1, 0
	}
}

// leaveOut makes c skip the facts that lie strictly between two.
func (c *cursor) leaveOut(below, above int) {
	c.gap.below, c.gap.above = below, above
	c.reconsider()
}

// next returns the cursor's next fact, or none.
func (m *Monitor) next(c *cursor) int {
	for c.word == 0 {
		if c.limit <= c.gap.above {
			c.limit = min(c.limit, c.gap.below+1)
		}
		if c.limit <= c.floor {
			if c.bands >= longScan {
				m.learn(c)
			}
			return none
		}
		top := c.limit - 1
		c.block = top >> 6
		word := c.among.facts[c.block] &^ c.skip.word(c.block) & (^uint64(0) >> (63 - top&63))
		if c.gap.above > 0 {
			word &= bitsBelow(c.block, c.gap.below+1) | ^bitsBelow(c.block, c.gap.above)
		}
		c.limit = int(c.among.below[c.block]) + 1
		for i := range c.joins {
			passing, next := c.joins[i].passing(c.block)
			word, c.limit = word&passing, min(c.limit, (next+1)<<6)
		}
		if word&bitIn(c.block, c.sure) != 0 && c.apart == none {
			c.limit = c.sure
			return c.sure
		}
		if word == 0 {
			continue
		}
		if c.walks > 0 && c.gap.above == 0 {
			before := m.history.walk.visited
			f, ok := m.walkNext(c, newestIn(c.block, word))
			m.search.visits += int64(m.history.walk.visited - before)
			if ok && f != none {
				return f
			} else if ok {
				continue
			}
		}
		band := c.block / bandBlocks
		if band != c.band {
			m.enter(c, band)
		}
		c.word = word & c.ordered[c.block%bandBlocks]
		for c.limit > band*bandSize && c.ordered[(c.limit-1)>>6%bandBlocks] == 0 {
			c.limit = (c.limit - 1) &^ (blockSize - 1)
		}
	}
	f := newestIn(c.block, c.word)
	c.word &^= 1 << (f & 63)
	return f
}

// enter works out which facts of a band meet the cursor's conditions on order.
func (m *Monitor) enter(c *cursor, band int) {
	h := &m.history
	if !h.large() {
		c.band, c.ordered[0] = 0, m.orderedInSmall(c)
		return
	}
	c.bands++
	if c.bands == longScan {
		// Old facts tend to be ruled out all together.
		if c.not != nil {
			c.floor = max(c.floor, h.coveredBands(m.linksTo(c.anchor), c.among, c.not)*bandSize)
		}
		if c.apart != none {
			c.floor = max(c.floor, h.coveredBands(m.linksTo(c.apart), c.among, nil)*bandSize)
		}
	}
	c.band = band
	if c.floor >= (band+1)*bandSize {
		c.ordered = row{}
		return
	}
	if c.anchor == none {
		c.ordered = c.among.facts.row(band)
	} else {
		m.pastOf(&c.ordered, c.anchor, band)
	}
	var out row
	if c.not != nil && c.not.newest != none && c.ordered != out {
		h.gather(&out, h.column(band, c.not), m.linksTo(c.anchor))
		c.ordered.exclude(&out)
	}
	if c.apart != none {
		m.pastOf(&out, c.apart, band)
		c.ordered.exclude(&out)
	}
}

// orderedInSmall is enter for a history whose facts are one block, which needs no columns.
func (m *Monitor) orderedInSmall(c *cursor) uint64 {
	word := ^uint64(0)
	if c.anchor != none {
		word = m.smallPastOf(c.anchor)
	}
	if c.not != nil {
		for blockers := word & c.not.facts[0]; blockers != 0; blockers &= word {
			x := newestIn(0, blockers)
			word, blockers = word&^m.smallPastOf(x), blockers&^(1<<x)
		}
	}
	if c.apart != none {
		word &^= m.smallPastOf(c.apart)
	}
	return word
}

// learn lets later cursors stop sooner than c, which has come to its end.
func (m *Monitor) learn(c *cursor) {
	c.bands = 0
	if c.not != nil {
		m.history.noteCovered(m.linksTo(c.anchor), c.among, c.not)
	}
	if c.apart != none {
		m.history.noteCovered(m.linksTo(c.apart), c.among, nil)
	}
}

// longScan is the band at which a cursor looks for a way to stop early.
const longScan = 2

// inPast reports whether the current event's past has a member of among with no member of not
// after it. not may be nil.
func (m *Monitor) inPast(among, not *selection) bool {
	c, current := &m.search.spare, len(m.history.facts)
	m.open(c, among, current, current, not)
	return m.next(c) != none
}
