package client

import (
	"hash/maphash"
	"strconv"
	"time"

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
	key      keyHash
	source   string
	seq      uint64
	at       time.Duration // of the latest event
	followed uint32        // a hash of the other sources' events that the latest event followed
	holds    uint32        // unfinished items
	usedAt   uint32        // the table's count of listings at the last release
	listed   bool          // it is in the ring
}

// maxSpared bounds the keys that one eviction passes over, since Emit may be waiting.
const maxSpared = 16

// maxSpare bounds the evicted states that a table keeps for new keys. Answers evict many at once.
const maxSpare = 256

// keyTable numbers each key's events, in bounded memory.
//
// A key enters a ring once it has nothing unanswered, and takes the place of the
// oldest one there that was not used lately. Keys outside the ring need no
// bound of their own, since each has an item in a bounded buffer.
// A key that returns after its eviction gets a source of a later generation, whose
// first event asks the monitor to put it after the earlier generations.
type keyTable struct {
	states     map[keyHash]*keyState
	ring       []*keyState
	spare      []*keyState // evicted lately; an allocation could make Emit assist the garbage collector
	hand       int         // the oldest place in a full ring
	limit      int
	listings   uint32
	process    string
	generation uint64
	source     string // PROCESS#GENERATION
	evicted    uint64
	retired    retiredKeys
	greeting   clientproto.Greeting // says how long the cluster keeps a key, at least
}

func (t *keyTable) init(process string, limit int) {
	*t = keyTable{states: map[keyHash]*keyState{}, limit: limit, process: process, source: process + "#0"}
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
	k := t.states[key]
	if k == nil {
		k = t.newState(key)
		t.states[key] = k
	} else if retain := t.greeting.RetainOf(entity); retain > 0 && now-k.at > retain && k.holds == 0 {
		// The cluster may have forgotten the key, and would then wait for this source's earlier events.
		t.retire(k)
		k.source, k.seq = t.source, 0
	}
	k.at = now
	k.seq++
	k.holds++
	var followed uint32
	for _, id := range past {
		if id.Source != k.source {
			followed += uint32(maphash.String(hashSeed, id.Source) * (2*id.Seq + 1))
		}
	}
	stale := k.seq > 1 && (followed == 0 || followed == k.followed)
	if !stale {
		k.followed = followed
	}
	return place{ID{Source: k.source, Seq: k.seq}, k, k.seq == 1 && t.retired.mayHave(key), stale}
}

func (t *keyTable) newState(key keyHash) *keyState {
	if len(t.spare) == 0 {
		return &keyState{key: key, source: t.source}
	}
	k := t.spare[len(t.spare)-1]
	t.spare, *k = t.spare[:len(t.spare)-1], keyState{key: key, source: t.source}
	return k
}

// release ends one hold.
func (t *keyTable) release(k *keyState) {
	k.usedAt = t.listings
	k.holds--
	if k.holds == 0 && !k.listed {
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
		switch old := *oldest; {
		case old.holds > 0: // its release lists it again
			old.listed = false
		case int(t.listings-old.usedAt) <= t.limit/2 && spared < maxSpared:
			continue
		default:
			t.evict(old)
		}
		*oldest = k
		return
	}
}

func (t *keyTable) evict(k *keyState) {
	delete(t.states, k.key)
	t.evicted++
	if len(t.spare) < maxSpare {
		t.spare = append(t.spare, k)
	}
	t.retire(k)
}

// retire sees to it that no key starts under a key's source again, and that its next source resumes it.
func (t *keyTable) retire(k *keyState) {
	t.retired.add(k.key)
	if k.source == t.source {
		t.generation++
		t.source = t.process + "#" + strconv.FormatUint(t.generation, 10)
	}
}
