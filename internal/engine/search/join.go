package search

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// valueIndex finds the members of a selection by the value of one attribute.
type valueIndex struct {
	path       rules.Path
	projection *rules.Projection
	hashed     rules.Hashing
	seen       int
	// unplaced has the facts whose value is missing, or has no hash.
	unplaced bitset.Set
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
func (s *Search) valueIndexOf(among *order.Selection, term *rules.Term, operand rules.Operand, hashed rules.Hashing) *valueIndex {
	path := term.Paths[operand.Path]
	i := slices.IndexFunc(s.indexes[among], func(v *valueIndex) bool {
		return v.projection == operand.Projection && v.hashed == hashed && v.path.Equal(path)
	})
	if i < 0 {
		if s.indexes == nil {
			s.indexes = map[*order.Selection][]*valueIndex{}
		}
		i, s.indexes[among] = len(s.indexes[among]), append(s.indexes[among], &valueIndex{
			path: path, projection: operand.Projection, hashed: hashed, byHash: map[uint64]int32{}, groups: []group{{block: none}},
		})
	}
	v := s.indexes[among][i]
	for ; v.seen < among.Seen(); v.seen++ {
		if s.Stopped() {
			return nil
		}
		f, block := v.seen, v.seen>>6
		if hashed == rules.Unhashed && f%bitset.BlockSize == 0 {
			v.ranges, v.rangesUpTo = append(v.ranges, rules.Range{}), append(v.rangesUpTo, rules.Range{})
			v.rangesUpTo[block] = v.rangesUpTo[max(block-1, 0)]
		}
		if among.Facts().Has(f) {
			var p pick
			s.pickFact(&p, term, f)
			value := s.Evaluator.Through(operand.Projection, p.value(operand.Path), &v.scratch)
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
		v.unplaced.Add(f)
		v.odd = v.odd || !value.Missing()
		return
	}
	i := v.byHash[hash]
	if int(v.groups[i].block) != block {
		v.groups = append(v.groups, group{block: int32(block), earlier: i})
		i = int32(len(v.groups) - 1)
		v.byHash[hash] = i
	}
	v.groups[i].word |= bitset.BitIn(block, f)
}

// join rules out facts that cannot pass a comparison with attributes that are already picked.
type join struct {
	index *valueIndex
	probe rules.Probe
	// unplaced is those of the index's unplaced facts that may pass.
	unplaced bitset.Set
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
		return word | j.unplaced.Word(block), max(next, min(block, len(j.unplaced))-1)
	}
	return word, next
}

// Iterator is one that joins can narrow.
type Iterator struct {
	order.Iterator
	joins joins
}

type joins []join

// Passing implements order.Filter.
func (all *joins) Passing(block int) (word uint64, next int) {
	word, next = ^uint64(0), block
	for i := range *all {
		passing, lower := (*all)[i].passing(block)
		word, next = word&passing, min(next, lower)
	}
	return word, next
}

// Join makes c skip facts of term that cannot pass those of the checks which read no levels
// outside known. The term's event stands at level. It returns the levels whose attributes it relied on.
func (s *Search) Join(c *Iterator, checks []rules.Check, term *rules.Term, level int, known uint64) (levels uint64) {
	for i := range checks {
		check := &checks[i]
		mine := check.Unknown(level)
		if mine == none || check.Levels&^known != 0 {
			continue
		}
		s.loadArgs(check, mine)
		probe, ok := s.Evaluator.Solve(check.Condition, mine)
		s.unsure = s.unsure || probe.Missing
		if !ok || probe.Missing && !s.sure {
			continue
		}
		v := s.valueIndexOf(c.Among(), term, check.Args[mine].Operand, probe.Hashing)
		if v == nil {
			break
		}
		j := join{index: v, probe: probe, group: v.byHash[probe.Hash]}
		// A missing value makes the check unknown.
		s.unsure = s.unsure || len(v.unplaced) > 0
		if !s.sure || v.odd {
			j.unplaced = v.unplaced
		}
		if !c.Filtered() {
			c.joins = c.joins[:0]
			c.SetFilter(&c.joins)
		}
		c.joins, levels = append(c.joins, j), levels|check.Levels
	}
	c.Reconsider()
	return levels
}
