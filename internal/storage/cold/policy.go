package cold

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/disk"
)

const (
	// A large run has one part in largeShare of the weight, and at least largeWeight.
	largeShare, largeWeight = 32, 16 << 20
	// laggingRuns show that the merges can't afford rests.
	laggingRuns = 40
	// A run is rewritten once one part in wastedShare of it is cleared.
	wastedShare = 4
	// One part in idleShare of a run fits the room that a disk keeps for merges, beside what they need.
	idleShare = 10
)

// A lookup asks every run, so the many small ones get better filters than the few that have most of the keys.
const leastBitsPerKey, mostBitsPerKey = 10, 20

func bitsPerKey(weight, total int64) int {
	return min(leastBitsPerKey+2*(bits.Len64(uint64(total/max(weight, 1))|1)-1), mostBitsPerKey)
}

func weigh(runs []run) (weight int64) {
	for _, r := range runs {
		weight += r.weight
	}
	return weight
}

func (r *run) wasteful() bool {
	if r.family == disk.Passing { // the rest soon follows
		return r.cleared*wastedShare > r.size*(wastedShare-1)
	}
	return r.cleared*wastedShare > r.size
}

// reclaimable is the part of its size that need not count as used.
func (r *run) reclaimable() int64 {
	if r.wasteful() {
		return r.cleared
	}
	return min(r.cleared, r.size/idleShare)
}

func (v *version) lags() (lags bool) {
	for family := range disk.Families {
		runs, _ := v.runsOf(family)
		lags = lags || len(runs) >= laggingRuns
	}
	return lags
}

// factor is how many times its weight the newer runs before a run may reach, until they are merged with it.
// A higher one spares rewrites, and a lower one reads and room.
func (r *run) factor(total int64, oldest bool, memory int) float64 {
	unfiltered := r.filterBytes > memory/4 // probably, and so each such run costs an absent key a read
	switch large := r.weight >= max(largeWeight, total/largeShare); {
	case r.family == disk.Passing: // which is seldom read, and most often cleared before it has so many runs
		return laggingRuns * 2 / 3
	case unfiltered && r.family == disk.Hashed: // a read costs as much as rewriting dozens of these small rows
		return 0.2
	case unfiltered, large && oldest && r.family != disk.Ordered: // replaced rows then take at most half of the room
		return 1
	case large && (oldest || r.family == disk.Named):
		return 3
	}
	return 7
}

// due returns neighbours among a family's runs that should be merged, of which none is busy.
func due(runs []run, memory int, busy func(*run) bool) []run {
	total := weigh(runs)
	for i, r := range slices.Backward(runs) {
		if busy(&r) {
			continue
		}
		enough, newer := int64(r.factor(total, i == len(runs)-1, memory)*float64(r.weight)), int64(0)
		for first := i - 1; first >= 0 && !busy(&runs[first]); first-- {
			if newer += runs[first].weight; newer >= enough {
				return runs[first : i+1]
			}
		}
		if r.wasteful() {
			return runs[i : i+1]
		}
	}
	return nil
}

// insert adds a batch's run, behind so many newer ones. It passes the lighter runs with which it shares no space,
// so that the copy of a shard lies among runs of its size, and is not merged with the next few checkpoints.
func (v *version) insert(r run, newer int) {
	older, at := v.runsOf(r.family)
	older, at = older[newer:], at+newer
	for ; len(older) > 0 && older[0].weight < r.weight && !v.share(&r, &older[0]); older = older[1:] {
		at++
	}
	v.runs = slices.Insert(v.runs, at, r)
}

// share reports whether an older run shows rows of a space that a new one has.
func (v *version) share(r, older *run) bool {
	for _, t := range r.tables {
		for _, space := range t.spaces {
			if !v.hides(older, space) && slices.ContainsFunc(older.tablesOf(space), func(t *table) bool { return t.section(space) != nil }) {
				return true
			}
		}
	}
	return false
}
