// Package order knows which of a key's facts happened before which.
//
// A fact is an event that a rule can still use. A step is an event at which the set of facts at or before it may differ from that
// of its source's previous event. Both are numbered as they became ready, so all of a past has lower numbers.
// An anchor is a fact, or else the number that the next fact would get, which stands for the event that is being judged.
//
// Invariant: every answer is the one that following the links would give. Tables, strands, walks and extents
// are worked out on demand, and change only what an answer costs.
package order

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
)

// none stands for no fact or step.
const none = -1

// Graph is the steps of one key. Step 0 has the empty set, and comes before all others.
type Graph struct {
	steps   []step
	stepOf  []int32  // by fact
	parents []int32  // the links of most steps
	words   []uint64 // those of steps whose past is spelled out

	// next is the past of the event that is being judged.
	next         Links
	past, needed bitset.Set // scratch memory for that

	strands []strandPlace // for each step, as far as they have been asked for
	reach   table         // likewise their sets
	rows    rowPool
	walk    walk
	work    *effort.Meter
}

type step struct {
	// word has the facts that lie at or before the step, unless the graph is large.
	word  uint64
	fact  int32
	facts int32 // how many there are up to this step
	// Its links lie between these places in the graph's parents, or in its words if they are spelled.
	start, end uint32
	spelled    bool
}

// Reset leaves only step 0, and keeps the memory. It must come first.
func (g *Graph) Reset(work *effort.Meter) {
	g.steps = append(g.steps[:0], step{fact: none})
	g.stepOf, g.parents, g.words, g.strands, g.work = g.stepOf[:0], g.parents[:0], g.words[:0], g.strands[:0], work
	g.reach.empty()
	g.rows.reset()
	g.walk.reset()
}

// AddStep adds one that follows nothing yet.
func (g *Graph) AddStep() {
	links := uint32(len(g.parents))
	g.steps = append(g.steps, step{fact: none, facts: int32(len(g.stepOf)), start: links, end: links})
}

// AddParent makes the latest step follow another.
func (g *Graph) AddParent(parent int32) { g.addParent(&g.steps[len(g.steps)-1], parent) }

func (g *Graph) addParent(s *step, parent int32) {
	if parent == 0 {
		return
	}
	g.parents = append(g.parents, parent)
	s.end++
	if !g.Large() {
		s.word |= g.steps[parent].word
	}
}

// Spell gives the latest step a whole past in place of parents. That has a word for each block of the facts so far.
func (g *Graph) Spell(past bitset.Set) {
	s := &g.steps[len(g.steps)-1]
	s.start, s.word, s.spelled = uint32(len(g.words)), past.Word(0), true
	g.words = append(g.words, past...)
	s.end = uint32(len(g.words))
}

// AddFact makes the latest step a fact.
func (g *Graph) AddFact() {
	s := &g.steps[len(g.steps)-1]
	s.fact, s.facts, s.word = s.facts, s.facts+1, s.word|bitset.BitIn(0, int(s.facts))
	g.stepOf = append(g.stepOf, int32(len(g.steps)-1))
}

// Link gives a parent to a step that follows nothing. No fact may follow that step.
func (g *Graph) Link(step, parent int32) {
	s := &g.steps[step]
	s.start, s.end = uint32(len(g.parents)), uint32(len(g.parents))
	g.addParent(s, parent)
}

// Steps counts them.
func (g *Graph) Steps() int { return len(g.steps) }

// Facts counts them. It is also the anchor of the event that is being judged.
func (g *Graph) Facts() int { return len(g.stepOf) }

// Large reports whether the facts take more than one block, which makes indexes worth their cost.
func (g *Graph) Large() bool { return len(g.stepOf) > bitset.BlockSize }

// StepOf returns that of a fact.
func (g *Graph) StepOf(f int) int32 { return g.stepOf[f] }

// FactAt returns that of a step, or -1.
func (g *Graph) FactAt(step int32) int { return int(g.steps[step].fact) }

// FactsBelow counts the facts of the first so many steps.
func (g *Graph) FactsBelow(steps int) int { return int(g.steps[steps-1].facts) }

// AnySpelled reports whether some past is spelled out, that of the event being judged included.
func (g *Graph) AnySpelled() bool { return len(g.words) > 0 || g.next.Spelled != nil }
