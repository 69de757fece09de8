package search

// A pick that fails by its attributes alone speaks for every fact with the same attributes.

// hopelessValues remembers the first few picks of a level that failed by their attributes alone.
type hopelessValues struct {
	n        int
	misses   int
	surveyed int // n, when allHopeless last looked
	picks    [maxKinds]pick
	why      [maxKinds]blame
}

func (h *hopelessValues) add(p pick, why blame) {
	if h.n < len(h.picks) {
		h.picks[h.n], h.why[h.n] = p, why
		h.n++
	}
}

// find stops looking once it has missed so often in a row that values seem not to repeat.
func (h *hopelessValues) find(p *pick) (blame, bool) {
	h.misses++
	if h.misses > 4*maxKinds {
		return blame{}, false
	}
	if i := p.among(h.picks[:h.n]); i != none {
		h.misses = 0
		return h.why[i], true
	}
	return blame{}, false
}

// among returns the place of the first of some picks for the same term that has p's attributes, or none.
func (p *pick) among(picks []pick) int {
	for i := range picks {
		same := true
		for path := 0; same && path < len(p.slots); path++ {
			same = p.value(path).Same(picks[i].value(path))
		}
		if same {
			return i
		}
	}
	return none
}

// allHopeless reports whether level i's term has few combinations of attributes, and each fails
// by those alone. If so, it adds to why.
func (s *Search) allHopeless(i int, hopeless *hopelessValues, why *blame) bool {
	if hopeless.surveyed == hopeless.n {
		return false
	}
	hopeless.surveyed = hopeless.n
	kinds, all := s.kindsAt(i), *why
	for _, s.picks[i] = range kinds {
		if _, seen := hopeless.find(&s.picks[i]); !seen {
			check := s.FailedCheck(i)
			if check == nil {
				return false
			}
			all.add(blame{attributes: check.Levels}, 1<<i)
		}
	}
	*why = all
	return kinds != nil
}

// kinds has one member of a selection for each combination of attributes, while those are few.
type kinds struct {
	seen  int
	picks []pick
	many  bool
}

// maxKinds is how many combinations of attributes count as few.
const maxKinds = 8

// kindsAt returns a candidate of level i for each combination of its term's attributes, or nil if they are many.
func (s *Search) kindsAt(i int) []pick {
	among, term, k := s.levels[i].among, s.plan.Levels[i].Term, &s.notesAt(i).kinds
	for ; k.seen < among.Seen() && !k.many; k.seen++ {
		if !among.Facts().Has(k.seen) {
			continue
		}
		var p pick
		s.pickFact(&p, term, k.seen)
		if p.among(k.picks) != none {
			continue
		}
		k.picks = append(k.picks, p)
		if len(k.picks) > maxKinds {
			k.picks, k.many = nil, true
		}
	}
	return k.picks
}
