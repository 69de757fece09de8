package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// selection is the facts that surely match a term in one layer, or those that possibly do. Terms and
// layers that must have the same facts share one, so what hangs on it is worked out once for all their rules.
// That is done when a search asks for it, so loading a state costs nothing for rules that the next event does not touch.
type selection struct {
	epoch  uint64
	seen   int // how many facts it covers
	facts  set
	unsure bool // the sure and the possible facts differ
	// below has for each block the newest member of the blocks before it, or none.
	below  []int32
	newest int32

	shadows table // its columns as a "not" term
	trails  []*trail
	byValue []*valueIndex
}

func (s *selection) renew(epoch uint64) {
	if s.epoch == epoch {
		return
	}
	s.epoch, s.seen, s.unsure, s.newest = epoch, 0, false, none
	s.facts, s.below, s.byValue = s.facts[:0], s.below[:0], nil
	s.shadows.empty()
	for _, t := range s.trails {
		t.reset()
	}
}

// makeRoom comes before each new fact, whether or not that is a member.
func (s *selection) makeRoom() {
	if s.seen%blockSize == 0 {
		s.facts, s.below = append(s.facts, 0), append(s.below, s.newest)
	}
}

func (s *selection) add(f int) {
	s.facts.add(f)
	s.newest = int32(f)
}

// notes is what searches have learned about one term's selection that does not hold for others which share it.
type notes struct {
	epoch      uint64
	kinds      kinds
	precedents precedents
	// triggers is for the trigger of a rule that waits.
	triggers triggerIndex
	total    runningTotal
	loose    looseEnds
	stamps   stamps
	timeline timeline
	clarity  clarity
	services services
	doubted  doubtedFacts
}

// byTerm holds a value for each term and layer, for sure matches and for possible ones.
type byTerm[T any] []*T

func (all *byTerm[T]) at(term int, l layer, sure bool) *T {
	i := (term*int(layers) + int(l)) * 2
	if sure {
		i++
	}
	for len(*all) <= i {
		*all = append(*all, nil)
	}
	if (*all)[i] == nil {
		(*all)[i] = new(T)
	}
	return (*all)[i]
}

func (s *search) notesOn(term *rules.Term, l layer, sure bool) *notes {
	n := s.notes.at(term.Index, l, sure)
	if n.epoch != s.epoch {
		n.epoch, n.kinds, n.stamps, n.loose = s.epoch, kinds{}, stamps{}, looseEnds{}
		n.clarity, n.services = clarity{}, services{of: n.services.of[:0]}
		n.doubted = doubtedFacts{}
		n.triggers.reset()
		n.precedents.reset()
		n.total.reset()
		n.timeline.reset()
	}
	return n
}

// matching returns the facts that surely match a term, or that possibly do.
func (m *Monitor) matching(term *rules.Term, l layer, sure bool) *selection {
	// A layer with no plan has the marks of the one before.
	owner := term.Index
	if l == wholeLayer && term.Whole == nil {
		l = prefixLayer
	}
	if l == guardLayer || l == prefixLayer && term.Prefix == nil {
		doubtByRule := term.NeedsSure && m.rules.AnyUnnamed()
		if l = guardLayer; m.cut.facts == 0 && m.flags&adopted == 0 && !doubtByRule { // each leaves different facts for each term
			owner = term.Alike
		}
	}
	s := m.search.selections.at(owner, l, true)
	m.update(s, term, l, rules.True)
	if s.unsure {
		m.search.unsure = true
		if !sure {
			s = m.search.selections.at(owner, l, false)
			m.update(s, term, l, rules.Unknown)
		}
	}
	return s
}

// update gives s the new facts whose mark for a term is at least so true.
func (m *Monitor) update(s *selection, term *rules.Term, l layer, least rules.Truth) {
	s.renew(m.search.epoch)
	m.search.visits += int64(len(m.history.facts) - s.seen)
	for ; s.seen < len(m.history.facts); s.seen++ {
		f := s.seen
		s.makeRoom()
		if role := term.Role(m.typeOf(f)); role != nil {
			truth := m.markOf(f, role.Index).truth(l)
			if truth == rules.True && m.predatesConnector(role, f) {
				truth = rules.Unknown
			}
			s.unsure = s.unsure || truth == rules.Unknown
			if truth >= least {
				s.add(f)
			}
		}
	}
}

// valuesOf returns the attributes that a fact kept, for each of its type's paths.
func (m *Monitor) valuesOf(i int) []rules.Value {
	s, f := &m.search, &m.history.facts[i]
	if f.parsed == 0 {
		if number := m.pieceAt(f.values, m.typeOf(i)); number != none {
			return m.valuesIn(number, m.typeOf(i))
		}
		f.parsed = int32(len(s.values)) + 1
		r := codec.NewReader(m.log[f.values:])
		for range m.typeOf(i).Paths {
			s.values = append(s.values, s.evaluator.Parse(r.Bytes()))
		}
	}
	return s.values[f.parsed-1:]
}
