package cut

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/engine/bitset"
)

// likelySources returns those that may well go on: the ones with recent events, and the latest of the others.
// first is from seenBy.
func (c *cutter) likelySources(share shareSet, first []int32, idleCuts int) (likely []int) {
	var idle []int
	followed, branches := c.findEnds(share, first)
	processes := map[string]bool{}
	for i, s := range slices.Backward(c.Sources) {
		switch {
		case s.Active:
			likely = append(likely, i)
		case s.Waits: // it stays for as long as something waits
		case !s.Retired && (!processes[s.Process] || !followed.Has(int(first[s.Last]))):
			idle = append(idle, i)
		}
		processes[s.Process] = s.Process != ""
	}
	slices.SortStableFunc(idle, func(a, b int) int {
		return cmp.Or(cmp.Compare(c.Sources[a].Idle, c.Sources[b].Idle), cmp.Compare(first[c.Sources[b].Last], first[c.Sources[a].Last]))
	})
	var flows, twigs, regulars, others int // each kind has room of its own, so that a busy flow does not crowd out a slow one
	for _, i := range idle {
		count := &others
		switch last := int(first[c.Sources[i].Last]); {
		case !followed.Has(last) && branches.Has(last):
			count = &twigs
		case !followed.Has(last):
			count = &flows
		case c.Sources[i].Regular:
			count = &regulars
		}
		if *count++; *count <= c.Idle && int(c.Sources[i].Idle) <= idleCuts {
			likely = append(likely, i)
		}
	}
	return likely
}

// findEnds returns the steps that are not near the end of a flow, and those that lie just beside a flow which has recent steps.
func (c *cutter) findEnds(share shareSet, first []int32) (followed, beside bitset.Set) {
	const near = 3
	var live bitset.Set
	height := make([]int8, len(c.parents))
	followed.Add(0)
	for i, parents := range slices.Backward(c.parents) {
		if int(first[i]) != i {
			continue
		}
		vague := c.past.UncertaintyOf(int32(i)).of(share).isVague()
		if vague || live.Has(i) || height[i] == near {
			followed.Add(i)
		}
		for _, p := range parents {
			if p = first[p]; !vague && (i >= c.Old || live.Has(i)) {
				live.Add(int(p))
			} else if !vague {
				height[p] = max(height[p], min(height[i]+1, near))
			}
		}
	}
	nearness := make([]int8, c.Old)
	for i, parents := range c.parents[:c.Old] {
		least := int8(near)
		for _, p := range parents {
			if p = first[p]; p != 0 {
				least = min(least, max(nearness[p]-1, 0))
				nearness[i] = least
			}
		}
		if live.Has(i) {
			nearness[i] = near + 1
		} else if nearness[i] > 0 {
			beside.Add(i)
		}
	}
	return followed, beside
}
