package order

import "slices"

// A strand is a list of steps in which each directly follows the one before. Work that passes from
// source to source stays on one strand, so most of its links can be seen to be implied without any set.
// With those gone, extents are exact for such a graph, and no search needs its sets.
// Only a large graph has strands.

// strandPlace says where a step lies on its strand.
type strandPlace struct {
	strand int32 // its first step
	// goesOn says that the strand has a later step.
	goesOn bool
	// ordered says that the step's past is known to be totally ordered.
	ordered bool
	// whole says that every fact up to the step is known to lie at or before it.
	whole bool
}

// findStrands puts each new step on the strand of its newest parent that is the last of one,
// and drops those of its links that strands show to be implied.
func (g *Graph) findStrands() {
	for i := int32(len(g.strands)); int(i) < len(g.steps); i++ {
		l := g.LinksOf(i)
		if l.Spelled == nil {
			l.Steps = g.latestOfStrands(l.Steps)
			g.steps[i].end = g.steps[i].start + uint32(len(l.Steps))
		}
		at, last := strandPlace{strand: i, ordered: g.totallyOrdered(l)}, int32(0)
		at.whole = i == 0 || g.followsAll(l, int(g.steps[i-1].facts))
		for _, p := range l.Steps {
			if !g.strands[p].goesOn {
				last = max(last, p)
			}
		}
		if last != 0 {
			at.strand, g.strands[last].goesOn = g.strands[last].strand, true
		}
		g.strands = append(g.strands, at)
	}
}

// latestOfStrands removes from a short list of steps those that have a later one on their strand.
func (g *Graph) latestOfStrands(steps []int32) []int32 {
	const short = 8
	if len(steps) < 2 || len(steps) > short {
		return steps
	}
	kept := steps[:0]
	for _, p := range steps {
		switch i := slices.IndexFunc(kept, func(q int32) bool { return g.strands[q].strand == g.strands[p].strand }); {
		case i >= 0:
			kept[i] = max(kept[i], p)
		case p != 0:
			kept = append(kept, p)
		}
	}
	return kept
}

// TotallyOrdered reports whether the past of the event being judged is known to have no concurrent facts.
func (g *Graph) TotallyOrdered() bool { return g.Large() && g.totallyOrdered(g.next) }

// FollowsAll reports whether it is known to have all facts.
func (g *Graph) FollowsAll() bool { return g.Large() && g.followsAll(g.next, g.Facts()) }

// totallyOrdered reports whether the past that l gives is known to have no concurrent facts.
func (g *Graph) totallyOrdered(l Links) bool {
	return l.Spelled == nil && (len(l.Steps) == 0 || len(l.Steps) == 1 && g.strands[l.Steps[0]].ordered)
}

// followsAll reports whether the past that l gives is known to have the first so many facts.
func (g *Graph) followsAll(l Links, facts int) bool {
	return facts == 0 || slices.ContainsFunc(l.Steps, func(p int32) bool { return g.strands[p].whole && int(g.steps[p].facts) == facts })
}
