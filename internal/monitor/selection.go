package monitor

import (
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/rules"
)

// selection is the facts that surely match a term in one layer, or those that possibly do.
// It and all that hangs on it is brought up to date when a search asks for it, so loading a state
// costs nothing for rules that the next event does not touch.
type selection struct {
	epoch  uint64
	seen   int // how many facts it covers
	facts  set
	unsure bool // the sure and the possible facts differ
	// below has for each block the newest member of the blocks before it, or none.
	below  []int32
	newest int32

	shadows    table // its columns as a "not" term
	trails     []*trail
	byValue    []*valueIndex
	kinds      kinds
	precedents precedents
	// triggers is for the trigger of an expect rule.
	triggers triggerIndex
}

func (s *selection) reset(epoch uint64) {
	s.epoch, s.seen, s.unsure, s.newest = epoch, 0, false, none
	s.facts, s.below = s.facts[:0], s.below[:0]
	s.shadows.empty()
	s.byValue, s.kinds = nil, kinds{}
	s.triggers.reset()
	s.precedents.reset()
	for _, t := range s.trails {
		t.reset()
	}
}

// selection is matching, but may lack the latest facts.
func (m *Monitor) selection(term *rules.Term, l layer, sure bool) *selection {
	i := (term.Index*int(layers) + int(l)) * 2
	if sure {
		i++
	}
	all := &m.search.selections
	for len(*all) <= i {
		*all = append(*all, nil)
	}
	if (*all)[i] == nil {
		(*all)[i] = new(selection)
	}
	s := (*all)[i]
	if s.epoch != m.search.epoch {
		s.reset(m.search.epoch)
	}
	return s
}

// matching returns the facts that surely match a term, or that possibly do.
func (m *Monitor) matching(term *rules.Term, l layer, sure bool) *selection {
	s, least := m.selection(term, l, sure), rules.Unknown
	if sure {
		least = rules.True
	}
	for ; s.seen < len(m.history.facts); s.seen++ {
		f := s.seen
		if f%blockSize == 0 {
			s.facts, s.below = append(s.facts, 0), append(s.below, s.newest)
		}
		if role := term.Role(m.typeOf(f)); role != nil {
			truth := m.markOf(f, role.Index).truth(l)
			if s.unsure = s.unsure || truth == rules.Unknown; truth >= least {
				s.facts.add(f)
				s.newest = int32(f)
			}
		}
	}
	m.search.unsure = m.search.unsure || s.unsure
	return s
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
			s.values = append(s.values, rules.ParseValue(r.Bytes()))
		}
	}
	return s.values[f.parsed-1:]
}
