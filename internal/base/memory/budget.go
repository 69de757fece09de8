// Package memory divides a node's budget of memory among its uses.
//
// Only large keys need these parts, which come on top of the budget:
//
//   - 96 MiB for the store's values of 2 MiB or more.
//   - 256 MiB for monitors with a state of 512 KiB or more, for 30 s after their last event.
//   - 128 MiB for the pieces of large keys, for as long, and 2 MiB for each search.
//   - 256 MiB for further pieces that running searches try over and over.
//
// Other pieces go to a file with no name in the data directory. They stay in memory if the disk fails or has under 1 GiB left.
// In all they take up to 512 MiB, besides the two largest keys and those being fetched or searched.
package memory

import "cmp"

// Budget is the memory that a node may use, in bytes. Zero stands for Default.
type Budget int64

// A node with shards usually has Holding, and at least Least. One with none needs no rows or tables, and has Hosting or more.
const (
	Holding Budget = 256 << 20
	Default Budget = 128 << 20
	Least   Budget = 96 << 20
	Hosting Budget = 64 << 20
)

// share is so many MiB at Default, and a percentage of all that is above it. Below, it shrinks to half at Least.
// The percentages add up to 90. The rest of a budget is for the program, its threads and the events in flight.
func (b Budget) share(mebibytes, percent Budget) int {
	if b == 0 {
		b = Default
	}
	if b >= Default {
		return int(mebibytes<<20 + (b-Default)/100*percent)
	}
	return int(mebibytes<<20 - mebibytes<<19*(Default-max(b, Least))/(Default-Least))
}

// Bytes is all of it.
func (b Budget) Bytes() int { return int(cmp.Or(b, Default)) }

// Rows is for the store's caches of recently used rows.
func (b Budget) Rows() int { return b.share(15, 15) }

// Tables is for the indexes and filters of the rows on disk.
func (b Budget) Tables() int { return b.share(16, 45) }

// Garbage is how much the heap may grow between two collections.
func (b Budget) Garbage() int { return b.share(12, 15) }

// Monitors is for those that stay at a host between events.
func (b Budget) Monitors() int { return b.share(8, 5) }

// Readers is for the verdicts that wait for followers and listings.
func (b Budget) Readers() int { return b.Bytes() / 8 }

// Events is for those that a node has admitted and not yet judged.
func (b Budget) Events() int { return b.share(16, 10) }

// Rings is for the events in flight that a node has read from rings and pumps.
func (b Budget) Rings() int { return b.Bytes() / 8 }
