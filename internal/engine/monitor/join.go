package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// valueIndex finds the members of a selection by the value of one attribute.
type valueIndex struct {
	path       rules.Path
	projection *rules.Projection
	hashed     rules.Hashing
	seen       int
	// unplaced has the facts whose value is missing, or has no hash.
	unplaced set
	odd      bool // some of those are not missing
	scratch  rules.Value

	// If it is hashed:
	byHash map[uint64]int32 // the latest of groups
	groups []group          // group 0 ends every list
	// Otherwise, for each block, the range of its values, and that of all blocks up to it:
	ranges, rangesUpTo []rules.Range
}

// group is the facts of one block that have one hash.
type group struct {
	word           uint64
	block, earlier int32
}

// valueIndexOf returns nil if the supervisor stops the work.
func (m *Monitor) valueIndexOf(s *selection, term *rules.Term, operand rules.Operand, hashed rules.Hashing) *valueIndex {
	path := term.Paths[operand.Path]
	i := slices.IndexFunc(s.byValue, func(v *valueIndex) bool {
		return v.projection == operand.Projection && v.hashed == hashed && v.path.Equal(path)
	})
	if i < 0 {
		i, s.byValue = len(s.byValue), append(s.byValue, &valueIndex{
			path: path, projection: operand.Projection, hashed: hashed, byHash: map[uint64]int32{}, groups: []group{{block: none}},
		})
	}
	v := s.byValue[i]
	for ; v.seen < s.seen; v.seen++ {
		if m.search.stopped() {
			return nil
		}
		f, block := v.seen, v.seen>>6
		if hashed == rules.Unhashed && f%blockSize == 0 {
			v.ranges, v.rangesUpTo = append(v.ranges, rules.Range{}), append(v.rangesUpTo, rules.Range{})
			v.rangesUpTo[block] = v.rangesUpTo[max(block-1, 0)]
		}
		if s.facts.has(f) {
			var p pick
			m.pickFact(&p, term, f)
			value := m.search.evaluator.Through(operand.Projection, p.value(operand.Path), &v.scratch)
			v.add(f, value)
		}
	}
	return v
}

func (v *valueIndex) add(f int, value *rules.Value) {
	block := f >> 6
	if v.hashed == rules.Unhashed && !value.Missing() {
		v.ranges[block].Add(value)
		v.rangesUpTo[block].Add(value)
		return
	}
	hash, ok := v.hashed.Of(value)
	if !ok {
		v.unplaced.add(f)
		v.odd = v.odd || !value.Missing()
		return
	}
	i := v.byHash[hash]
	if int(v.groups[i].block) != block {
		v.groups = append(v.groups, group{block: int32(block), earlier: i})
		i = int32(len(v.groups) - 1)
		v.byHash[hash] = i
	}
	v.groups[i].word |= bitIn(block, f)
}

// join rules out facts that cannot pass a comparison with attributes that are already picked.
type join struct {
	index *valueIndex
	probe rules.Probe
	// unplaced is those of the index's unplaced facts that may pass.
	unplaced set
	group    int32
}

// passing returns the facts of a block that may pass, and the next lower block that may have any.
// The blocks must be asked for in descending order.
func (j *join) passing(block int) (word uint64, next int) {
	switch v := j.index; {
	case j.probe.Missing:
		return 0, none
	case v.hashed != rules.Unhashed:
		for int(v.groups[j.group].block) > block {
			j.group = v.groups[j.group].earlier
		}
		g := v.groups[j.group]
		if int(g.block) == block {
			word, g = g.word, v.groups[g.earlier]
		}
		next = int(g.block)
	case !v.ranges[block].Excludes(&j.probe):
		word, next = ^uint64(0), block-1
	case v.rangesUpTo[block].Excludes(&j.probe):
		next = none
	default:
		next = block - 1
	}
	if len(j.unplaced) > 0 {
		return word | j.unplaced.word(block), max(next, min(block, len(j.unplaced))-1)
	}
	return word, next
}

// join makes c skip facts of term that cannot pass those of the checks which read no levels
// outside known. The term's event stands at level. It returns the levels whose attributes it relied on.
func (m *Monitor) join(c *cursor, checks []rules.Check, term *rules.Term, level int, known uint64) (levels uint64) {
	s := &m.search
	for i := range checks {
		check := &checks[i]
		mine := check.Unknown(level)
		if mine == none || check.Levels&^known != 0 {
			continue
		}
		s.loadArgs(check, mine)
		probe, ok := s.evaluator.Solve(check.Condition, mine)
		s.unsure = s.unsure || probe.Missing
		if !ok || probe.Missing && !s.sure {
			continue
		}
		v := m.valueIndexOf(c.among, term, check.Args[mine].Operand, probe.Hashing)
		if v == nil {
			break
		}
		j := join{index: v, probe: probe, group: v.byHash[probe.Hash]}
		// A missing value makes the check unknown.
		s.unsure = s.unsure || len(v.unplaced) > 0
		if !s.sure || v.odd {
			j.unplaced = v.unplaced
		}
		c.joins, levels = append(c.joins, j), levels|check.Levels
	}
	c.reconsider()
	return levels
}
