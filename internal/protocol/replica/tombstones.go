package replica

import (
	"crypto/sha256"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// Fingerprint stands for a monitor's name in the table of tombstones. A new key matches one of n
// tombstones with a chance of n in 2^64, which is under one in a billion for up to 18 billion in a shard.
type Fingerprint [8]byte

// FingerprintOf is independent of the hash that picks the shard.
func FingerprintOf(name string) Fingerprint {
	sum := sha256.Sum256(codec.Unview(name))
	return Fingerprint(sum[:len(Fingerprint{})])
}

// Tombstone is what remains of an expired monitor, so that its key is not taken for a new one.
// The zero value says that there is none.
type Tombstone struct {
	Until  time.Duration // in whole seconds of cluster time
	Marked bool          // the monitor had its "*" verdict
	// At is when it expired, in whole milliseconds. It is 0 unless the retention was of a few seconds, since it compresses badly.
	At time.Duration
	// KeptUntil is 0 unless machines that a reset gave up may return with the key. The tombstone is then kept until that
	// time, in whole seconds, even if the key counts as new before, and its instances have tombstones too.
	KeptUntil time.Duration
	// Retention is the one that Until went by, in whole seconds, and Entity stands for the entity that had it.
	// Both are 0 in the tombstone of an instance, and in one that an earlier release has made.
	Retention time.Duration
	Entity    EntityHash
}

// EntityHash stands for an entity's name. It is never 0.
type EntityHash uint32

// HashEntity returns that of a name.
func HashEntity(name string) EntityHash { return EntityHash(xxhash.Sum64String(name)) | 1 }

// End returns when the key counts as new again, given its entity's present retention. A longer one prolongs the tombstone.
func (t Tombstone) End(retention time.Duration) time.Duration {
	if t.Entity == 0 {
		return t.Until
	}
	return t.Until + max(0, retention.Truncate(time.Second)-t.Retention)
}

// Append encodes the tombstone, as its table and the Header of an entry hold it.
func (t Tombstone) Append(b []byte) []byte {
	b = codec.Bool(codec.Uint(b, uint64(t.Until/time.Second)), t.Marked)
	if t.At != 0 || t.KeptUntil != 0 || t.Entity != 0 {
		b = codec.Uint(b, uint64(t.At/time.Millisecond))
	}
	if t.KeptUntil != 0 || t.Entity != 0 {
		b = codec.Uint(b, uint64(t.KeptUntil/time.Second))
	}
	if t.Entity != 0 {
		b = codec.Fixed32(codec.Uint(b, uint64(t.Retention/time.Second)), uint32(t.Entity))
	}
	return b
}

// ReadTombstone decodes what Append wrote.
func ReadTombstone(value []byte) Tombstone {
	in := codec.NewReader(value)
	t := Tombstone{Until: time.Duration(in.Uint()) * time.Second, Marked: in.Bool()}
	if in.Len() > 0 {
		t.At = time.Duration(in.Uint()) * time.Millisecond
	}
	if in.Len() > 0 {
		t.KeptUntil = time.Duration(in.Uint()) * time.Second
	}
	if in.Len() > 0 {
		t.Retention, t.Entity = time.Duration(in.Uint())*time.Second, EntityHash(in.Fixed32())
	}
	return t
}

func (r *Replica) tombstones() disk.Space { return r.place.space(r.shard, tombstonesTable) }

// Tombstone returns a key's tombstone as of the log's end. It may be past its time.
func (r *Replica) Tombstone(name string) Tombstone {
	if r.InTail(HashKey(name)) {
		for i := r.TailLen() - 1; i >= 0; i-- {
			if e := r.Entry(i); e.Op == Expire && e.Key == name {
				return ReadTombstone(e.Header)
			}
		}
	}
	r.disk.fingerprint = FingerprintOf(name)
	return ReadTombstone(r.disk.Get(r.tombstones(), codec.View(r.disk.fingerprint[:])))
}

// FetchTombstone is Fetch, for the tombstone of a key.
func (r *Replica) FetchTombstone(name string) disk.Read {
	r.disk.fingerprint = FingerprintOf(name)
	return r.disk.Fetch(r.tombstones(), codec.View(r.disk.fingerprint[:]))
}

// Tombstones yields the committed tombstones from a fingerprint on, but for those that the tail is about to replace.
// The loop's body must not change the replica.
func (r *Replica) Tombstones(from Fingerprint) iter.Seq2[Fingerprint, Tombstone] {
	return func(yield func(Fingerprint, Tombstone) bool) {
		replaced := r.buriedInTail()
		r.disk.Scan(r.tombstones(), string(from[:]), func(key string, value []byte) bool {
			f := Fingerprint(codec.Unview(key))
			return replaced[f] || yield(f, ReadTombstone(value))
		})
	}
}

// bury applies an Expire entry's tombstone. It reads nothing, so no member waits for its disk.
func (r *Replica) bury(e *Entry) {
	if len(e.Header) > 0 { // the first release's entries have none
		r.disk.fingerprint = FingerprintOf(e.Key)
		r.disk.Retire(r.tombstones(), codec.View(r.disk.fingerprint[:]), 0, e.Header)
	}
}

// prune applies a Prune entry.
func (r *Replica) prune(e *Entry) {
	for f := range slices.Chunk(e.Data, len(Fingerprint{})) {
		r.disk.Delete(r.tombstones(), codec.View(f))
	}
}
