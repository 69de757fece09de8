package search

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/order"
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
func (p *precedents) cover(g *order.Graph) {
	for i := len(p.latest); i < g.Steps(); i++ {
		var latest int32
		for _, parent := range g.SomeSteps(g.LinksOf(int32(i))) {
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
func (s *Search) followsPrecedents() bool {
	return s.fixed == 0 && !s.wary && !s.beside && !s.plan.ReadsTrigger && !s.Limited() && s.g.Large()
}

// ruledOut returns two facts between which level 0 can take none.
func (s *Search) ruledOut() (below, above int) {
	const maxTried = 4
	p := &s.notesAt(0).precedents
	p.cover(s.g)
	// The source's own step tends to come last.
	steps, tried := s.g.SomeSteps(s.g.LinksTo(s.g.Facts())), make([]int32, 1, 1+maxTried)
	for _, step := range steps[max(len(steps)-maxTried, 0):] {
		i := p.latest[step]
		if slices.Contains(tried, i) {
			continue
		}
		earlier := p.list[i-1]
		if first := s.firstFactSince(earlier.step); first-int(earlier.found) > above-below {
			below, above, s.unsure = int(earlier.found), first, s.unsure || earlier.unsure
		}
		tried = append(tried, i)
	}
	return below, above
}

// firstFactSince returns the oldest fact of the judged event's past that the strict past of a step lacks.
func (s *Search) firstFactSince(step int32) int {
	for band := 0; band*bitset.BandSize < s.g.Facts(); band++ {
		var fresh bitset.Row
		s.g.PastOf(&fresh, s.g.Facts(), band)
		old := s.g.Through(step, band)
		old.Flip(band, s.g.FactAt(step))
		fresh.Exclude(&old)
		for i, word := range fresh {
			if word != 0 {
				return band*bitset.BandSize + i*bitset.BlockSize + bits.TrailingZeros64(word)
			}
		}
	}
	return s.g.Facts()
}

// noteRuling keeps the result of the search that has just ended, if it was long.
func (s *Search) noteRuling(matched bool) {
	if s.levels[0].tried < precedentAfter || !s.followsPrecedents() {
		return
	}
	r := ruling{&s.notesAt(0).precedents, precedent{found: none, unsure: s.unsure}}
	if matched {
		r.found = int32(s.picks[0].fact)
	}
	s.rulings = append(s.rulings, r)
}

// Recorded is due once the event that was judged has been, with the latest step of its source. It files the rulings on that event.
func (s *Search) Recorded(step int32) {
	for _, r := range s.rulings {
		r.step = step
		r.of.cover(s.g)
		r.of.list = append(r.of.list, r.precedent)
		r.of.latest[r.step] = int32(len(r.of.list))
	}
	s.rulings = s.rulings[:0]
}
