package replica

import "rove.example/rove/internal/base/disk"

func holdsTombstones(space disk.Space) bool {
	return space >= firstTombstoneSpace && space < savedSpace
}

// Erasable tells the store which tables may hold keys or attributes.
func Erasable(space disk.Space) bool { return space < endOfSpaces && !holdsTombstones(space) }

// Filtering tells the store which tables are asked for keys that they lack. A birth asks that of the
// monitors and that of the tombstones. The first stays filtered at any size, so a birth costs at most one read.
func Filtering(space disk.Space) disk.Filtering {
	switch {
	case holdsTombstones(space):
		return disk.BoundedFilter
	case space >= firstShardSpace && space < format1IndexedSpace && (space-firstShardSpace)%2 == 1, // verdicts
		space >= secondShardSpace && space < endOfSpaces && (space-secondShardSpace)%2 == 1:
		return disk.NoFilter
	}
	return disk.GrowingFilter
}
