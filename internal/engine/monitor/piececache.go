package monitor

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
)

// PieceHash tells a piece from any other that has had its number. It is stored, and is never 0.
func PieceHash(piece []byte) uint64 { return xxhash.Sum64(piece) | 1 }

// PieceCache holds some of one key's pieces, by number. It may lack any: a monitor
// takes a piece from it if the hash is the one that its state names.
type PieceCache struct {
	// Read, if set, is asked for a piece that is not here. The cache keeps the result, which may be nil.
	Read func(number int) []byte

	pieces          []cachedPiece
	bytes, inMemory int
	shelving
	// The values that were parsed hold results that depend on the rules.
	rules       *rules.Entity
	parsedBytes int
}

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
func (s *PieceCache) Put(number int, piece []byte) {
	s.pieces = append(s.pieces, make([]cachedPiece, max(0, number+1-len(s.pieces)))...)
	p := &s.pieces[number]
	s.release(p)
	s.bytes, s.inMemory = s.bytes+len(piece)-p.size, s.inMemory+len(piece)
	*p = cachedPiece{hash: PieceHash(piece), size: len(piece), bytes: piece}
}

// release takes a piece out of memory.
func (s *PieceCache) release(p *cachedPiece) {
	if p.values != nil {
		s.parsedBytes -= len(p.bytes)
	}
	s.inMemory -= len(p.bytes)
	p.bytes, p.values = nil, nil
}

// Bytes is the size of the pieces.
func (s *PieceCache) Bytes() int { return s.bytes }

// InMemory is how much of that is in memory.
func (s *PieceCache) InMemory() int { return s.inMemory }

func (s *PieceCache) has(number int, hash uint64) bool {
	return number < len(s.pieces) && s.pieces[number].hash == hash
}

// Copy returns a cache with the same pieces, which another goroutine may use.
func (s *PieceCache) Copy() *PieceCache {
	c := &PieceCache{pieces: slices.Clone(s.pieces), bytes: s.bytes, inMemory: s.inMemory, shelving: s.shelving}
	c.borrowed = slices.Clone(s.borrowed)
	c.forgetValues()
	return c
}

func (s *PieceCache) forgetValues() {
	for i := range s.pieces {
		s.pieces[i].values = nil
	}
	s.parsedBytes = 0
}
