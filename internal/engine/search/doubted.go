package search

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// doubtedFacts has those below seen that are no sure match for a term which NeedsSure, though their marks say so.
type doubtedFacts struct {
	facts bitset.Set
	seen  int
}

// dropDoubted adds them to a set.
func (s *Search) dropDoubted(dropped *bitset.Set, term *rules.Term) {
	x := &s.notesOn(term, Guard, true).doubted
	for ; x.seen < s.g.Facts(); x.seen++ {
		if s.facts.Doubted(term, x.seen) {
			x.facts.Add(x.seen)
		}
	}
	*dropped = append(*dropped, make(bitset.Set, max(0, len(x.facts)-len(*dropped)))...)
	dropped.Include(x.facts)
}

// BeWary says whether sure matches must do without such facts.
func (s *Search) BeWary(wary bool) { s.wary = wary }
