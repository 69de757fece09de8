// Package piece keeps the bulky parts of a large state outside it: an event's values, the results of its guards, the edges
// that it waits for, a long name, and old digests. A piece never changes, and the state has only its size and hash.
// The monitor's caller stores the pieces, and brings them back when one is lacking. See journal/large-states.md.
//
// Invariant: bytes are given out only if they have the hash that the state names. Otherwise the work in hand is
// abandoned, and Wanted names the piece.
package piece

import (
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
)

// none stands for no piece.
const none = -1

const (
	// MaxNumber bounds the pieces' numbers, and maxSize their sizes.
	MaxNumber = 1<<31 - 1
	maxSize   = 1 << 30
	// LeastWanted is how many bytes of pieces are fetched for a monitor that has none.
	LeastWanted = 256 << 10
	// expandedBytes is how many bytes of a cache's lists and objects stay converted for CEL, which takes several times as much.
	expandedBytes = 32 << 20
	// ReadOverhead is what reading a piece from a disk costs besides its bytes, in the same unit.
	ReadOverhead = 2 << 10
	// shelvedBytesPerWork is how much of a piece is read from a shelf in one unit of effort.
	shelvedBytesPerWork = 8
)

// ID names a piece of a monitor.
type ID struct {
	Number, Size int
	Hash         uint64
}

// Named is a piece that a state names.
type Named struct {
	ID
	// Filed says that it has digests, or else is a folder of such pieces. Then Level is above 0.
	Filed bool
	Level uint8
}

// List is a monitor's knowledge of its pieces, which are numbered from 0.
type List struct {
	count int
	list  []Named // those that a new event may need
	bytes int     // their size
	filed []Named // those that are filed, and are in no folder

	// The caller has those before saved. The others take newBytes.
	saved, newBytes int
	cache           *Cache // nil until it is needed
	// The first that was not to be had is among[lacked-1], unless lacked is 0.
	among     []Named
	lacked    int
	dropped   bool // a cut has stopped naming some
	readBytes int  // what the cache's reads have cost

	rules *rules.Entity
	work  *effort.Meter
}

// Begin is for another state. It forgets the cache, and what was read or lacking. Reset must follow.
func (l *List) Begin() { l.cache, l.lacked, l.readBytes = nil, 0, 0 }

// Reset forgets the pieces' names, which the state is about to give again.
func (l *List) Reset(r *rules.Entity, work *effort.Meter) {
	l.count, l.list, l.bytes, l.filed, l.work = 0, l.list[:0], 0, l.filed[:0], work
	if l.rules != r {
		if l.rules = r; l.cache != nil {
			l.Use(l.cache)
		}
	}
}

// Use sets the cache in which pieces are looked for, and new ones are put.
func (l *List) Use(c *Cache) {
	l.cache = c
	c.uses++
	if c.rules != l.rules {
		c.rules = l.rules
		c.forgetValues()
	}
}

// Cache returns that, which is a new one if there was none.
func (l *List) Cache() *Cache {
	if l.cache == nil {
		l.Use(new(Cache))
	}
	return l.cache
}

func (l *List) next(p Named) Named {
	p.Number = l.count
	l.count++
	return p
}

// Add names the next piece.
func (l *List) Add(size int, hash uint64) {
	l.list, l.bytes = append(l.list, l.next(Named{ID: ID{Size: size, Hash: hash}})), l.bytes+size
}

// AddFiled names the next, which has digests.
func (l *List) AddFiled(size int, hash uint64) {
	l.filed = append(l.filed, l.next(Named{ID: ID{Size: size, Hash: hash}, Filed: true}))
}

// Skip leaves some numbers unnamed.
func (l *List) Skip(n int) { l.count += n }

// Count is how many numbers are taken.
func (l *List) Count() int { return l.count }

// Any reports whether there is one that a new event may need.
func (l *List) Any() bool { return len(l.list) > 0 }

// Bytes is the size of those.
func (l *List) Bytes() int { return l.bytes }

// Filed counts the others that are named.
func (l *List) Filed() int { return len(l.filed) }

// All yields those that are named, in the order of their numbers.
func (l *List) All(yield func(Named) bool) {
	for list, filed := l.list, l.filed; len(list)+len(filed) > 0; {
		from := &filed
		if len(filed) == 0 || len(list) > 0 && list[0].Number < filed[0].Number {
			from = &list
		}
		if !yield((*from)[0]) {
			return
		}
		*from = (*from)[1:]
	}
}

// find returns the place in the list of the piece with a number, or none.
func (l *List) find(number int) int {
	end := min(number+1, len(l.list))
	first := min(max(0, number-(l.count-len(l.list))), end)
	if i, found := sort.Find(end-first, func(i int) int { return number - l.list[first+i].Number }); found {
		return first + i
	}
	return none
}

// Find returns the piece with a number, if a new event may need it.
func (l *List) Find(number int) (id ID, found bool) {
	if i := l.find(number); i != none {
		return l.list[i].ID, true
	}
	return ID{}, false
}

