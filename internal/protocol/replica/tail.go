package replica

import (
	"hash/maphash"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
)

// Spare buffers are at least minBuffer and at most maxBuffer large.
const (
	minBuffer, maxBuffer = 128, 1 << 10
	maxSpare             = 8192
)

// Disk is a disk with the memory that its replicas share.
type Disk struct {
	disk.Disk
	spare       [][]byte // the last one freed is the first used, since the processor still has it
	scratch     []byte
	batchKey    [8]byte
	fingerprint Fingerprint
	expected
	sifting
}

func (d *Disk) buffer() []byte {
	last := len(d.spare) - 1
	if last < 0 {
		return make([]byte, 0, minBuffer)
	}
	b := d.spare[last]
	if d.spare = d.spare[:last]; last > 0 {
		next := d.spare[last-1]
		prefetch.Slice(next[:min(minBuffer, cap(next))])
	}
	return b
}

func (d *Disk) recycle(b []byte) {
	if b != nil && cap(b) <= maxBuffer && len(d.spare) < maxSpare {
		d.spare = append(d.spare, b[:0])
	}
}

// KeyHash stands for a key, so that looking through a tail seldom reads an entry.
type KeyHash uint64

var hashSeed = maphash.MakeSeed()

// HashKey returns the hash of a key. It differs between processes.
func HashKey(key string) KeyHash { return KeyHash(maphash.String(hashSeed, key)) }

// logged is an entry in the tail.
type logged struct {
	key         KeyHash
	size        int32 // with the whole state
	hasVerdicts bool
	encoded     []byte
	value       []byte // the monitor's stored value after this entry, once that was asked for
}

// push adds e to the tail, and keeps its encoding.
func (r *Replica) push(e *Entry, encoded []byte) {
	size := int32(len(encoded) + e.Keep)
	r.tail = append(r.tail, logged{key: HashKey(e.Key), size: size, hasVerdicts: len(e.Verdicts) > 0, encoded: encoded})
	r.tailBytes += int(size)
}

// pushAll adds copies of encoded entries to the tail, but for the first `skip`.
func (r *Replica) pushAll(entries []byte, skip uint64) error {
	for in := codec.NewReader(entries); in.Len() > 0; {
		var e Entry
		encoded := in.Rest()
		if e.read(&in); in.Err() != nil {
			return in.Err()
		}
		if skip > 0 {
			skip--
		} else {
			r.push(&e, append(r.disk.buffer(), encoded[:len(encoded)-in.Len()]...))
		}
	}
	return nil
}

// pop removes the tail's first n entries.
func (r *Replica) pop(n int) {
	for i := range r.tail[:n] {
		l := &r.tail[i]
		r.tailBytes -= int(l.size)
		r.disk.recycle(l.value)
		r.disk.recycle(l.encoded)
	}
	if r.tail = slices.Delete(r.tail, 0, n); cap(r.tail) > 32 && len(r.tail) == 0 {
		r.tail = nil
	}
}

// TailLen is the number of entries that are not committed.
func (r *Replica) TailLen() int { return len(r.tail) }

// TailBytes is the size of the tail with whole states.
func (r *Replica) TailBytes() int { return r.tailBytes }

// Entry returns the tail's entry at a position. It is valid until the replica changes.
func (r *Replica) Entry(position int) (e Entry) {
	in := codec.NewReader(r.tail[position].encoded)
	e.read(&in)
	return e
}

// InTail reports whether an entry of the tail has a key with this hash.
func (r *Replica) InTail(key KeyHash) bool {
	for i := range r.tail {
		if r.tail[i].key == key {
			return true
		}
	}
	return false
}

// Encoded returns the tail's entry at a position as it was logged. It is valid until the replica changes.
func (r *Replica) Encoded(position int) []byte { return r.tail[position].encoded }

// AppendWhole encodes the tail's entry at a position with its whole state, for a member that may lack the old one.
func (r *Replica) AppendWhole(b []byte, position int) []byte {
	e := r.Entry(position)
	if e.Op == Write && e.Keep > 0 {
		e.Keep = 0
		_, e.Data = splitValue(r.valueAfter(position))
	}
	return e.Append(b)
}

// valueBefore returns a monitor's stored value as of the entries before a position.
func (r *Replica) valueBefore(key string, position int) []byte {
	hash := HashKey(key)
	for i := position - 1; i >= 0; i-- {
		if r.tail[i].key == hash && keyOf(r.tail[i].encoded) == key {
			return r.valueAfter(i)
		}
	}
	return r.disk.Get(r.monitors, key)
}

// valueAfter returns the stored value that the entry at a position leads to.
func (r *Replica) valueAfter(position int) []byte {
	l := &r.tail[position]
	if e := r.Entry(position); l.value == nil && e.Op == Write {
		var old []byte
		if e.Keep > 0 {
			old = r.valueBefore(e.Key, position)
		}
		keep, rest := e.change(old)
		l.value = append(append(slices.Grow(r.disk.buffer(), keep+len(rest)), old[:keep]...), rest...)
	}
	return l.value
}

// forgetValues is due when the states that the tail builds on have changed.
func (r *Replica) forgetValues() {
	for i := range r.tail {
		r.tail[i].value = nil
	}
}
