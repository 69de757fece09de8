package store

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/hashindex"
	"rove.example/rove/internal/base/prefetch"
)

// table is what memory holds about one space.
type table struct {
	use

	ids    []entryID // its cached entries; the first sorted are in key order
	sorted int
	// limit is above all its keys that only the cold tables have. "" says that there are none.
	limit string
	// departures counts the times that entries have left the cache.
	departures uint32
	// cleared says that the next checkpoint must delete what the cold tables have of it.
	cleared bool
	_       [16]byte // so that all lie alike in the cache lines
}

// use is the part of a table that every read or write needs, in one cache line.
type use struct {
	unfiled unfiled
	// readBefore is the number of the checkpoint after its last Get, or 0. Entries that are read are worth keeping.
	readBefore uint32
	// rewrites counts the writes that found an entry, since the last checkpoint began.
	rewrites uint32
}

// lateWrite is a value that was put while its entry was frozen.
type lateWrite struct {
	id    entryID
	cell  cell
	usage usage
}

// cache holds every entry that the cold tables lack, and some that it has.
//
// A checkpoint freezes it. Writes to existing entries go to late while the checkpoint
// reads them, and entries are not reused until it has ended and thaw has caught up.
type cache struct {
	cells
	index   hashindex.Index[entryID]
	slots   slots
	tables  []table         // by slot
	inUse   bitset[entryID] // a bit for each entry in the index
	freeIDs []entryID
	bytes   int
	large   int // the part of bytes that is in large cells
	writes  uint64
	// wanted is how many bytes have proved worth keeping since the last checkpoint.
	wanted int

	freezes  uint32
	frozen   bool
	frozenAt uint32 // the first time of the clock that the snapshot lacks
	shared   bool   // another goroutine reads the snapshot
	late     []lateWrite
	removed  []entryID // removed while frozen
}

// Large cells have room of their own beside the cache's size. Otherwise a value that fills the cache
// by itself would be written to the cold tables, and read back, for each small change to it.
const (
	largeCell = 2 << 20
	largeRoom = 96 << 20
)

func largePart(room int) int {
	if room < largeCell {
		return 0
	}
	return room
}

// load is how many bytes count against the cache's size.
func (c *cache) load() int { return c.bytes - min(c.large, largeRoom) }

// writesPerClock is how many writes share a time of the clock.
const writesPerClock = 16

// clock orders entries by their last write. It may wrap.
func (c *cache) clock() uint32 { return uint32(c.writes / writesPerClock) }

func (c *cache) table(space disk.Space) *table {
	slot := c.slots.of(space)
	if slot < 0 {
		slot = c.slots.add(space, len(c.tables))
		c.tables = append(c.tables, make([]table, slotsPerGroup)...)
	}
	return &c.tables[slot]
}

// toRead is filed, for a table that is read by key.
func (c *cache) toRead(space disk.Space) *table {
	t := c.filed(space)
	t.readBefore, t.unfiled.passing = c.freezes+1, false
	return t
}

func (c *cache) find(space disk.Space, key string, hash uint64) entryID {
	for id := range c.index.Matches(uint32(hash)) {
		if c.at(id).space() == space && c.key(id) == key {
			return id
		}
	}
	return 0
}

// current is the cell that has an entry's newest value.
func (c *cache) current(id entryID) *cell {
	e := c.at(id)
	if e.late != 0 {
		return &c.late[e.late-1].cell
	}
	return &e.cell
}

func (c *cache) get(id entryID) []byte { return c.value(c.current(id)) }

