package replica

import (
	"bytes"
	"hash/maphash"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// A state of up to maxWholeBytes is sent whole to a member that lacks the one before. See Large.
	maxWholeBytes = 8 << 10
	// Up to maxSpare buffers of up to maxBuffer bytes are kept for the values in tails.
	maxBuffer, maxSpare = 1 << 10, 1024
)

// Disk is a disk with the memory that its replicas share.
type Disk struct {
	disk.Disk
	spare        [][]byte
	scratch      []byte
	proposal     [4 << 10]byte // holds an entry while it is encoded
	row          []byte        // of an index
	batchKey     [8]byte
	fingerprint  Fingerprint
	places       map[int]places // by shard; nil until it is read
	asideChanged bool
	asideBytes   *uint64 // nil until it is added up
	youngShare   int
	keys         []disk.Key // that are about to be used
}

func (d *Disk) buffer() []byte {
	last := len(d.spare) - 1
	if last < 0 {
		return nil
	}
	b := d.spare[last]
	d.spare = d.spare[:last]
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

// tail describes the first of the log's entries that are not applied. Only a member that reads through them fills it.
type tail struct {
	entries []tailEntry // from first on
	tags    []byte      // a byte of each one's hash, so that a search reads few cache lines
	first   int
	bytes   int
}

type tailEntry struct {
	key   KeyHash
	size  int    // with the whole state
	value []byte // the monitor's stored value after this entry, once that was asked for
}

func (t *tail) push(key KeyHash, size int) {
	t.entries, t.tags, t.bytes = append(t.entries, tailEntry{}), append(t.tags, byte(key)), t.bytes+size
	e := &t.entries[len(t.entries)-1]
	e.key, e.size = key, size
}

// before returns the last position before another whose key has this hash, or -1.
func (t *tail) before(position int, key KeyHash) int {
	tags, found := t.tags[t.first:][:position], -1
	for at := 0; ; at++ {
		next := bytes.IndexByte(tags[at:], byte(key))
		if next < 0 {
			return found
		}
		if at += next; t.entries[t.first+at].key == key {
			found = at
		}
	}
}

func (t *tail) pop(d *Disk) {
	if t.first == len(t.entries) {
		return
	}
	t.bytes -= t.entries[t.first].size
	d.recycle(t.entries[t.first].value)
	t.entries[t.first].value = nil
	t.first++
	if 2*t.first >= len(t.entries) {
		t.entries, t.tags, t.first = slices.Delete(t.entries, 0, t.first), slices.Delete(t.tags, 0, t.first), 0
	}
}

// unapplied returns a description of each entry that is not applied.
func (r *Replica) unapplied() []tailEntry {
	t := &r.tail
	for position := len(t.entries) - t.first; position < r.TailLen(); position++ {
		e := r.Entry(position)
		t.push(HashKey(e.Key), len(r.encoded(position))+e.Keep)
	}
	return t.entries[t.first:]
}

// Truncated implements replication.Machine. It is also due when the states that the tail builds on have changed.
func (r *Replica) Truncated() { r.tail = tail{} }

// Propose adds a leader's next entry. A deferrable one may wait for others before it is sent.
func (r *Replica) Propose(e *Entry, deferrable bool) {
	r.unapplied()
	r.describeChange(e)
	encoded := e.Append(r.disk.proposal[:0])
	r.tail.push(HashKey(e.Key), len(encoded)+e.Keep)
	r.Log.Propose(encoded, deferrable)
	if e.Op == Write {
		r.Log.NoteWork()
	}
}

// TailLen is the number of entries that are not applied.
func (r *Replica) TailLen() int { return int(r.End() - r.Applied()) }

// TailBytes is about their size with whole states.
func (r *Replica) TailBytes() int { return r.tail.bytes }

// Entry returns the tail's entry at a position. It is valid until the replica changes.
func (r *Replica) Entry(position int) (e Entry) {
	e.decode(r.encoded(position))
	return e
}

func (r *Replica) encoded(position int) []byte {
	return r.Log.Entry(r.Applied() + uint64(position) + 1)
}

// InTail reports whether an entry of the tail has a key with this hash.
func (r *Replica) InTail(key KeyHash) bool { return r.tail.before(len(r.unapplied()), key) >= 0 }

// Writes is the versions that some entries write, each with its key's hash.
type Writes map[uint64]KeyHash

// Has reports whether one of them writes a version of a key.
func (w Writes) Has(key KeyHash, version uint64) bool {
	written, ok := w[version]
	return ok && written == key
}

// Logged returns the writes of the entries up to an index. It looks at the tail, and at the last few that are applied.
func (r *Replica) Logged(through uint64) Writes {
	const appliedLately = 1024
	writes := Writes{}
	for _, encoded := range r.Log.Entries(max(r.Log.Base()+appliedLately, r.Applied())-appliedLately, through) {
		if e := Decode(encoded); e.Op == Write {
			writes[e.Version()] = HashKey(e.Key)
		}
	}
	return writes
}

// Large reports whether a state of this size, with these flags, is too large to put in the log whole with each change.
// A second copy of it is then only on a holder.
func Large(stateBytes int, flags peerproto.Flags) bool {
	return stateBytes > maxWholeBytes || flags&peerproto.Pieced != 0
}

// AppendWhole implements replication.Machine. It leaves a change to a Large state as it is.
func (r *Replica) AppendWhole(b []byte, index uint64) []byte {
	position := int(index - r.Applied() - 1)
	e := r.Entry(position)
	if e.Op == Write && e.Keep > 0 && !Large(e.Keep+len(e.Data), readHeader(e.Header).Flags) {
		e.Keep = 0
		_, e.Data = splitValue(r.valueAfter(position))
	}
	return e.Append(b)
}

// valueBefore returns a monitor's stored value as of the entries before a position.
func (r *Replica) valueBefore(key string, hash KeyHash, position int) []byte {
	r.unapplied()
	for i := r.tail.before(position, hash); i >= 0; i = r.tail.before(i, hash) {
		if keyOf(r.encoded(i)) == key {
			return r.valueAfter(i)
		}
	}
	return r.disk.Get(r.monitors, key)
}

// valueAfter returns the stored value that the entry at a position leads to.
func (r *Replica) valueAfter(position int) []byte {
	t := &r.unapplied()[position]
	if t.value != nil {
		return t.value
	}
	if e := r.Entry(position); e.Op == Write {
		var old []byte
		if e.Keep > 0 {
			old = r.valueBefore(e.Key, t.key, position)
		}
		keep, rest := e.change(old)
		t.value = append(append(slices.Grow(r.disk.buffer(), keep+len(rest)), old[:keep]...), rest...)
	}
	return t.value
}

// keyOf reads only the key of an encoded entry.
func keyOf(encoded []byte) string {
	if len(encoded) <= 1 {
		return ""
	}
	r := codec.NewReader(encoded[1:])
	return r.View()
}

// TailHas reports whether an entry of a kind has yet to be applied.
func (r *Replica) TailHas(op Op) bool {
	for i := range r.TailLen() {
		if r.Entry(i).Op == op {
			return true
		}
	}
	return false
}
