package monitor

import "slices"

// links gives the strict past of a step, or of the current event: either by the steps that it
// directly follows, or spelled out as a set.
type links struct {
	steps   []int32
	spelled set
}

func (h *history) linksOf(step int32) links {
	s := &h.steps[step]
	if s.tag&edgeBits == spelledSet {
		return links{spelled: h.words[s.links.start:s.links.end]}
	}
	return links{steps: h.parents[s.links.start:s.links.end]}
}

// rowAt returns a column's row for a step, and works it out first if need be.
func (h *history) rowAt(c *column, step int32) rowID {
	if step < c.first {
		return emptyRow
	}
	if id := c.rows[step-c.first]; id != unknownRow {
		return id
	}
	return h.fill(c, step)
}

func (h *history) fill(c *column, step int32) rowID {
	id, f := emptyRow, int(h.steps[step].fact)
	switch l := h.linksOf(step); {
	case c.by != nil && c.by.facts.has(f):
		id = h.rows.flipped(h.rowAt(c.pasts, step), c.band, f)
	case l.spelled != nil:
		var r row
		h.gather(&r, c, l)
		id = h.rows.add(r)
	default:
		for _, p := range l.steps {
			id = h.rows.union(id, h.rowAt(c, p))
			if id == fullRow {
				break
			}
		}
	}
	if c.by == nil {
		id = h.rows.flipped(id, c.band, f)
	}
	c.rows[step-c.first] = id
	h.filled++
	return id
}

// gather sets r to what a column holds for the past that l gives.
func (h *history) gather(r *row, c *column, l links) {
	*r = l.spelled.row(c.band)
	if c.by != nil && l.spelled != nil {
		all := *r
		*r = row{}
		for x := range l.spelled.common(c.by.facts, c.band*bandBlocks) {
			id := h.rowAt(c, h.facts[x].step)
			r.include(&h.rows[id])
			if *r == all {
				break
			}
		}
	}
	for _, p := range l.steps {
		id := h.rowAt(c, p)
		r.include(&h.rows[id])
	}
}

// reaches reports whether a fact lies at or before a step.
func (h *history) reaches(step int32, f int) bool {
	id := h.rowAt(h.column(f/bandSize, nil), step)
	return set(h.rows[id][:]).has(f % bandSize)
}

// linksTo returns the links of an anchor: a fact, or len(facts) for the current event.
func (m *Monitor) linksTo(anchor int) links {
	if anchor == len(m.history.facts) {
		return m.current.links
	}
	return m.history.linksOf(m.history.facts[anchor].step)
}

// pastOf sets r to the facts of a band that happened before an anchor.
func (m *Monitor) pastOf(r *row, anchor, band int) {
	h := &m.history
	if anchor == len(h.facts) {
		h.gather(r, h.column(band, nil), m.current.links)
		return
	}
	id := h.rowAt(h.column(band, nil), h.facts[anchor].step)
	*r = h.rows[id]
	r.flip(band, anchor)
}

// happenedBefore reports whether one fact is in the past of another.
func (m *Monitor) happenedBefore(f, later int) bool {
	switch {
	case f >= later:
		return false
	case !m.history.large():
		return m.smallPastOf(later)>>f&1 != 0
	}
	var past row
	m.pastOf(&past, later, f/bandSize)
	return set(past[:]).has(f % bandSize)
}

// smallPastOf returns the facts of the first block that happened before an anchor.
func (m *Monitor) smallPastOf(anchor int) uint64 {
	h := &m.history
	if anchor < len(h.facts) {
		return h.steps[h.facts[anchor].step].word &^ bitIn(0, anchor)
	}
	word := m.current.links.spelled.word(0)
	for _, p := range m.current.links.steps {
		word |= h.steps[p].word
	}
	return word
}

// gatherPast works out the current event's links from own, the step of its source's previous event,
// and from its edges. It returns false if the past has a blind step.
func (m *Monitor) gatherPast(own int32) bool {
	c, h := &m.current, &m.history
	if h.large() {
		h.findStrands()
	}
	known := h.steps[own].tag != blindStep
	c.steps, c.links.steps, c.links.spelled = c.steps[:0], c.links.steps[:0], nil
	for _, edge := range c.edges {
		i := h.stepAt(edge)
		known = known && (!h.blind || h.steps[i].tag != blindStep)
		if i != 0 && i != own {
			c.steps = append(c.steps, i)
		}
	}
	if len(c.steps) > 1 {
		// Later steps tend to imply earlier ones.
		slices.Sort(c.steps)
		slices.Reverse(c.steps)
	}
	if known && len(c.steps) > 0 && !h.affords(len(c.steps)) {
		m.dropImplied(own)
		if len(c.steps) > len(c.past)+spellAfter {
			c.links.spelled = c.past
			return true
		}
	}
	c.links.steps = append(append(c.links.steps, c.steps...), own)
	if h.large() {
		c.links.steps = h.latestOfStrands(c.links.steps)
	}
	return known
}

// spellAfter is by how many a step's edges must outnumber the words of its set for the set to be stored.
const spellAfter = 8

// affords reports whether to store n more edges as they are. Finding the implied ones takes a whole
// past, which is worth it while pasts are small, and again when edges or steps become many.
func (h *history) affords(n int) bool {
	const smallPast, fewEdges = 4 * blockSize, 4
	return len(h.facts) > smallPast && (n == 1 || len(h.steps) <= promisedEvents && n <= fewEdges)
}

// dropImplied removes from the current event's steps those that add no fact to own and to
// the ones before them, and leaves the whole past in c.past.
func (m *Monitor) dropImplied(own int32) {
	c, h := &m.current, &m.history
	if !h.large() {
		word, kept := h.steps[own].word, c.steps[:0]
		for _, step := range c.steps {
			if w := h.steps[step].word; w&^word != 0 {
				word, kept = word|w, append(kept, step)
			}
		}
		c.steps, c.past = kept, append(c.past[:0], word)
		return
	}
	c.past = c.past.emptied(blocksFor(len(h.facts)))
	c.needed = c.needed.emptied(blocksFor(len(c.steps)))
	for band := 0; band*bandSize < len(h.facts); band++ {
		pasts := h.column(band, nil)
		id := h.rowAt(pasts, own)
		past := h.rows[id]
		for i, step := range c.steps {
			if step < pasts.first || past.full() {
				break
			}
			id = h.rowAt(pasts, step)
			if !past.covers(&h.rows[id]) {
				past.include(&h.rows[id])
				c.needed.add(i)
			}
		}
		copy(c.past[band*bandBlocks:], past[:])
	}
	kept := c.steps[:0]
	for i, step := range c.steps {
		if c.needed.has(i) {
			kept = append(kept, step)
		}
	}
	c.steps = kept
}
