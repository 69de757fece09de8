package piece

import "sync/atomic"

// Shelf keeps pieces outside memory. The copies of a cache use it from several goroutines.
type Shelf interface {
	Append(b []byte) (offset int64, err error)
	Fill(b []byte, offset int64) error
}

// BorrowedBytes is how many bytes of shelved pieces a cache has in memory at once, besides the last that it has read.
const BorrowedBytes = 2 << 20

// MaxReads is how often one use of a cache reads a piece from the shelf. The piece then stays in memory until the next Shelve,
// if its Room has space, since a search of pairs would read it for each pair, and take a thousand times as long.
const MaxReads = 4

// Room bounds the shelved pieces that several searches keep in memory. They may run on different goroutines.
type Room struct{ free atomic.Int64 }

// NewRoom returns one with space for so many bytes.
func NewRoom(bytes int) *Room {
	r := new(Room)
	r.free.Store(int64(bytes))
	return r
}

func (r *Room) take(bytes int64) bool {
	if r.free.Add(-bytes) < 0 {
		r.free.Add(bytes)
		return false
	}
	return true
}

// reads counts how often a piece was borrowed in a use of its cache.
type reads struct{ use, count uint32 }

// shelving is a cache's use of a Shelf.
type shelving struct {
	shelf Shelf
	uses  uint32
	// borrowed lists the shelved pieces that are in memory too. They take borrowedSize.
	borrowed     []int
	borrowedSize int
	room         *Room // nil for no bound
	taken        int64 // of the room
}

// Enter makes the cache keep no more of its shelved pieces than r has space for. It reads the others each time.
// The space is given back by leave, after which the caller must soon Shelve.
func (s *Cache) Enter(r *Room) (leave func()) {
	s.room = r
	return func() {
		r.free.Add(s.taken)
		s.room, s.taken = nil, 0
	}
}

func (s *shelving) mayKeep(bytes int64) bool {
	if s.room == nil {
		return true
	}
	if !s.room.take(bytes) {
		return false
	}
	s.taken += bytes
	return true
}

// Shelve moves pieces to a shelf until about n bytes have left memory, or all have. A cache must always get the same shelf.
// It is not for the time between a fold and TakeNew.
func (s *Cache) Shelve(shelf Shelf, n int) error {
	goal := s.inMemory - n
	s.shelf = shelf
	s.returnBorrowed()
	for _, p := range s.all {
		if s.inMemory <= goal {
			break
		}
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

// Borrowed is the size of the shelved pieces that are in memory only for the moment.
func (s *Cache) Borrowed() int { return s.borrowedSize }

func (s *Cache) returnBorrowed() {
	for _, number := range s.borrowed {
		if p := s.at(number); p.shelved {
			s.release(p)
		}
	}
	s.borrowed, s.borrowedSize = nil, 0
}

// borrow brings a shelved piece into memory. If the shelf fails, the cache no longer has the piece.
func (s *Cache) borrow(number int) {
	if s.borrowedSize >= BorrowedBytes {
		s.returnBorrowed()
	}
	p := s.at(number)
	b := make([]byte, p.size)
	if s.shelf.Fill(b, p.offset) != nil || Hash(b) != p.hash {
		s.Put(number, nil)
		return
	}
	p.bytes, s.inMemory = b, s.inMemory+p.size
	if p.reads.use != s.uses {
		p.reads = reads{use: s.uses}
	}
	if p.reads.count++; p.reads.count < MaxReads || !s.mayKeep(int64(p.size)) {
		s.borrowed, s.borrowedSize = append(s.borrowed, number), s.borrowedSize+p.size
	}
}
