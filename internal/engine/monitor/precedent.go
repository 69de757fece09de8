package monitor

import (
	"math"
	"math/bits"
	"slices"
)

// A match that does not depend on its trigger's attributes is also a match for every earlier trigger
// whose past has all its events. So a search need not repeat what one for an earlier trigger has ruled out.
// Without this, each of n triggers could try n candidates that the marks let through.

// precedent is the result of a search, with one plan, of a step's strict past.
type precedent struct {
	step int32
	// found is the newest fact that level 0 can take in a match, or none.
	found  int32
	unsure bool // see search.unsure
}

// precedents belongs to the term of a plan's level 0.
type precedents struct {
	list []precedent
	// latest has for each step the place in list, counting from 1, of the last that lies at or before it, or 0.
	latest []int32
}

func (p *precedents) reset() { p.list, p.latest = p.list[:0], p.latest[:0] }

// cover extends latest to every step.
func (p *precedents) cover(h *history) {
	for i := len(p.latest); i < len(h.steps); i++ {
		var latest int32
		for _, parent := range h.someSteps(h.linksOf(int32(i))) {
			latest = max(latest, p.latest[parent])
		}
		p.latest = append(p.latest, latest)
	}
}

// ruling is a precedent whose step has not been recorded yet.
type ruling struct {
	of *precedents
	precedent
}

// precedentAfter is how many of level 0's candidates fail before a search looks for a precedent, and sets one.
const precedentAfter = 4

// followsPrecedents reports whether the present search may use and set precedents. One with a limit
// may not, since its result would depend on whether the state had just been loaded.
func (m *Monitor) followsPrecedents() bool {
	s := &m.search
	return s.fixed == 0 && !m.current.wary && !s.beside && !s.plan.ReadsTrigger && s.limit == math.MaxInt64 && m.history.large()
}

// ruledOut returns two facts between which level 0 can take none.
func (m *Monitor) ruledOut() (below, above int) {
	const maxTried = 4
	h, s := &m.history, &m.search
	p := &s.notesAt(0).precedents
	p.cover(h)
	// The source's own step tends to come last.
	steps, tried := h.someSteps(m.current.links), make([]int32, 1, 1+maxTried)
	for _, step := range steps[max(len(steps)-maxTried, 0):] {
		i := p.latest[step]
		if slices.Contains(tried, i) {
			continue
		}
		earlier := p.list[i-1]
		if first := m.firstFactSince(earlier.step); first-int(earlier.found) > above-below {
			below, above, s.unsure = int(earlier.found), first, s.unsure || earlier.unsure
		}
		tried = append(tried, i)
	}
	return below, above
}

// firstFactSince returns the oldest fact of the current event's past that the strict past of a step lacks.
func (m *Monitor) firstFactSince(step int32) int {
	h := &m.history
	for band := 0; band*bandSize < len(h.facts); band++ {
		var fresh row
		m.pastOf(&fresh, len(h.facts), band)
		id := h.rowAt(h.column(band, nil), step)
		old := h.rows[id]
		old.flip(band, int(h.steps[step].fact))
		fresh.exclude(&old)
		for i, word := range fresh {
			if word != 0 {
				return band*bandSize + i*blockSize + bits.TrailingZeros64(word)
			}
		}
	}
	return len(h.facts)
}

// noteRuling keeps the result of the search that has just ended, if it was long.
func (m *Monitor) noteRuling(matched bool) {
	s := &m.search
	if s.levels[0].tried < precedentAfter || !m.followsPrecedents() {
		return
	}
	r := ruling{&s.notesAt(0).precedents, precedent{found: none, unsure: s.unsure}}
	if matched {
		r.found = int32(s.picks[0].fact)
	}
	s.rulings = append(s.rulings, r)
}

// setPrecedents files the rulings on the current event, which has just been recorded.
func (m *Monitor) setPrecedents() {
	h, s := &m.history, &m.search
	for _, r := range s.rulings {
		r.step = h.sources[h.previous].last
		r.of.cover(h)
		r.of.list = append(r.of.list, r.precedent)
		r.of.latest[r.step] = int32(len(r.of.list))
	}
	s.rulings = s.rulings[:0]
}
