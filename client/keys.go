package client

import (
	"hash/maphash"
	"strconv"
)

// keyState is this process's place in one key's order.
type keyState struct {
	hash         uint64
	source       string
	seq          uint64
	followed     uint64 // a hash of the other sources' events that the latest event followed
	holds        int    // unfinished items
	older, newer *keyState
}

// keyTable numbers each key's events, in bounded memory.
//
// Only keys with nothing unanswered are evicted, least recently used first. The
// rest need no bound of their own, since each has an item in a bounded buffer.
// A key that returns gets a source of a later generation, whose first event asks
// the monitor to put it after the earlier generations.
//
// Keys are known by a 64-bit hash. Two that collided would share their numbers,
// and both monitors would see gaps: inconclusive, never wrong.
type keyTable struct {
	states     map[uint64]*keyState
	idle       keyState // the head of a ring of the keys with no holds
	idleCount  int
	limit      int
	spare      *keyState // evicted states, linked by older
	process    string
	generation uint64
	source     string // PROCESS#GENERATION
	evicted    uint64
}

var hashSeed = maphash.MakeSeed()

func hashKey(entity, key string) uint64 {
	return maphash.String(hashSeed, entity)*31 + maphash.String(hashSeed, key)
}

func (t *keyTable) init(process string, limit int) {
	*t = keyTable{states: map[uint64]*keyState{}, limit: limit, process: process, source: process + "#0"}
	t.idle.older, t.idle.newer = &t.idle, &t.idle
}

// hold returns a key's state, which stays in the table until release.
func (t *keyTable) hold(hash uint64) *keyState {
	k := t.states[hash]
	switch {
	case k == nil:
		if k = t.spare; k != nil {
			t.spare = k.older
		} else {
			k = new(keyState)
		}
		*k = keyState{hash: hash, source: t.source}
		t.states[hash] = k
	case k.holds == 0:
		t.unlink(k)
	}
	k.holds++
	return k
}

// release ends one hold. It ignores nil.
func (t *keyTable) release(k *keyState) {
	if k == nil {
		return
	}
	if k.holds--; k.holds > 0 {
		return
	}
	k.older, k.newer = t.idle.older, &t.idle
	k.older.newer, t.idle.older = k, k
	if t.idleCount++; t.idleCount > t.limit {
		t.evict(t.idle.newer)
	}
}

func (t *keyTable) unlink(k *keyState) {
	k.older.newer, k.newer.older = k.newer, k.older
	t.idleCount--
}

func (t *keyTable) evict(k *keyState) {
	t.unlink(k)
	delete(t.states, k.hash)
	t.evicted++
	if k.source == t.source {
		t.generation++
		t.source = t.process + "#" + strconv.FormatUint(t.generation, 10)
	}
	k.older, t.spare = t.spare, k
}
