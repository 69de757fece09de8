package client

import (
	"hash/maphash"
	"strconv"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/spin"
	"rove.example/rove/internal/model/clientproto"
)

// keyHash stands for an entity and a key.
//
// Two keys that collided would share their numbers, and both monitors would see gaps: inconclusive, never wrong.
type keyHash uint64

var hashSeed = maphash.MakeSeed()

func hashKey(entity, key string) keyHash {
	return keyHash(maphash.String(hashSeed, entity)*31 + maphash.String(hashSeed, key))
}

// keyState is this process's place in one key's order.
type keyState struct {
	key   keyHash
	holds atomic.Int32 // events on their way into the ring of records; it rises under the bucket's lock, and falls under the ring's

	// Under the bucket's lock:
	followed uint32 // a hash of the other sources' events that the latest event followed
	next     *keyState
	source   *source
	seq      uint64
	at       time.Duration // of the latest event

	// Under the ring's lock:
	usedAt uint32 // the table's count of listings at the last release
	listed bool   // it is in the ring
}

// source is the writer of the keys that a table has taken in during one generation.
type source struct {
	generation uint64
	name       string // PROCESS#GENERATION
}

// maxSpared bounds the keys that one eviction passes over, since Emit may be waiting.
const maxSpared = 16

// keyTable numbers each key's events, in bounded memory.
//
// A key enters a ring once its event is recorded, and takes the place of the
// oldest one there that was not used lately.
// A key that returns after its eviction gets a source of a later generation, whose
// first event asks the monitor to put it after the earlier generations.
type keyTable struct {
	process  string
	buckets  int
	index    atomic.Pointer[keyIndex] // nil until the first key, so that an idle client has none
	source   atomic.Pointer[source]
	greeting atomic.Pointer[clientproto.Greeting] // says how long the cluster keeps a key, at least
	retired  retiredKeys
	evicted  atomic.Uint64

	// mu is the ring's lock, and comes before a bucket's.
	mu       spin.Mutex
	ring     []*keyState
	hand     int // the oldest place in a full ring
	limit    int
	listings uint32
}

func (t *keyTable) init(process string, limit, buckets int) {
	t.process, t.limit, t.buckets = process, limit, buckets
	t.source.Store(t.sourceOf(0))
	t.greeting.Store(new(clientproto.Greeting))
}

func (t *keyTable) sourceOf(generation uint64) *source {
	return &source{generation, t.process + "#" + strconv.FormatUint(generation, 10)}
}

// lockBucket returns a key's bucket, which the caller must unlock.
func (t *keyTable) lockBucket(key keyHash) *bucket {
	if t.index.Load() == nil {
		t.index.CompareAndSwap(nil, newKeyIndex(t.buckets))
	}
	b := t.index.Load().bucketOf(key)
	b.mu.Lock()
	return b
}

// place is where an event stands in its key's order.
type place struct {
	ID
	state   *keyState // which it holds
	resumes bool      // it is its source's first, and the key may have had an earlier one
	stale   bool      // its past brings no news from other sources since the last event
}

// next numbers a key's next event, and holds the key in the table until release.
func (t *keyTable) next(entity string, key keyHash, past []ID, now time.Duration) place {
	b := t.lockBucket(key)
	defer b.mu.Unlock()
	link := b.find(key)
	k := *link
	if k == nil {
		k = t.newState(key)
		*link = k
	} else if retain := t.greeting.Load().RetainOf(entity); retain > 0 && now-k.at > retain && k.holds.Load() == 0 {
		// The cluster may have forgotten the key, and would then wait for this source's earlier events.
		t.retire(k)
		k.source, k.seq = t.source.Load(), 0
	}
	k.at = now
	k.seq++
	k.holds.Add(1)
	var followed uint32
	for _, id := range past {
		if id.Source != k.source.name {
			followed += uint32(maphash.String(hashSeed, id.Source) * (2*id.Seq + 1))
		}
	}
	stale := k.seq > 1 && (followed == 0 || followed == k.followed)
	if !stale {
		k.followed = followed
	}
	return place{ID{Source: k.source.name, Seq: k.seq}, k, k.seq == 1 && t.retired.mayHave(key), stale}
}

func (t *keyTable) newState(key keyHash) *keyState {
	k := t.index.Load().spare.get()
	*k = keyState{key: key, source: t.source.Load()}
	return k
}

// release ends one hold.
func (t *keyTable) release(k *keyState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	k.usedAt = t.listings
	if k.holds.Add(-1) == 0 && !k.listed {
		k.listed = true
		t.list(k)
	}
}

// list puts a key in the ring.
func (t *keyTable) list(k *keyState) {
	t.listings++
	if len(t.ring) < t.limit {
		t.ring = append(t.ring, k)
		return
	}
	for spared := 0; ; spared++ {
		oldest := &t.ring[t.hand]
		t.hand = (t.hand + 1) % len(t.ring)
		old := *oldest
		if old.holds.Load() == 0 && int(t.listings-old.usedAt) <= t.limit/2 && spared < maxSpared {
			continue
		}
		old.listed, *oldest = false, k
		if old.holds.Load() == 0 && t.evict(old) { // or else its release lists it again
			t.evicted.Add(1)
			t.index.Load().spare.give(old)
		}
		return
	}
}

// evict returns false if the key has just been taken hold of.
func (t *keyTable) evict(k *keyState) bool {
	b := t.lockBucket(k.key)
	defer b.mu.Unlock()
	if k.holds.Load() > 0 {
		return false
	}
	*b.find(k.key), k.next = k.next, nil
	t.retire(k)
	return true
}

// retire sees to it that no key starts under a key's source again, and that its next source resumes it.
// The caller holds the lock of the key's bucket.
func (t *keyTable) retire(k *keyState) {
	t.retired.add(k.key)
	if k.source == t.source.Load() {
		t.source.CompareAndSwap(k.source, t.sourceOf(k.source.generation+1))
	}
}