// ReadNumber reads that of such a piece. It fails, or has failed before, if it returns -1.
func (l *List) ReadNumber(r *codec.Reader) int {
	if number := r.Below(l.count); r.Err() == nil && l.find(number) != none {
		return number
	}
	r.Fail()
	return none
}

// Keep stops naming those that are not used, and reports whether there were any. The state must then be written anew.
func (l *List) Keep(used map[int]bool) (changed bool) {
	named := len(l.list)
	l.list = slices.DeleteFunc(l.list, func(p Named) bool { return !used[p.Number] })
	l.dropped = l.dropped || len(l.list) < named
	return len(l.list) < named
}

// MayNeed is false for such a piece.
func (l *List) MayNeed(number int) bool {
	return number >= l.count || l.find(number) != none ||
		slices.ContainsFunc(l.filed, func(p Named) bool { return p.Number == number || p.Level > 0 && p.Number > number })
}

// ForgetNeedless takes those out of the cache.
func (l *List) ForgetNeedless() {
	if l.dropped && l.cache != nil {
		l.cache.keepOnly(l.MayNeed)
	}
	l.dropped = false
}

// Hold keeps the bytes of the next piece for TakeNew, and returns their hash.
func (l *List) Hold(b []byte) uint64 {
	l.Cache().Put(l.count, b)
	l.newBytes += len(b)
	return l.cache.at(l.count).hash
}

// NewBytes is the size of those that the caller lacks.
func (l *List) NewBytes() int { return l.newBytes }

// TakeNew returns them, and the number of the first.
func (l *List) TakeNew() (first int, made [][]byte) {
	for number := l.saved; number < l.count; number++ {
		made = append(made, l.cache.bytesOf(number))
	}
	first = l.saved
	l.ForgetNeedless()
	l.Saved()
	return first, made
}

// Saved says that the caller has all.
func (l *List) Saved() { l.saved, l.newBytes = l.count, 0 }

// ReadBytes is what the cache's reads have cost since Begin, not counting those of filed pieces.
func (l *List) ReadBytes() int { return l.readBytes }

// Lacks reports whether one was not to be had.
func (l *List) Lacks() bool { return l.lacked != 0 }

// Wanted lists that one, and then its older and newer neighbours of the same kind.
// They about double the cache, so that even a search of all is begun only a few times.
func (l *List) Wanted() (wanted []ID) {
	list, cache, room := l.list, l.Cache(), LeastWanted
	if l.Lacks() {
		list = l.among
	}
	for _, p := range list {
		if cache.has(p.ID) {
			room += p.Size
		}
	}
	for i := 0; i < len(list) && room > 0; i++ {
		p := list[i]
		if i < l.lacked {
			p = list[l.lacked-1-i]
		}
		if !cache.has(p.ID) {
			wanted, room = append(wanted, p.ID), room-p.Size
		}
	}
	return wanted
}

// Get returns the bytes of one that a new event may need, or nil if it is not to be had.
func (l *List) Get(number int) []byte {
	if p := l.get(number); p != nil {
		return p.bytes
	}
	return nil
}

// Values returns the n values in such a piece. They mean nothing if the work is abandoned.
func (l *List) Values(number, n int) []rules.Value {
	p := l.get(number)
	if p == nil {
		return make([]rules.Value, n)
	}
	if len(p.values) != n {
		values := l.work.Evaluator.ParseValues(p.bytes, n, l.cache.parsedBytes < expandedBytes)
		if l.work.Abandoned() {
			return values // and the cache outlasts this work
		}
		p.values = values
		l.cache.parsedBytes += len(p.bytes)
	}
	return p.values
}

func (l *List) get(number int) *cachedPiece {
	i := l.find(number)
	if i == none {
		l.lack(nil, 0)
		return nil
	}
	p, read := l.fetch(l.list, i)
	if read {
		l.readBytes += ReadOverhead + l.list[i].Size
	}
	return p
}

// fetch is get for one of any list. It reports whether it has called the cache's Read.
func (l *List) fetch(among []Named, i int) (_ *cachedPiece, read bool) {
	cache, id := l.Cache(), among[i].ID
	if cached := cache.find(id); cached != nil {
		if !cached.shelved || cached.bytes != nil {
			return cached, false
		}
		cache.borrow(id.Number)
		l.work.Visit((ReadOverhead + id.Size) / shelvedBytesPerWork)
	}
	if read = !cache.has(id) && cache.Read != nil && !l.Lacks(); read {
		cache.Put(id.Number, cache.Read(id))
	}
	cached := cache.find(id)
	if cached == nil {
		l.lack(among, i)
	}
	return cached, read
}

func (l *List) lack(among []Named, i int) {
	if !l.Lacks() {
		l.among, l.lacked = slices.Clone(among), i+1
	}
	l.work.Abandon()
}