// add caches a key that is not cached yet.
func (c *cache) add(space disk.Space, key string, hash uint64, value []byte) *entry {
	if len(c.freeIDs) == 0 {
		c.grow()
	}
	id := c.freeIDs[len(c.freeIDs)-1]
	c.freeIDs = c.freeIDs[:len(c.freeIDs)-1]
	if len(c.freeIDs) > 0 {
		prefetch.Value(c.at(c.freeIDs[len(c.freeIDs)-1]))
	}
	e := c.at(id)
	*e = entry{}
	e.page, e.offset = c.take(len(key) + len(value))
	e.hash, e.written = uint32(hash), c.clock()
	e.spaceHigh, e.spaceLow, e.keyLen, e.length = uint8(space>>16), uint16(space), uint32(len(key)), uint32(len(key)+len(value))
	bytes := c.contents(&e.cell)
	copy(bytes[copy(bytes, key):], value)
	c.index.Add(e.hash, id)
	c.inUse.add(id)
	c.bytes, c.large = c.bytes+c.size(id), c.large+largePart(c.room(&e.cell))
	t := c.table(space)
	t.ids = append(t.ids, id)
	return e
}

// change reports whether a key is cached, and if so splices its value.
func (c *cache) change(space disk.Space, key string, hash uint64, keep int, rest []byte, hint usage) bool {
	id := c.find(space, key, hash)
	if id != 0 {
		c.splice(id, keep, rest, hint)
	}
	return id != 0
}

// addChanged caches the new value of a key that is not cached yet, unless that deletes nothing.
func (c *cache) addChanged(t *table, space disk.Space, key string, hash uint64, value []byte, hint usage) {
	if len(value) > 0 || key < t.limit {
		c.add(space, key, hash, value).usage = hint
	}
}

// addCold caches what the cold tables have of a key, or that they have nothing.
func (c *cache) addCold(space disk.Space, key string, hash uint64, value []byte) {
	e := c.add(space, key, hash, value)
	e.clean = true
	if value != nil {
		e.usage = revived
	}
}

func (c *cache) grow() {
	first := entryID(len(c.chunks) * chunkEntries)
	c.chunks = append(c.chunks, make([]entry, chunkEntries))
	c.inUse = append(c.inUse, make([]uint64, chunkEntries/64)...)
	for id := first + chunkEntries - 1; id >= max(first, 1); id-- {
		c.freeIDs = append(c.freeIDs, id)
	}
}

// splice changes a cached entry's value, in place if its cell is about the right size.
func (c *cache) splice(id entryID, keep int, rest []byte, hint usage) {
	e, at := c.at(id), c.current(id)
	old, kept := *at, int(e.keyLen)+keep
	length, room := kept+len(rest), c.room(at)
	if !c.changedSinceFreeze(e) {
		c.wanted += (entryBytes + room) * worthKeeping(c.frozenAt-e.written)
	}
	shared := c.shared && e.late == 0 // a checkpoint reads the old cell
	if shared {
		c.late = append(c.late, lateWrite{id, old, e.usage})
		e.late = uint32(len(c.late))
		at = c.current(id)
	}
	if e.late == 0 {
		e.written, e.clean, e.usage = c.clock(), false, e.usage.then(hint)
	} else {
		w := &c.late[e.late-1]
		w.usage = w.usage.then(hint)
	}
	if shared || length > room || length < room/4 {
		at.page, at.offset = c.take(length + min(keep, length/8+16)) // what has grown will grow again
		c.bytes += c.room(at) - room
		c.large += largePart(c.room(at)) - largePart(room)
	}
	at.length = uint32(length)
	bytes, moved := c.contents(at), at.page != old.page || at.offset != old.offset
	copy(bytes[kept:], rest)
	if moved {
		copy(bytes, c.contents(&old)[:kept])
	}
	if moved && !shared {
		c.free(old)
	}
}

// unlink takes an entry out of the index. The caller takes it off its table's list.
func (c *cache) unlink(id entryID) {
	room := c.room(c.current(id))
	c.bytes, c.large = c.bytes-entryBytes-room, c.large-largePart(room)
	c.index.Remove(c.at(id).hash, id)
	c.inUse.remove(id)
}

func (c *cache) release(id entryID) {
	c.free(c.at(id).cell)
	c.freeIDs = append(c.freeIDs, id)
}

