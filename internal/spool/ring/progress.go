package ring

import (
	"encoding/binary"
	"hash/crc32"
)

// ProgressBytes is the size of an encoded Progress.
const ProgressBytes = 128

// Counts says how events have ended. Dropped includes Refused.
type Counts struct{ Acked, Conflicts, Dropped, Refused uint64 }

// Progress is how far a drainer has come. It is all that another needs to go on from there.
type Progress struct {
	// Free is where the oldest record begins that is still needed.
	Free uint64
	// Settled is a position before which every record has its final answer. It is below Free while a record that has moved has none.
	Settled uint64
	// Read is where the drainer will read next, and Room how far a pump may send.
	Read, Room uint64
	Counts
	// Freed counts only the records before Free.
	Freed Counts
	// Horizon is the furthest that any drainer has read. A record that has moved, and has no final answer, lies before it.
	Horizon uint64
	// Filtered says that a drainer has put some of the ring's keys in a drop filter.
	Filtered bool
	// Losses counts the places before Free at which records were missing. It goes from 255 to 1.
	Losses uint8
}

func (p *Progress) numbers() [13]*uint64 {
	return [...]*uint64{
		&p.Free, &p.Settled, &p.Read, &p.Room, &p.Acked, &p.Conflicts, &p.Dropped, &p.Refused,
		&p.Freed.Acked, &p.Freed.Conflicts, &p.Freed.Dropped, &p.Freed.Refused, &p.Horizon,
	}
}

// Encode ends the numbers with their CRC, since a kill can tear a write.
func (p *Progress) Encode() (b [ProgressBytes]byte) {
	numbers := p.numbers()
	for i, n := range numbers {
		binary.LittleEndian.PutUint64(b[8*i:], *n)
	}
	if p.Filtered {
		b[8*len(numbers)] = 1
	}
	b[8*len(numbers)+1] = p.Losses
	binary.LittleEndian.PutUint32(b[ProgressBytes-4:], crc32.ChecksumIEEE(b[:ProgressBytes-4]))
	return b
}

// ParseProgress reports false for bytes that Encode did not write.
func ParseProgress(b []byte) (p Progress, ok bool) {
	if len(b) != ProgressBytes || crc32.ChecksumIEEE(b[:ProgressBytes-4]) != binary.LittleEndian.Uint32(b[ProgressBytes-4:]) {
		return p, false
	}
	numbers := p.numbers()
	for i, n := range numbers {
		*n = binary.LittleEndian.Uint64(b[8*i:])
	}
	p.Filtered, p.Losses = b[8*len(numbers)] != 0, b[8*len(numbers)+1]
	return p, max(p.Free, p.Settled) <= p.Read && max(p.Read, p.Horizon) <= maxPosition
}

func (p *Progress) after(other *Progress) bool {
	return p.Free > other.Free || p.Free == other.Free && p.Settled > other.Settled
}
