package store

import "rove.example/rove/internal/base/disk"

const slotsPerGroup = 8

// slots numbers the spaces in use without gaps, a group of neighbours at a time. It has the end of each group's slots, or 0.
type slots []int32

// of is negative for a space that has no slot.
func (s slots) of(space disk.Space) int {
	group := int(space / slotsPerGroup)
	if group >= len(s) {
		return -1
	}
	return int(s[group]) - slotsPerGroup + int(space%slotsPerGroup)
}

// add gives a space's group the slots from first on, and returns the space's.
func (s *slots) add(space disk.Space, first int) int {
	group := int(space / slotsPerGroup)
	*s = append(*s, make(slots, max(0, group+1-len(*s)))...)
	(*s)[group] = int32(first + slotsPerGroup)
	return s.of(space)
}

// all yields the spaces in order, each with its slot.
func (s slots) all(yield func(disk.Space, int) bool) {
	for group, end := range s {
		for i := 0; end != 0 && i < slotsPerGroup; i++ {
			if space := disk.Space(group*slotsPerGroup + i); !yield(space, s.of(space)) {
				return
			}
		}
	}
}
