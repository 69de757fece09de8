package monitor

// Shelf keeps pieces outside memory. The copies of a cache use it from several goroutines.
type Shelf interface {
	Append(b []byte) (offset int64, err error)
	Fill(b []byte, offset int64) error
}

// borrowedBytes is how many bytes of shelved pieces a cache has in memory at once, besides the last that it has read.
const borrowedBytes = 2 << 20

// maxReads is how often one use of a cache reads a piece from the shelf. The piece then stays in memory until
// the next Shelve, since a search of pairs would read it for each pair, and take a thousand times as long.
const maxReads = 4

// reads counts how often a piece was borrowed in a use of its cache.
type reads struct{ use, count uint32 }

// shelving is a cache's use of a Shelf.
type shelving struct {
	shelf Shelf
	uses  uint32
	// borrowed lists the shelved pieces that are in memory too. They take borrowedSize.
	borrowed     []int
	borrowedSize int
}

// Shelve moves pieces to a shelf until about n bytes have left memory, or all have. A cache must always get the same shelf.
// It is not for the time between a fold and NewPieces.
func (s *PieceCache) Shelve(shelf Shelf, n int) error {
	goal := s.inMemory - n
	s.shelf = shelf
	s.returnBorrowed()
	for number := 0; number < len(s.pieces) && s.inMemory > goal; number++ {
		p := &s.pieces[number]
		if p.bytes != nil && !p.shelved {
			offset, err := shelf.Append(p.bytes)
			if err != nil {
				return err
			}
			p.shelved, p.offset = true, offset
		}
		s.release(p)
	}
	return nil
}

func (s *PieceCache) returnBorrowed() {
	for _, number := range s.borrowed {
		if p := &s.pieces[number]; p.shelved {
			s.release(p)
		}
	}
	s.borrowed, s.borrowedSize = nil, 0
}

// borrow brings a shelved piece into memory. If the shelf fails, the cache no longer has the piece.
func (s *PieceCache) borrow(number int) {
	if s.borrowedSize >= borrowedBytes {
		s.returnBorrowed()
	}
	p := &s.pieces[number]
	b := make([]byte, p.size)
	if s.shelf.Fill(b, p.offset) != nil || PieceHash(b) != p.hash {
		s.Put(number, nil)
		return
	}
	p.bytes, s.inMemory = b, s.inMemory+p.size
	if p.reads.use != s.uses {
		p.reads = reads{use: s.uses}
	}
	if p.reads.count++; p.reads.count < maxReads {
		s.borrowed, s.borrowedSize = append(s.borrowed, number), s.borrowedSize+p.size
	}
}
