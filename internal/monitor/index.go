package monitor

import (
	"slices"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/rules"
)

// termIndex says which facts match one term. It is brought up to date when a search asks for it,
// so loading a state costs nothing for rules that the next event does not touch.
type termIndex struct {
	epoch uint64
	facts int // how many it covers
	// sure and possible have the facts whose mark is true, or not false, in each layer.
	sure, possible [layers]set
	unsure         bool // the two differ
	byValue        []valueIndex
}

// valueIndex finds a term's facts by the value of one attribute.
type valueIndex struct {
	facts   int
	byHash  map[uint64]int32 // the latest fact, counting from 1
	earlier []int32          // for each fact, the one before it with the same hash
	missing set
}

func (m *Monitor) indexOf(term *rules.Term) *termIndex {
	s := &m.search
	if len(s.terms) < m.rules.Terms {
		s.terms = make([]termIndex, m.rules.Terms)
	}
	x := &s.terms[term.Index]
	if x.epoch != s.epoch {
		x.epoch, x.facts, x.unsure, x.byValue = s.epoch, 0, false, nil
		for l := range layers {
			x.sure[l], x.possible[l] = x.sure[l][:0], x.possible[l][:0]
		}
	}
	for ; x.facts < len(m.history.facts); x.facts++ {
		f := x.facts
		if f&63 == 0 {
			for l := range layers {
				x.sure[l], x.possible[l] = append(x.sure[l], 0), append(x.possible[l], 0)
			}
		}
		if role := term.Role(m.typeOf(f)); role != nil {
			x.add(f, m.markOf(f, role.Index))
		}
	}
	return x
}

func (x *termIndex) add(f int, k mark) {
	for l := range layers {
		switch k.truth(l) {
		case rules.False:
			continue
		case rules.True:
			x.sure[l].add(f)
		default:
			x.unsure = true
		}
		x.possible[l].add(f)
	}
}

// matching returns the facts that surely match a term, or that possibly do.
func (m *Monitor) matching(term *rules.Term, l layer, sure bool) set {
	x := m.indexOf(term)
	m.search.unsure = m.search.unsure || x.unsure
	if sure {
		return x.sure[l]
	}
	return x.possible[l]
}

// valuesOf returns the attributes that a fact kept, for each of its type's paths.
func (m *Monitor) valuesOf(i int) []rules.Value {
	s, f := &m.search, &m.history.facts[i]
	if f.parsed == 0 {
		f.parsed = int32(len(s.values)) + 1
		r := codec.NewReader(m.log[f.values:])
		for range m.typeOf(i).Paths {
			s.values = append(s.values, rules.ParseValue(r.Bytes()))
		}
	}
	return s.values[f.parsed-1:]
}

func (m *Monitor) valueIndexOf(term *rules.Term, path int) *valueIndex {
	x := m.indexOf(term)
	if x.byValue == nil {
		x.byValue = make([]valueIndex, len(term.Paths))
	}
	v := &x.byValue[path]
	if v.byHash == nil {
		v.byHash = map[uint64]int32{}
	}
	for ; v.facts < x.facts; v.facts++ {
		f := v.facts
		if v.earlier = append(v.earlier, 0); f&63 == 0 {
			v.missing = append(v.missing, 0)
		}
		if !x.possible[prefixLayer].has(f) && !x.possible[wholeLayer].has(f) {
			continue
		}
		var p pick
		m.pickFact(&p, term, f)
		if value := p.value(path); value.Missing() {
			v.missing.add(f)
		} else {
			hash := value.Hash()
			v.earlier[f], v.byHash[hash] = v.byHash[hash], int32(f+1)
		}
	}
	return v
}

// join removes the candidates of level i that cannot pass its equalities, without trying each.
// It returns the levels whose attributes it relied on.
func (m *Monitor) join(i int) (levels uint64) {
	s := &m.search
	level, candidates := &s.plan.Levels[i], s.candidates(i)
	for _, check := range level.Checks {
		if !check.Join {
			continue
		}
		mine := slices.IndexFunc(check.Args, func(a rules.Arg) bool { return a.Level == i })
		wanted := s.argument(check.Args[1-mine])
		s.joined = s.joined.emptied(s.width)
		switch {
		case !wanted.Missing():
			v := m.valueIndexOf(level.Term, check.Args[mine].Path)
			for f := v.byHash[wanted.Hash()]; f != 0; f = v.earlier[f-1] {
				s.joined.add(int(f - 1))
				s.evaluator.Work++
			}
			if s.unsure = s.unsure || v.missing.last() != none; !s.sure {
				s.joined.include(v.missing)
			}
		case s.sure:
			s.unsure = true
		default:
			continue
		}
		candidates.keep(s.joined)
		if levels |= check.Levels; check.Levels&^s.fixed == 1<<i {
			s.domain(i).keep(s.joined)
		}
	}
	return levels
}
