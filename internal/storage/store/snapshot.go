package store

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"rove.example/rove/internal/base/disk"
)

// snapshot is a frozen cache, as another goroutine may read it.
type snapshot struct {
	slab          slab
	inUse         bitset[entryID]
	clock         uint32
	slots         slots
	tables        []frozenUse // by slot
	cleared       []disk.Space
	bytes, wanted int
	// mayBeCold is set before an erasure, which drops a replaced row only if the cold tables have the newer one.
	mayBeCold func(disk.Space, string) bool

	// What split has made of it:
	hot    bitset[entryID]
	spills []spill

	sorting sorting
}

// frozenUse is how a table was used before a snapshot.
type frozenUse struct {
	read     bool // Get is used on it
	rewrites uint32
	blocks   []cell
}

// spill is what leaves the cache of one space.
type spill struct {
	space    disk.Space
	ids      []entryID
	blocks   []cell // of unfiled writes
	rewrites int

	// Once it is written:
	rows  int
	limit string // above all their keys
}

// freeze takes a snapshot, in a time that follows the number of spaces.
func (c *cache) freeze() *snapshot {
	c.writes += writesPerClock
	c.frozen, c.shared, c.frozenAt = true, true, c.clock()
	s := &snapshot{
		slab: slab{slices.Clone(c.chunks), slices.Clone(c.pages)}, inUse: slices.Clone(c.inUse),
		clock: c.clock(), slots: slices.Clone(c.slots), tables: make([]frozenUse, len(c.tables)), bytes: c.bytes, wanted: c.wanted + c.large,
	}
	c.wanted, c.freezes = 0, c.freezes+1
	for space, i := range c.slots.all {
		t := &c.tables[i]
		s.tables[i], t.rewrites = frozenUse{t.readBefore != 0, t.rewrites, t.unfiled.freeze()}, 0
		t.unfiled.passing = t.unfiled.passing && !t.unfiled.empty()
		if t.cleared {
			s.cleared, t.cleared = append(s.cleared, space), false
		}
	}
	return s
}

// Entries are ranked by the time since their last write, in 32 steps for each
// doubling. Tables that are only written and scanned rank after all others.
const (
	agesPerDoubling = 32
	ages            = 32 * agesPerDoubling
	ranks           = 2 * ages
)

func (s *snapshot) tableOf(e *entry) *frozenUse { return &s.tables[s.slots.of(e.space())] }

func (s *snapshot) rank(e *entry) int {
	age := s.clock - e.written
	shift := bits.Len32(age / (2 * agesPerDoubling))
	rank := shift*agesPerDoubling + int(age>>shift)
	if !s.tableOf(e).read {
		rank += ages
	}
	return rank
}

// retiredFor is how long, by the clock, a retired entry keeps its rank. A last event often has stragglers.
const retiredFor = 8192 / writesPerClock

// unwanted reports whether an entry leaves the cache even if there is room. The more room
// a checkpoint makes, the later the next one comes. A large value costs too much to read back.
func (s *snapshot) unwanted(e *entry) bool {
	return e.deleted() || e.usage == retired && s.clock-e.written > retiredFor && e.length <= maxCell || len(s.tableOf(e).blocks) > 0
}

// worthKeeping is how many entries may stay for one that was used again, and had this age at the last checkpoint.
// Writing six to the hot file costs about as much as reading one back. The use of a young one says nothing of the others.
func worthKeeping(age uint32) int {
	if age <= retiredFor {
		return 1
	}
	return 6
}

// splitAll splits each lane's snapshot. It keeps the same share of each, so a lane that is left alone gives up its room in time.
func splitAll(snaps []*snapshot, cacheBytes int) {
	total, wanted := 0, 0
	for _, s := range snaps {
		total, wanted = total+s.bytes, wanted+s.wanted
	}
	keepBytes := min(min(cacheBytes/100*leastKeptPercent, enoughKept)+wanted, cacheBytes/100*mostKeptPercent)
	for _, s := range snaps {
		s.hot, s.spills = s.split(int(float64(keepBytes) * float64(s.bytes) / float64(max(total, 1))))
	}
}

