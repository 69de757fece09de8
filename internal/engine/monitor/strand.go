package monitor

import "slices"

// A strand is a list of steps in which each directly follows the one before. Work that passes from
// source to source stays on one strand, so most of its links can be seen to be implied without any set.
// With those gone, extents are exact for such a history, and no search needs its sets.
// Only a large history has strands.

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
func (h *history) findStrands() {
	for i := int32(len(h.strands)); int(i) < len(h.steps); i++ {
		l := h.linksOf(i)
		if l.spelled == nil {
			l.steps = h.latestOfStrands(l.steps)
			h.steps[i].links.end = h.steps[i].links.start + uint32(len(l.steps))
		}
		at, last := strandPlace{strand: i, ordered: h.totallyOrdered(l)}, int32(0)
		at.whole = i == 0 || h.followsAll(l, int(h.steps[i-1].facts))
		for _, p := range l.steps {
			if !h.strands[p].goesOn {
				last = max(last, p)
			}
		}
		if last != 0 {
			at.strand, h.strands[last].goesOn = h.strands[last].strand, true
		}
		h.strands = append(h.strands, at)
	}
}

// latestOfStrands removes from a short list of steps those that have a later one on their strand.
func (h *history) latestOfStrands(steps []int32) []int32 {
	const short = 8
	if len(steps) < 2 || len(steps) > short {
		return steps
	}
	kept := steps[:0]
	for _, p := range steps {
		switch i := slices.IndexFunc(kept, func(q int32) bool { return h.strands[q].strand == h.strands[p].strand }); {
		case i >= 0:
			kept[i] = max(kept[i], p)
		case p != 0:
			kept = append(kept, p)
		}
	}
	return kept
}

// totallyOrdered reports whether the past that l gives is known to have no concurrent facts.
func (h *history) totallyOrdered(l links) bool {
	return l.spelled == nil && (len(l.steps) == 0 || len(l.steps) == 1 && h.strands[l.steps[0]].ordered)
}

// followsAll reports whether the past that l gives is known to have the first so many facts.
func (h *history) followsAll(l links, facts int) bool {
	return facts == 0 || slices.ContainsFunc(l.steps, func(p int32) bool { return h.strands[p].whole && int(h.steps[p].facts) == facts })
}