func (c *cache) clear(space disk.Space) {
	t := c.table(space)
	for _, id := range t.ids {
		c.unlink(id)
		if c.frozen || c.at(id).late != 0 {
			c.removed = append(c.removed, id)
		} else {
			c.release(id)
		}
	}
	// A running checkpoint may be moving some of these entries into the cold tables.
	t.cleared = t.cleared || t.limit != "" || c.frozen && (len(t.ids) > 0 || t.unfiled.frozen > 0)
	c.dropUnfiled(t)
	t.ids, t.sorted, t.limit = nil, 0, ""
	t.departures++
}

// changedSinceFreeze may say so wrongly once the clock has wrapped, which only keeps an entry cached.
func (c *cache) changedSinceFreeze(e *entry) bool {
	return e.late != 0 || e.written-c.frozenAt <= c.clock()-c.frozenAt
}

// evict drops entries that a finished checkpoint has moved into the cold tables, unless they changed since.
func (c *cache) evict(s spill) {
	t := c.table(s.space)
	c.freeBlocks(s.blocks)
	overruled := t.unfiled.frozen > 0 // no entry has changed then, and none may stay
	if u := &t.unfiled; overruled {
		u.full, u.frozen = slices.Clone(u.full[u.frozen:]), 0
	}
	if t.cleared {
		return
	}
	t.limit = max(t.limit, s.limit)
	t.departures++
	for _, id := range s.ids {
		prefetch.Value(c.at(id))
	}
	for _, id := range s.ids {
		c.index.Prefetch(c.at(id).hash)
	}
	for _, id := range s.ids {
		if overruled || !c.changedSinceFreeze(c.at(id)) {
			c.unlink(id)
			c.release(id)
		}
	}
	kept, sorted := t.ids[:0], 0
	for i, id := range t.ids {
		if c.inUse.has(id) {
			kept = append(kept, id)
			if i < t.sorted {
				sorted++
			}
		}
	}
	if cap(kept) > 64+4*len(kept) {
		kept = slices.Clone(kept)
	}
	t.ids, t.sorted = kept, sorted
	t.unfiled.passing = t.readBefore < c.freezes && s.rows >= max(leastPassing, len(kept), rowsForARewrite*s.rewrites)
}

// thaw applies up to n of the changes that waited for a checkpoint, and reports whether none is left.
func (c *cache) thaw(n int) bool {
	c.frozen = false
	for ; n > 0 && len(c.late) > 0; n-- {
		w := &c.late[len(c.late)-1]
		e := c.at(w.id)
		c.free(e.cell)
		e.cell, e.written, e.clean, e.late, e.usage = w.cell, c.clock(), false, 0, w.usage
		c.late = c.late[:len(c.late)-1]
	}
	for ; n > 0 && len(c.removed) > 0; n-- {
		c.release(c.removed[len(c.removed)-1])
		c.removed = c.removed[:len(c.removed)-1]
	}
	return n > 0
}

// ordered returns a table's cached entries from a key on, in order. It sorts only
// those added since the last call, and merges them in from the back.
func (c *cache) ordered(t *table, from string) []entryID {
	search := func(ids []entryID, key string) int {
		i, _ := slices.BinarySearchFunc(ids, key, func(id entryID, key string) int { return strings.Compare(c.key(id), key) })
		return i
	}
	if t.sorted < len(t.ids) {
		added := append(make([]entryID, 0, 32), t.ids[t.sorted:]...)
		slices.SortFunc(added, func(a, b entryID) int { return strings.Compare(c.key(a), c.key(b)) })
		end := t.sorted
		for i, id := range slices.Backward(added) {
			at := search(t.ids[:end], c.key(id))
			copy(t.ids[at+i+1:], t.ids[at:end])
			t.ids[at+i], end = id, at
		}
		t.sorted = len(t.ids)
	}
	return t.ids[search(t.ids, from):]
}