// split keeps the best-ranked entries, up to keepBytes, and spills the others
// and the unwanted. It returns the kept entries that the cold tables lack.
func (s *snapshot) split(keepBytes int) (hot bitset[entryID], spills []spill) {
	var bytesAt [ranks]int
	for id := range s.inUse.all() {
		if e := s.slab.at(id); !s.unwanted(e) {
			bytesAt[s.rank(e)] += s.slab.size(id)
		}
	}
	edge := 0 // the rank that fits only in part
	for ; edge < ranks && bytesAt[edge] <= keepBytes; edge++ {
		keepBytes -= bytesAt[edge]
	}

	hot = make(bitset[entryID], len(s.inUse))
	leaving := make(bitset[entryID], len(s.inUse))
	for id := range s.inUse.all() {
		e := s.slab.at(id)
		rank := s.rank(e)
		keep := !s.unwanted(e) && (rank < edge || rank == edge && s.slab.size(id) <= keepBytes)
		if keep && s.mayBeCold != nil && !e.clean {
			keep = !s.mayBeCold(e.space(), s.slab.key(id))
		}
		if keep && rank == edge {
			keepBytes -= s.slab.size(id)
		}
		if !keep {
			leaving.add(id)
		} else if !e.clean {
			hot.add(id)
		}
	}
	lists := s.bySlot(leaving)
	for space, slot := range s.slots.all {
		if t := &s.tables[slot]; len(lists[slot])+len(t.blocks) > 0 {
			spills = append(spills, spill{space: space, ids: lists[slot], blocks: t.blocks, rewrites: int(t.rewrites)})
		}
	}
	return hot, spills
}

// bySlot lists some entries for each slot. The lists share one allocation.
func (s *snapshot) bySlot(entries bitset[entryID]) [][]entryID {
	counts, total := make([]int32, len(s.tables)), 0
	for id := range entries.all() {
		counts[s.slots.of(s.slab.at(id).space())]++
		total++
	}
	lists, room := make([][]entryID, len(counts)), make([]entryID, total)
	for slot, count := range counts {
		lists[slot], room = room[:0:count], room[count:]
	}
	for id := range entries.all() {
		list := &lists[s.slots.of(s.slab.at(id).space())]
		*list = append(*list, id)
	}
	return lists
}

// limit returns a key just above the last of these that is not deleted, or "".
func (s *slab) limit(ids []entryID) string {
	for _, id := range slices.Backward(ids) {
		if !s.at(id).deleted() {
			return s.key(id) + "\x00"
		}
	}
	return ""
}

// clearedIn lists the tables that any lane has cleared, in order.
func clearedIn(snaps []*snapshot) (spaces []disk.Space) {
	for _, s := range snaps {
		spaces = append(spaces, s.cleared...)
	}
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

// rows is some of one table's, in key order.
type rows struct {
	ids  []entryID
	slab *slab
}

// rowsOf completes a spill, and returns its rows. They are valid until its next call.
func (s *snapshot) rowsOf(sp *spill) rows {
	s.slab.prefetch(sp.ids)
	r := rows{s.sorting.latest(&s.slab, sp), &s.sorting.slab}
	sp.rows, sp.limit = len(r.ids), r.slab.limit(r.ids)
	sp.rewrites += len(s.sorting.ids) - len(r.ids)
	return r
}

// eachSpilled visits the changed rows that leave the lanes' caches, in order of their spaces and keys.
func eachSpilled(snaps []*snapshot, visit func(space disk.Space, key string, value []byte)) {
	type laneSpill struct {
		*spill
		of *snapshot
	}
	var all []laneSpill
	for _, s := range snaps {
		for i := range s.spills {
			all = append(all, laneSpill{&s.spills[i], s})
		}
	}
	slices.SortFunc(all, func(a, b laneSpill) int { return cmp.Compare(a.space, b.space) })
	for lanes := []rows(nil); len(all) > 0; lanes = lanes[:0] {
		space := all[0].space
		for ; len(all) > 0 && all[0].space == space; all = all[1:] {
			lanes = append(lanes, all[0].of.rowsOf(all[0].spill))
		}
		for _, run := range inKeyOrder(lanes) {
			for _, id := range run.ids {
				if e := run.slab.at(id); !e.clean {
					visit(space, run.slab.key(id), run.slab.value(&e.cell))
				}
			}
		}
	}
}

// inKeyOrder merges several lanes' rows of one table. Few tables are shared, and those are small.
func inKeyOrder(lanes []rows) (single []rows) {
	if len(lanes) == 1 {
		return lanes
	}
	for _, r := range lanes {
		for i := range r.ids {
			single = append(single, rows{r.ids[i : i+1], r.slab})
		}
	}
	slices.SortFunc(single, func(a, b rows) int { return strings.Compare(a.slab.key(a.ids[0]), b.slab.key(b.ids[0])) })
	return single
}
