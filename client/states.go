package client

import (
	"math/bits"

	"rove.example/rove/internal/base/prefetch"
)

// stateMap is a hash table of key states. A key's state is usually cold, and
// this reaches it with one cache miss where Go's map takes two or three.
//
// It is cut into parts that grow one at a time, so that no call moves many states.
// A pointer to a state is valid until the next add or remove.
type stateMap struct {
	parts []statePart // made at the first add, so that an idle client is small
	shift int         // of a hash, to get its part
}

// statePart probes linearly. Its length is 0 or a power of two, and a free slot has the key 0.
type statePart struct {
	slots []keyState
	used  int
}

// newStateMap has a part for every 128 or so keys that are expected.
func newStateMap(expected int) stateMap {
	return stateMap{shift: 64 - min(max(bits.Len(uint(expected-1)/128), 4), 12)}
}

// find returns the state of a key that is in the map.
func (m *stateMap) find(key keyHash) *keyState {
	p := &m.parts[key>>m.shift]
	return &p.slots[p.place(key)]
}

// prefetch fetches the slots where a search for the key starts.
func (m *stateMap) prefetch(key keyHash) {
	if m.parts == nil {
		return
	}
	if slots := m.parts[key>>m.shift].slots; len(slots) > 0 {
		first := int(key) & (len(slots) - 1)
		prefetch.Slice(slots[first:min(first+3, len(slots))])
	}
}

// add returns a key's state, which holds only the key if it is new.
func (m *stateMap) add(key keyHash) *keyState {
	if m.parts == nil {
		m.parts = make([]statePart, 1<<(64-m.shift))
	}
	p := &m.parts[key>>m.shift]
	if 4*p.used >= 3*len(p.slots) {
		p.grow()
	}
	k := &p.slots[p.place(key)]
	if k.key == 0 {
		k.key = key
		p.used++
	}
	return k
}

// remove takes out a key that is in the map, and moves up the states that had to pass it.
func (m *stateMap) remove(key keyHash) {
	p := &m.parts[key>>m.shift]
	mask, hole := keyHash(len(p.slots)-1), p.place(key)
	for i := (hole + 1) & mask; p.slots[i].key != 0; i = (i + 1) & mask {
		if (i-p.slots[i].key)&mask >= (i-hole)&mask {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = keyState{}
	p.used--
}

// place returns the slot that has the key, or else the free one that would get it.
func (p *statePart) place(key keyHash) keyHash {
	mask := keyHash(len(p.slots) - 1)
	i := key & mask
	for p.slots[i].key != key && p.slots[i].key != 0 {
		i = (i + 1) & mask
	}
	return i
}

func (p *statePart) grow() {
	old := p.slots
	p.slots = make([]keyState, max(2*len(old), 4))
	for _, k := range old {
		if k.key != 0 {
			p.slots[p.place(k.key)] = k
		}
	}
}
