package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// Most rows only pass through the cache: verdicts, indexes, and all that a witness stores. Finding, adding and evicting an entry
// for each costs more than the rest of its way to the disk. So a table whose rows nobody has read before they left takes its
// writes unfiled: it appends them to blocks, which the next checkpoint sorts. See journal/unfiled-rows.md.
//
// The invariant is that a table's unfiled writes are newer than all its entries. Whatever reads the table, or writes it
// in another way, files them first. A checkpoint that finds any spills all of the table's entries with them.

const (
	// A write is the lengths of its key and its value in two bytes each, and then those two. It lies in one block.
	blockBytes, writeHeadBytes, largestUnfiled = 2 << 10, 4, 768
	// A checkpoint must spill leastPassing of a table's rows, for its next ones to be worth a block.
	// And it must spill rowsForARewrite for each that was written again, or entries would save more than they cost.
	leastPassing, rowsForARewrite = 8, 8
)

// unfiled is the writes of one table, oldest first.
type unfiled struct {
	full    []cell
	open    cell  // its length is 0 if there is none
	frozen  int32 // this many of full belong to the running checkpoint, which frees them
	passing bool  // the table takes more
}

func (u *unfiled) empty() bool { return len(u.full) == 0 && u.open.length == 0 }

func (u *unfiled) closeBlock() {
	if u.open.length > 0 {
		u.full, u.open = append(u.full, u.open), cell{}
	}
}

// freeze returns the blocks for a checkpoint. They stay part of the table until it has ended.
func (u *unfiled) freeze() []cell {
	u.closeBlock()
	u.frozen = int32(len(u.full))
	return u.full[:u.frozen:u.frozen]
}

// putUnfiled reports whether the table takes the write.
func (c *cache) putUnfiled(t *table, key string, value []byte) bool {
	size, u := writeHeadBytes+len(key)+len(value), &t.unfiled
	if !u.passing || size > largestUnfiled {
		return false
	}
	if int(u.open.length)+size > blockBytes {
		u.closeBlock()
	}
	if u.open.length == 0 {
		u.open.page, u.open.offset = c.take(blockBytes)
		c.bytes += blockBytes
	}
	u.open.length += uint32(size)
	b := c.contents(&u.open)[int(u.open.length)-size:]
	binary.LittleEndian.PutUint32(b, uint32(len(value))<<16|uint32(len(key)))
	copy(b[writeHeadBytes+copy(b[writeHeadBytes:], key):], value)
	return true
}

// writesIn yields where the writes of some blocks have their keys and values.
func (s *slab) writesIn(blocks []cell) iter.Seq[cell] {
	return func(yield func(cell) bool) {
		for _, block := range blocks {
			for b, at := s.contents(&block), uint32(0); at < block.length; {
				head := binary.LittleEndian.Uint32(b[at:])
				w := cell{page: block.page, keyLen: head & 0xffff, length: head&0xffff + head>>16, offset: block.offset + uint16(at+writeHeadBytes)}
				if at += writeHeadBytes + w.length; !yield(w) {
					return
				}
			}
		}
	}
}

// filed returns a table with all its writes in entries. It changes no entry that has been read since the table's last write.
func (c *cache) filed(space disk.Space) *table {
	t := c.table(space)
	if !t.unfiled.empty() {
		c.file(space, t)
	}
	return t
}

func (c *cache) file(space disk.Space, t *table) {
	t.unfiled.closeBlock()
	for w := range c.writesIn(t.unfiled.full) {
		key, value := codec.View(c.contents(&w)[:w.keyLen]), c.value(&w)
		if hash := hashKey(space, key); !c.change(space, key, hash, 0, value, retired) {
			c.addChanged(t, space, key, hash, value, retired)
		}
	}
	c.dropUnfiled(t)
}

func (c *cache) dropUnfiled(t *table) {
	t.unfiled.closeBlock()
	c.freeBlocks(t.unfiled.full[t.unfiled.frozen:])
	t.unfiled = unfiled{}
}

func (c *cache) freeBlocks(blocks []cell) {
	for _, block := range blocks {
		c.free(block)
	}
	c.bytes -= len(blocks) * blockBytes
}

// sorting is where a checkpoint puts one table's unfiled writes in order.
type sorting struct {
	slab
	ids  []entryID
	room []uint64
}

// latest returns the newest row of each key among a spill's entries and blocks, in order. They are valid until its next call.
func (s *sorting) latest(from *slab, sp *spill) []entryID {
	s.pages, s.ids = from.pages, s.ids[:0]
	next := func() *entry {
		id := entryID(len(s.ids))
		if int(id) == len(s.chunks)*chunkEntries {
			s.chunks = append(s.chunks, make([]entry, chunkEntries))
		}
		s.ids = append(s.ids, id)
		return s.at(id)
	}
	for _, id := range sp.ids {
		e := next()
		e.cell, e.clean = from.at(id).cell, from.at(id).clean
	}
	for w := range from.writesIn(sp.blocks) {
		e := next()
		e.cell, e.clean = w, false
	}
	s.room = slices.Grow(s.room[:0], len(s.ids))
	s.sort(s.ids, 0, s.room)
	latest := s.ids[:0]
	for _, id := range s.ids {
		if last := len(latest) - 1; last >= 0 && s.key(latest[last]) == s.key(id) {
			latest[last] = max(latest[last], id)
		} else {
			latest = append(latest, id)
		}
	}
	return latest
}
