package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// holdIndex finds the holds of one rule by their facts, so that an event visits only those that it lies beside.
type holdIndex struct {
	facts  bitset.Set
	byFact map[int][]int
}

// indexHolds brings each rule's up to date.
func (s settler) indexHolds() {
	d := &s.doubts
	for i := max(s.derived.indexedHolds, d.released); i < len(d.holds); i++ {
		if h := &d.holds[i]; h.trigger.seq > 0 && h.content < spoiled {
			x := &s.notesOn(s.rules.Rules[h.rule]).holds
			if x.facts.Add(h.fact); x.byFact == nil {
				x.byFact = map[int][]int{}
			}
			x.byFact[h.fact] = append(x.byFact[h.fact], i)
		}
		s.work.Visit(1)
	}
	s.derived.indexedHolds = len(d.holds)
}

// takeBeside appends the open holds of a rule that lie beside the current event and are not spoiled yet. The index forgets them.
func (s settler) takeBeside(numbers []int, rule *rules.Rule) []int {
	d, x := &s.doubts, &s.notesOn(rule).holds
	for _, f := range slices.Collect(x.facts.Common(s.current.beside, 0)) {
		for _, i := range x.byFact[f] {
			if s.work.Visit(1); i >= d.released && d.holds[i].content < spoiled {
				numbers = append(numbers, i)
			}
		}
		x.facts.Drop(f)
		delete(x.byFact, f)
	}
	return numbers
}
