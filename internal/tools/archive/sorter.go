package archive

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
)

// Records are sorted by their key's hashes, and then by time, in a memory that does not depend on their number. They are dealt
// into piles in a temporary file. A pile that is too large to sort at once is dealt again, by the first field in which its records differ.

const (
	// The first piles are many, so that all cores have work to the end. Later ones are few, so that a deeper sort takes little more memory.
	firstPiles, laterPiles = 128, 16
	chunkBytes             = 8 << 10
	// sortedBytes of records are sorted in memory.
	sortedBytes = 1 << 20
)

// record is its length in 4 bytes, its time and its place in the archive in 8 each, the name of its key, and the rest.
type record []byte

const nameOffset = 20

// rank orders records. With two hashes, no two keys share one.
type rank [4]uint64

var secondSeed = maphash.MakeSeed()

func (r record) rank() rank {
	name := new(codec.NewReader(r[nameOffset:])).Bytes()
	return rank{xxhash.Sum64(name), maphash.Bytes(secondSeed, name), binary.LittleEndian.Uint64(r[4:]), binary.LittleEndian.Uint64(r[12:])}
}

func eachRecord(records []byte, visit func(record) error) error {
	for len(records) > 0 {
		size := binary.LittleEndian.Uint32(records)
		if err := visit(record(records[:size])); err != nil {
			return err
		}
		records = records[size:]
	}
	return nil
}

// spill is a temporary file of compressed chunks, each of which begins with the place of the one before it in its pile.
type spill struct {
	file func() (*os.File, error)
	size atomic.Int64
}

type chunkPlace struct{ offset, size uint64 }

func newSpill() *spill {
	return &spill{file: sync.OnceValues(func() (*os.File, error) {
		file, err := os.CreateTemp("", "rove-check-")
		if err != nil {
			return nil, err
		}
		return file, os.Remove(file.Name()) // so it goes away however the process ends
	})}
}

func (s *spill) close() {
	if s.size.Load() > 0 {
		file, _ := s.file() // a nil file may be closed
		file.Close()
	}
}

// pile is the records in a range of ranks that one goroutine has dealt.
type pile struct {
	spill     *spill
	last      chunkPlace
	tail      []byte // not yet in a chunk
	bytes     int64
	low, high rank // of each field
}

// dealer fills piles, by the range of one field.
type dealer struct {
	piles      []pile
	field      int
	low, width uint64
	scratch    []byte
}

func newDealer(s *spill, count, field int, low, high uint64) *dealer {
	d := &dealer{piles: make([]pile, count), field: field, low: low, width: (high-low)/uint64(count) + 1}
	for i := range d.piles {
		d.piles[i].spill = s
	}
	return d
}

func (d *dealer) deal(r record) error {
	at := r.rank()
	index := (at[d.field] - d.low) / d.width
	p := &d.piles[index]
	p.cover(at, at, int64(len(r)))
	if p.tail = append(p.tail, r...); len(p.tail) < chunkBytes {
		return nil
	}
	d.scratch = slices.Grow(codec.Fixed64(codec.Fixed64(d.scratch[:0], p.last.offset), p.last.size), s2.MaxEncodedLen(len(p.tail)))
	chunk := d.scratch[:len(d.scratch)+len(s2.Encode(d.scratch[len(d.scratch):cap(d.scratch)], p.tail))]
	offset := p.spill.size.Add(int64(len(chunk))) - int64(len(chunk))
	p.last, p.tail = chunkPlace{uint64(offset), uint64(len(chunk))}, p.tail[:0]
	file, err := p.spill.file()
	if err == nil {
		_, err = file.WriteAt(chunk, offset)
	}
	if err != nil {
		return fmt.Errorf("sorting the events by key (TMPDIR says where): %w", err)
	}
	return nil
}

func (p *pile) cover(low, high rank, bytes int64) {
	if p.bytes == 0 {
		p.low, p.high = low, high
	}
	for i := range low {
		p.low[i], p.high[i] = min(p.low[i], low[i]), max(p.high[i], high[i])
	}
	p.bytes += bytes
}

// each visits the pile's records in no order. They are valid only during the call.
func (p *pile) each(visit func(record) error) error {
	err := eachRecord(p.tail, visit)
	var chunk, records []byte
	for at := p.last; at.size > 0 && err == nil; at = (chunkPlace{binary.LittleEndian.Uint64(chunk), binary.LittleEndian.Uint64(chunk[8:])}) {
		file, _ := p.spill.file() // which has been written
		chunk = slices.Grow(chunk[:0], int(at.size))[:at.size]
		if _, err = file.ReadAt(chunk, int64(at.offset)); err == nil {
			records, err = s2.Decode(records[:cap(records)], chunk[16:])
		}
		if err == nil {
			err = eachRecord(records, visit)
		}
	}
	return err
}

// stack is the piles of one range.
type stack []*pile

func (s stack) total() (all pile) {
	for _, p := range s {
		if p.bytes > 0 {
			all.cover(p.low, p.high, p.bytes)
		}
	}
	return all
}

func (s stack) each(visit func(record) error) error {
	for _, p := range s {
		if err := p.each(visit); err != nil {
			return err
		}
		p.tail = nil
	}
	return nil
}

// sorted uses the stack up. It visits the records in order, and never reuses their memory.
func (s stack) sorted(limit int64, visit func(record) error) error {
	all := s.total()
	if all.bytes <= limit || all.low == all.high {
		return s.sortInMemory(all.bytes, visit)
	}
	field := 0
	for all.low[field] == all.high[field] {
		field++
	}
	next := newSpill()
	defer next.close()
	d := newDealer(next, int(min(2*all.bytes/limit+1, laterPiles)), field, all.low[field], all.high[field])
	err := s.each(d.deal)
	for i := 0; i < len(d.piles) && err == nil; i++ {
		err = stack{&d.piles[i]}.sorted(limit, visit)
	}
	return err
}

func (s stack) sortInMemory(bytes int64, visit func(record) error) error {
	type ranked struct {
		rank
		from, to int32
	}
	records, order := make([]byte, 0, bytes), make([]ranked, 0, bytes/64)
	err := s.each(func(r record) error {
		order, records = append(order, ranked{r.rank(), int32(len(records)), int32(len(records) + len(r))}), append(records, r...)
		return nil
	})
	slices.SortFunc(order, func(a, b ranked) int { return slices.Compare(a.rank[:], b.rank[:]) })
	for i := 0; i < len(order) && err == nil; i++ {
		err = visit(record(records[order[i].from:order[i].to]))
	}
	return err
}
