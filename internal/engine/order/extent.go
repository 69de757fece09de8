package order

import (
	"math"
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// The functions here answer questions about a whole past from a few numbers for each step, which
// follow from those of the steps before it. They cost the same however many facts there are.

// extent is the oldest and the newest of some facts.
type extent struct{ oldest, newest int32 }

var noFacts = extent{math.MaxInt32, none}

func (e extent) with(o extent) extent {
	return extent{min(e.oldest, o.oldest), max(e.newest, o.newest)}
}

// trail follows a selection through the steps, in relation to another selection.
type trail struct {
	other *Selection
	// unblocked has for each step the extent of the members at or before it, leaving out
	// some or all of those that have a member of other after them. other may be nil.
	unblocked []extent
	// followed has the steps at or before which a member has one of other after it.
	followed      bitset.Set
	followedSteps int32
	// covered has for each step what coveredBands says of the facts at or before it.
	covered []int32
}

func (t *trail) reset() {
	t.unblocked, t.covered, t.followed, t.followedSteps = t.unblocked[:0], t.covered[:0], t.followed[:0], 0
}

func (s *Selection) trail(other *Selection) *trail {
	for _, t := range s.trails {
		if t.other == other {
			return t
		}
	}
	s.trails = append(s.trails, &trail{other: other})
	return s.trails[len(s.trails)-1]
}

// extentIn bounds the members of s in the past that l gives which have no member of not after them
// there. Both ends are members in that past. If not is nil, they are the oldest and the newest.
func (g *Graph) extentIn(l Links, s, not *Selection) extent {
	t := s.trail(not)
	for i := len(t.unblocked); i < len(g.steps); i++ {
		e, f := noFacts, g.steps[i].fact
		if not == nil || !not.facts.Has(int(f)) {
			e = t.extentBefore(g.LinksOf(int32(i)), s)
		}
		if s.facts.Has(int(f)) {
			e = e.with(extent{f, f})
		}
		t.unblocked = append(t.unblocked, e)
	}
	return t.extentBefore(l, s)
}

func (t *trail) extentBefore(l Links, s *Selection) extent {
	e := noFacts
	for _, p := range l.Steps {
		e = e.with(t.unblocked[p])
	}
	for f := range l.Spelled.Common(s.facts, 0) {
		return extent{int32(l.Spelled.FirstCommon(s.facts)), int32(f)}
	}
	return e
}

// Precedes reports whether an anchor's past has a member of first before a member of second.
func (g *Graph) Precedes(anchor int, first, second *Selection) bool {
	t := first.trail(second)
	within := func(l Links) bool {
		for x := range l.Spelled.Common(second.facts, 0) {
			if t.followed.Has(int(g.stepOf[x])) {
				return true
			}
		}
		return slices.ContainsFunc(l.Steps, func(p int32) bool { return t.followed.Has(int(p)) })
	}
	for ; int(t.followedSteps) < len(g.steps); t.followedSteps++ {
		i := t.followedSteps
		if l := g.LinksOf(i); second.facts.Has(int(g.steps[i].fact)) && g.extentIn(l, first, nil) != noFacts || within(l) {
			t.followed.Add(int(i))
		}
	}
	return within(g.LinksTo(anchor))
}

// coveredBands returns a number of leading bands whose members of s are known to lie in the past that
// l gives, and there before a member of by, unless that is nil.
func (g *Graph) coveredBands(l Links, s, by *Selection) int {
	t := s.trail(by)
	inherited := func(l Links) (bands int32) {
		for _, p := range g.SomeSteps(l) {
			bands = max(bands, t.covered[p])
		}
		return bands
	}
	for i := len(t.covered); i < len(g.steps); i++ {
		t.covered = append(t.covered, inherited(g.LinksOf(int32(i))))
	}
	return int(inherited(l))
}

// noteCovered finds out how many bands coveredBands can give for l, and for the steps that will follow it.
// It must come after such a call.
func (g *Graph) noteCovered(l Links, s, by *Selection) {
	covered := s.trail(by).covered
	for _, p := range g.SomeSteps(l) {
		// A band counts only once it is full, since no later fact can be in this step's past.
		for n := int(covered[p]); (n+1)*bitset.BandSize <= int(g.steps[p].facts); n++ {
			id, members := g.rowAt(g.column(n, by), p), s.facts.Row(n)
			if !g.rows[id].Covers(&members) {
				break
			}
			covered[p]++
		}
	}
}

// SomeSteps returns the steps of l, or the newest step of a spelled past.
func (g *Graph) SomeSteps(l Links) []int32 {
	for f := range l.Spelled.Members() {
		return []int32{g.stepOf[f]}
	}
	return l.Steps
}
