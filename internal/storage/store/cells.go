package store

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/prefetch"
)

const (
	pageBytes = 32 << 10
	// Cells come in multiples of cellStep, in four sizes for each doubling. One past maxCell gets a page of its own.
	cellStep = 16
	maxCell  = 4 << 10
	// sparePages is about what a checkpoint empties, and the time until the next one fills again.
	sparePages = 128
)

// cell is where a key and its value lie, one after the other. It holds no
// pointer, so the garbage collector has nothing to do for the cache's entries.
type cell struct {
	page     uint32
	keyLen   uint32
	length   uint32 // with the key
	offset   uint16
	spaceLow uint16 // see entry.space
}

// page is cut into cells of one size.
type page struct {
	bytes           []byte
	size            int
	used, fullWords int // of taken, at its start
	taken           bitset[int]
}

// cells hands out cells. A page that empties may be cut anew, so memory follows the sizes in use.
type cells struct {
	slab
	unused  []uint32
	spare   [][]byte                       // of pages that have emptied
	hasRoom [maxCell/cellStep + 1][]uint32 // by size
}

func cellSize(length int) int {
	step := max(cellStep, 1<<bits.Len(uint(length))>>3)
	return max(cellStep, (length+step-1)&^(step-1))
}

// take returns where a cell lies that has room for at least so many bytes. It fetches the next of that size.
func (a *cells) take(room int) (pageID uint32, offset uint16) {
	size := cellSize(room)
	if size > maxCell {
		return a.addPage(page{bytes: make([]byte, size), size: size}), 0
	}
	open := &a.hasRoom[size/cellStep]
	if len(*open) == 0 {
		*open = append(*open, a.addPage(page{bytes: a.emptyPage(), size: size, taken: make(bitset[int], pageBytes/size/64+1)}))
	}
	id := (*open)[len(*open)-1]
	p := &a.pages[id]
	place := p.taken.firstAbsent(p.fullWords)
	p.taken.add(place)
	p.used, p.fullWords = p.used+1, place/64
	if p.full() {
		*open = (*open)[:len(*open)-1]
	} else {
		prefetch.Slice(p.bytes[p.taken.firstAbsent(p.fullWords)*size:][:size])
	}
	return id, uint16(place * size)
}

func (a *cells) emptyPage() (bytes []byte) {
	last := len(a.spare) - 1
	if last < 0 {
		return make([]byte, pageBytes)
	}
	bytes, a.spare[last], a.spare = a.spare[last], nil, a.spare[:last]
	return bytes
}

func (p *page) full() bool { return (p.used+1)*p.size > pageBytes }

func (a *cells) addPage(p page) uint32 {
	if len(a.unused) == 0 {
		a.unused, a.pages = append(a.unused, uint32(len(a.pages))), append(a.pages, page{})
	}
	id := a.unused[len(a.unused)-1]
	a.unused, a.pages[id] = a.unused[:len(a.unused)-1], p
	return id
}

func (a *cells) free(c cell) {
	if p := &a.pages[c.page]; p.size <= maxCell {
		open := &a.hasRoom[p.size/cellStep]
		if p.full() {
			*open = append(*open, c.page)
		}
		place := int(uint32(c.offset) / uint32(p.size))
		p.taken.remove(place)
		p.used, p.fullWords = p.used-1, min(p.fullWords, place/64)
		if p.used > 0 || len(*open) == 1 {
			return
		}
		*open = slices.DeleteFunc(*open, func(id uint32) bool { return id == c.page })
		if len(a.spare) < sparePages {
			a.spare = append(a.spare, p.bytes)
		}
	}
	a.pages[c.page], a.unused = page{}, append(a.unused, c.page)
}
