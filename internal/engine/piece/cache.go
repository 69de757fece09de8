package piece

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
)

// Hash tells a piece from any other that has had its number. It is stored, and is never 0.
func Hash(piece []byte) uint64 { return xxhash.Sum64(piece) | 1 }

// Cache holds some of one key's pieces, by number. It may lack any: a monitor
// takes a piece from it if the hash is the one that its state names.
type Cache struct {
	// Read, if set, is asked for a piece that is not here. The cache keeps the result, which may be nil.
	Read func(ID) []byte

	pages           [][]cachedPiece // of up to pagePieces each, so that a high number takes little room
	bytes, inMemory int
	shelving
	// The values that were parsed hold results that depend on the rules.
	rules       *rules.Entity
	parsedBytes int
}

const pagePieces = 256

type cachedPiece struct {
	hash uint64
	size int
	// shelved says that the shelf has it at offset. Then bytes may be nil.
	shelved bool
	offset  int64
	reads   reads
	bytes   []byte
	values  []rules.Value // once they were asked for. They outlast a Load, with all that searches have learnt of them
}

// Put keeps a piece, which must not change afterwards.
func (s *Cache) Put(number int, piece []byte) {
	s.pages = append(s.pages, make([][]cachedPiece, max(0, number/pagePieces+1-len(s.pages)))...)
	page := &s.pages[number/pagePieces]
	*page = append(*page, make([]cachedPiece, max(0, number%pagePieces+1-len(*page)))...)
	p := s.at(number)
	s.release(p)
	s.bytes, s.inMemory = s.bytes+len(piece)-p.size, s.inMemory+len(piece)
	*p = cachedPiece{hash: Hash(piece), size: len(piece), bytes: piece}
}

// release takes a piece out of memory.
func (s *Cache) release(p *cachedPiece) {
	if p.values != nil {
		s.parsedBytes -= len(p.bytes)
	}
	s.inMemory -= len(p.bytes)
	p.bytes, p.values = nil, nil
}

// Bytes is the size of the pieces.
func (s *Cache) Bytes() int { return s.bytes }

// InMemory is how much of that is in memory.
func (s *Cache) InMemory() int { return s.inMemory }

// at returns a piece that has been Put.
func (s *Cache) at(number int) *cachedPiece {
	return &s.pages[number/pagePieces][number%pagePieces]
}

// bytesOf returns a piece that has been Put, or nil if it has been dropped since.
func (s *Cache) bytesOf(number int) []byte {
	if number%pagePieces >= len(s.pages[number/pagePieces]) {
		return nil
	}
	return s.at(number).bytes
}

// find returns a piece, or nil if it is not here.
func (s *Cache) find(id ID) *cachedPiece {
	if page := id.Number / pagePieces; page < len(s.pages) && id.Number%pagePieces < len(s.pages[page]) && s.at(id.Number).hash == id.Hash {
		return s.at(id.Number)
	}
	return nil
}

func (s *Cache) has(id ID) bool { return s.find(id) != nil }

// all yields the pieces by number, with some empty ones between them.
func (s *Cache) all(yield func(int, *cachedPiece) bool) {
	for i, page := range s.pages {
		for j := range page {
			if !yield(i*pagePieces+j, &page[j]) {
				return
			}
		}
	}
}

// keepOnly drops the other pieces.
func (s *Cache) keepOnly(wanted func(number int) bool) {
	s.returnBorrowed()
	for number, p := range s.all {
		if p.hash != 0 && !wanted(number) {
			s.release(p)
			s.bytes -= p.size
			*p = cachedPiece{}
		}
	}
	for i, page := range s.pages {
		if !slices.ContainsFunc(page, func(p cachedPiece) bool { return p.hash != 0 }) {
			s.pages[i] = nil
		}
	}
}

// Copy returns a cache with the same pieces, which another goroutine may use.
func (s *Cache) Copy() *Cache {
	c := &Cache{pages: slices.Clone(s.pages), bytes: s.bytes, inMemory: s.inMemory, shelving: s.shelving}
	for i, page := range s.pages {
		c.pages[i] = slices.Clone(page)
	}
	c.borrowed = slices.Clone(s.borrowed)
	c.forgetValues()
	return c
}

func (s *Cache) forgetValues() {
	for _, p := range s.all {
		p.values = nil
	}
	s.parsedBytes = 0
}
