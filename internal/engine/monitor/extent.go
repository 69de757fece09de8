package monitor

import (
	"math"
	"slices"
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
	other *selection
	// unblocked has for each step the extent of the members at or before it, leaving out
	// some or all of those that have a member of other after them. other may be nil.
	unblocked []extent
	// followed has the steps at or before which a member has one of other after it.
	followed      set
	followedSteps int32
	// covered has for each step what coveredBands says of the facts at or before it.
	covered []int32
}

func (t *trail) reset() {
	t.unblocked, t.covered, t.followed, t.followedSteps = t.unblocked[:0], t.covered[:0], t.followed[:0], 0
}

func (s *selection) trail(other *selection) *trail {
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
func (h *history) extentIn(l links, s, not *selection) extent {
	t := s.trail(not)
	for i := len(t.unblocked); i < len(h.steps); i++ {
		e, f := noFacts, h.steps[i].fact
		if not == nil || !not.facts.has(int(f)) {
			e = t.extentBefore(h.linksOf(int32(i)), s)
		}
		if s.facts.has(int(f)) {
			e = e.with(extent{f, f})
		}
		t.unblocked = append(t.unblocked, e)
	}
	return t.extentBefore(l, s)
}

func (t *trail) extentBefore(l links, s *selection) extent {
	e := noFacts
	for _, p := range l.steps {
		e = e.with(t.unblocked[p])
	}
	for f := range l.spelled.common(s.facts, 0) {
		return extent{int32(l.spelled.firstCommon(s.facts)), int32(f)}
	}
	return e
}

// precedes reports whether the past that l gives has a member of first before a member of second.
func (h *history) precedes(l links, first, second *selection) bool {
	t := first.trail(second)
	within := func(l links) bool {
		for x := range l.spelled.common(second.facts, 0) {
			if t.followed.has(int(h.facts[x].step)) {
				return true
			}
		}
		return slices.ContainsFunc(l.steps, func(p int32) bool { return t.followed.has(int(p)) })
	}
	for ; int(t.followedSteps) < len(h.steps); t.followedSteps++ {
		i := t.followedSteps
		if l := h.linksOf(i); second.facts.has(int(h.steps[i].fact)) && h.extentIn(l, first, nil) != noFacts || within(l) {
			t.followed.add(int(i))
		}
	}
	return within(l)
}

// coveredBands returns a number of leading bands whose members of s are known to lie in the past that
// l gives, and there before a member of by, unless that is nil.
func (h *history) coveredBands(l links, s, by *selection) int {
	t := s.trail(by)
	inherited := func(l links) (bands int32) {
		for _, p := range h.someSteps(l) {
			bands = max(bands, t.covered[p])
		}
		return bands
	}
	for i := len(t.covered); i < len(h.steps); i++ {
		t.covered = append(t.covered, inherited(h.linksOf(int32(i))))
	}
	return int(inherited(l))
}

// noteCovered finds out how many bands coveredBands can give for l, and for the steps that will follow it.
// It must come after such a call.
func (h *history) noteCovered(l links, s, by *selection) {
	covered := s.trail(by).covered
	for _, p := range h.someSteps(l) {
		// A band counts only once it is full, since no later fact can be in this step's past.
		for n := int(covered[p]); (n+1)*bandSize <= int(h.steps[p].facts); n++ {
			id, members := h.rowAt(h.column(n, by), p), s.facts.row(n)
			if !h.rows[id].covers(&members) {
				break
			}
			covered[p]++
		}
	}
}

// someSteps returns the steps of l, or the newest step of a spelled past.
func (h *history) someSteps(l links) []int32 {
	for f := range l.spelled.members() {
		return []int32{h.facts[f].step}
	}
	return l.steps
}
