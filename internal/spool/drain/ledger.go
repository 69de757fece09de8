package drain

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/spool/ring"
)

// ledger knows which records have no final answer yet. A record's bytes are free only once it has one, or lies further up the ring too.
type ledger struct {
	entries    []entry // in the ring's order, from the oldest that is open
	base       uint64  // the number of entries[0]
	read       uint64  // where the next record begins
	open, live int     // the open items, and their bytes

	moved   map[uint64]*item // the open items that are no longer where they began, by origin
	origins []uint64         // has all of those, and is sorted unless mixed
	mixed   bool

	counts, freed ring.Counts
	losses        uint8 // as in a progress
}

type entry struct {
	at      uint64
	open    *item
	outcome outcome
}

// outcome is how an event has ended.
type outcome uint8

const (
	undecided outcome = iota
	acked
	conflict
	dropped
	refused
	lost // it stands for records that are missing
)

func (o outcome) addTo(c *ring.Counts) {
	switch o {
	case acked:
		c.Acked++
	case conflict:
		c.Conflicts++
	case refused:
		c.Refused++
		c.Dropped++
	case dropped:
		c.Dropped++
	}
}

func (l *ledger) entryOf(it *item) *entry { return &l.entries[it.entry-l.base] }

// add opens an entry for an item that lies at a position.
func (l *ledger) add(it *item, at uint64) {
	it.entry = l.base + uint64(len(l.entries))
	l.entries, l.open, l.live = append(l.entries, entry{at: at, open: it}), l.open+1, l.live+it.size()
	l.setOrigin(it, it.origin)
}

func (l *ledger) setOrigin(it *item, origin uint64) {
	if it.origin = origin; origin == l.entryOf(it).at || l.moved[origin] == it {
		return
	}
	if l.moved == nil {
		l.moved = map[uint64]*item{}
	}
	l.mixed = l.mixed || len(l.origins) > 0 && origin < l.origins[len(l.origins)-1]
	l.moved[origin], l.origins = it, append(l.origins, origin)
}

// find returns the open item with an origin, or nil.
func (l *ledger) find(origin uint64) *item {
	if it := l.moved[origin]; it != nil {
		return it
	}
	i, found := slices.BinarySearchFunc(l.entries, origin, func(e entry, at uint64) int { return cmp.Compare(e.at, at) })
	if !found {
		return nil
	}
	return l.entries[i].open
}

// move follows the reading of an item's copy.
func (l *ledger) move(it *item, to uint64) {
	l.vacate(it)
	l.add(it, to)
}

func (l *ledger) decide(it *item, o outcome) {
	l.entryOf(it).outcome = o
	o.addTo(&l.counts)
}

// rewrite gives an open item other bytes.
func (l *ledger) rewrite(it *item, kind itemKind, data []byte) {
	l.live += len(data) - len(it.data)
	it.kind, it.data = kind, data
}

func (l *ledger) close(it *item) {
	l.forgetOrigin(it)
	l.vacate(it)
}

func (l *ledger) forgetOrigin(it *item) {
	if len(l.moved) > 0 && l.moved[it.origin] == it {
		delete(l.moved, it.origin)
	}
}

func (l *ledger) vacate(it *item) {
	l.entryOf(it).open, l.open, l.live = nil, l.open-1, l.live-it.size()
	gone := 0
	for ; gone < len(l.entries) && l.entries[gone].open == nil; gone++ {
		if l.entries[gone].outcome.addTo(&l.freed); l.entries[gone].outcome == lost {
			l.losses = nextName(l.losses)
		}
	}
	if l.base += uint64(gone); gone == len(l.entries) && cap(l.entries) <= 1024 {
		l.entries = l.entries[:0]
	} else {
		l.entries = l.entries[gone:]
	}
}

func (l *ledger) free() uint64 {
	if len(l.entries) == 0 {
		return l.read
	}
	return l.entries[0].at
}

func (l *ledger) settled() uint64 {
	if l.mixed {
		slices.Sort(l.origins)
		l.mixed = false
	}
	for len(l.origins) > 0 && l.moved[l.origins[0]] == nil {
		l.origins = l.origins[1:]
	}
	if len(l.origins) == 0 {
		return l.free()
	}
	return min(l.origins[0], l.free())
}
