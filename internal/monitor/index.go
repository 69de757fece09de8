package monitor

import (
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
	ranges  []rules.Range    // for each 64 facts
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

// valueIndexOf indexes an attribute of a term's facts: by hash for equality, else by range.
func (m *Monitor) valueIndexOf(term *rules.Term, path int, equality bool) *valueIndex {
	x := m.indexOf(term)
	if x.byValue == nil {
		x.byValue = make([]valueIndex, 2*len(term.Paths))
	}
	v := &x.byValue[2*path]
	if equality {
		if v = &x.byValue[2*path+1]; v.byHash == nil {
			v.byHash = map[uint64]int32{}
		}
	}
	for ; v.facts < x.facts; v.facts++ {
		f := v.facts
		if v.earlier = append(v.earlier, 0); f&63 == 0 {
			v.missing, v.ranges = append(v.missing, 0), append(v.ranges, rules.Range{})
		}
		if !x.possible[prefixLayer].has(f) && !x.possible[wholeLayer].has(f) {
			continue
		}
		var p pick
		m.pickFact(&p, term, f)
		switch value := p.value(path); {
		case value.Missing():
			v.missing.add(f)
		case equality:
			hash := value.Hash()
			v.earlier[f], v.byHash[hash] = v.byHash[hash], int32(f+1)
		default:
			v.ranges[f>>6].Add(value)
		}
	}
	return v
}

// mayPass returns a set that has every fact of term that can pass a check which compares the
// attribute at level with one that is already picked.
func (m *Monitor) mayPass(check *rules.Check, term *rules.Term, level int) set {
	s := &m.search
	mine, other, relation := check.Args[0], check.Args[1], check.Compares
	if mine.Level != level {
		mine, other, relation = other, mine, relation.Flipped()
	}
	wanted, v := s.argument(other), m.valueIndexOf(term, mine.Path, relation == rules.Equal)
	s.unsure = s.unsure || wanted.Missing() || v.missing.last() != none
	s.joined = s.joined.emptied(len(v.missing))
	switch {
	case wanted.Missing() && s.sure:
	case relation == rules.Equal && !wanted.Missing():
		for f := v.byHash[wanted.Hash()]; f != 0; f = v.earlier[f-1] {
			s.joined.add(int(f - 1))
			s.evaluator.Work++
		}
	default:
		for i := range v.ranges {
			if !v.ranges[i].Excludes(relation, wanted) {
				s.joined[i] = ^uint64(0)
			}
		}
		s.evaluator.Work += candidateWork * int64(len(v.ranges))
	}
	if !s.sure {
		s.joined.include(v.missing)
	}
	return s.joined
}

// join removes candidates of level i that cannot pass its comparisons, without trying each.
// It returns the levels whose attributes it relied on.
func (m *Monitor) join(i int) (levels uint64) {
	s := &m.search
	level := &s.plan.Levels[i]
	for k := range level.Checks {
		if check := &level.Checks[k]; check.Compares != 0 {
			passing := m.mayPass(check, level.Term, i)
			if s.candidates(i).keep(passing) {
				levels |= check.Levels
			}
			if check.Levels&^s.fixed == 1<<i {
				s.domain(i).keep(passing)
			}
		}
	}
	return levels
}
