package host

import (
	"cmp"
	"hash/maphash"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/hashindex"
	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/engine/monitor"
)

const (
	// largeState is the size from which a monitor is kept loaded, and only the new part of its state travels.
	largeState = 1 << 10
	// residentBytes bounds the monitors that are kept here with no events waiting.
	// One that is forgotten is fetched from its home.
	residentBytes = 8 << 20
	residentFor   = 10 * time.Minute
	// States from hugeState on have room of their own, for a shorter time. Two of them would
	// otherwise push each other out, and each be fetched whole for every commit.
	hugeState = 512 << 10
	hugeBytes = 256 << 20
	hugeFor   = 30 * time.Second
	// agedPerTick is how many residents a tick checks against residentFor.
	agedPerTick = 16
	// residentOverhead is a resident's memory besides its buffer, and loadedFactor how much larger a loaded monitor is than its state.
	residentOverhead = 96
	loadedFactor     = 8
	// Past denseState, a state is mostly values, which loading only copies into a buffer with room to grow.
	denseState = 1 << 20
	// leastGrowth is room for what a few events add to a state.
	leastGrowth = 96
	// spareBuffers is how many free residents keep their buffers.
	spareBuffers   = 2048
	chunkResidents = 128
)

// residentID is a resident's place. 0 is no resident.
type residentID uint32

// resident is a monitor that is at this node, or is expected. It is only ever a
// copy: the home's version check decides whether it is the latest.
type resident struct {
	*operation // nil while no events wait

	bytes   []byte // the key, then the state; empty while the resident is free
	keyLen  uint32
	hash    uint32
	version uint64 // 0 while the monitor is not here
	id      residentID
	shared  bool  // ask for the monitor before folding: this copy is probably not the latest
	away    bool  // it certainly is not
	crowded bool  // other hosts were waiting for it too at its last operation
	recent  bool  // it has had an operation since the hand last passed
	cost    uint8 // a slow fold that was stopped is taken to need 1<<cost pauses
	place   int32 // among the busy residents

	rules     uint64
	loaded    *monitor.Monitor // the state, loaded, if it is large
	idleSince time.Duration
}

func (s *resident) key() string   { return codec.View(s.bytes[:s.keyLen]) }
func (s *resident) state() []byte { return s.bytes[s.keyLen:] }
func (s *resident) idle() bool    { return s.operation == nil && len(s.bytes) > 0 }
func (s *resident) large() bool   { return len(s.state()) >= largeState }
func (s *resident) huge() bool    { return len(s.state()) >= hugeState }

// outdate notes that another host has had the monitor since this copy was made.
func (s *resident) outdate() { s.away, s.shared = true, true }

// setState keeps the first bytes of the state and adds the rest.
func (s *resident) setState(keep int, rest []byte) {
	invariant.Check(keep <= len(s.state()), "a host keeps no more of a state than it has")
	s.bytes = s.bytes[:int(s.keyLen)+keep]
	if size := len(s.bytes) + len(rest); size > cap(s.bytes) {
		s.bytes = append(slices.Grow([]byte(nil), size+max(size/4, leastGrowth)), s.bytes...)
	}
	s.bytes = append(s.bytes, rest...)
}

// weight is the memory that a resident takes. It does not change while the resident is idle, unless it is huge.
func (s *resident) weight() int {
	if s.loaded != nil {
		return residentOverhead + cap(s.bytes) + max(loadedFactor*min(len(s.bytes), denseState), 2*len(s.bytes))
	}
	return residentOverhead + cap(s.bytes)
}

// busyResident is a resident with an operation, which a tick can skip without reading either.
type busyResident struct {
	*resident
	since time.Duration
}

// sleeps reports whether walks may skip the operation, since it is parked and no sender waits for it. An outage can leave tens of thousands.
func (b busyResident) sleeps(now time.Duration) bool { return b.since > now }

// residents holds the residents at fixed places. Every walk goes by place, so its order never depends on a hash.
type residents struct {
	index  hashindex.Index[residentID]
	chunks [][]resident
	free   []residentID
	busy   []busyResident

	idle, idleBytes int         // the bytes are without the huge
	huge            []*resident // those that are idle, oldest first
	room, hugeRoom  int         // in place of residentBytes and hugeBytes, from the first tick on
	hand            residentID  // goes round the places, and forgets idle residents
}

// hashSeed differs for each process, so senders can't choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint32 { return uint32(maphash.String(hashSeed, key)) }

// name is a monitor's key with its hash.
type name struct {
	key  string
	hash uint32
}

func (t *residents) at(id residentID) *resident {
	return &t.chunks[id/chunkResidents][id%chunkResidents]
}

func (t *residents) places() residentID { return residentID(len(t.chunks) * chunkResidents) }

func (t *residents) find(key string) *resident { return t.findNamed(name{key, hashKey(key)}) }

func (t *residents) findNamed(n name) *resident {
	for id := range t.index.Matches(n.hash) {
		if s := t.at(id); s.key() == n.key {
			return s
		}
	}
	return nil
}

// open returns the key's resident, which it makes if there is none.
func (t *residents) open(n name) *resident {
	if s := t.findNamed(n); s != nil {
		return s
	}
	if len(t.free) == 0 {
		first := t.places()
		t.chunks = append(t.chunks, make([]resident, chunkResidents))
		for id := t.places() - 1; id >= max(first, 1); id-- {
			t.free = append(t.free, id)
		}
	}
	id := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	s := t.at(id)
	s.id, s.hash, s.keyLen, s.bytes = id, n.hash, uint32(len(n.key)), append(s.bytes, n.key...)
	t.index.Add(n.hash, id)
	t.countIdle(s, 1)
	return s
}

func (t *residents) countIdle(s *resident, n int) {
	t.idle += n
	switch {
	case !s.huge():
		t.idleBytes += n * s.weight()
	case n > 0:
		t.huge = append(t.huge, s)
	default:
		t.huge = slices.DeleteFunc(t.huge, func(other *resident) bool { return other == s })
	}
}

func (t *residents) makeBusy(s *resident, v *operation, now time.Duration) {
	t.countIdle(s, -1)
	s.operation, s.place = v, int32(len(t.busy))
	t.busy = append(t.busy, busyResident{s, now})
}

// makeIdle moves the last busy resident into the place of this one, so walks over busy go backward.
func (t *residents) makeIdle(s *resident, now time.Duration) {
	last := t.busy[len(t.busy)-1]
	t.busy[s.place], last.place = last, s.place
	t.busy = t.busy[:len(t.busy)-1]
	s.operation, s.idleSince, s.recent = nil, now, true
	t.countIdle(s, 1)
}

// forget drops an idle resident.
func (t *residents) forget(s *resident) {
	invariant.Check(s.operation == nil && s.id != 0, "only an idle resident is forgotten")
	t.countIdle(s, -1)
	t.index.Remove(s.hash, s.id)
	t.free = append(t.free, s.id)
	bytes := s.bytes[:0]
	*s = resident{}
	s.bytes = bytes
	if len(t.free) > spareBuffers || cap(s.bytes) > largeState {
		s.bytes = nil
	}
}

func (t *residents) advance() *resident {
	t.hand++
	if t.hand >= t.places() {
		t.hand = 0
	}
	return t.at(t.hand)
}

// makeRoom forgets residents with no recent operation until the rest fit. The newest is kept whatever its size.
func (t *residents) makeRoom(newest *resident) {
	if newest.huge() {
		t.makeHugeRoom()
	}
	for t.idleBytes > cmp.Or(t.room, residentBytes) && t.idle-len(t.huge) > 1 {
		switch s := t.advance(); {
		case !s.idle() || s == newest || s.huge():
		case s.recent:
			s.recent = false
		default:
			t.forget(s)
		}
	}
}

// makeHugeRoom first unloads the oldest, since loading a state costs far less than fetching it.
func (t *residents) makeHugeRoom() {
	const keptLoaded = 2
	for _, s := range t.huge[:max(0, len(t.huge)-keptLoaded)] {
		if weigh(t.huge) > cmp.Or(t.hugeRoom, hugeBytes) {
			s.loaded = nil
		}
	}
	for len(t.huge) > 1 && weigh(t.huge) > cmp.Or(t.hugeRoom, hugeBytes) {
		t.forget(t.huge[0])
	}
}

func weigh(residents []*resident) (bytes int) {
	for _, s := range residents {
		bytes += s.weight()
	}
	return bytes
}

// forgetAged looks at a few residents, and forgets those that have long been idle.
func (t *residents) forgetAged(now time.Duration) {
	for len(t.huge) > 0 && now-t.huge[0].idleSince >= hugeFor {
		t.forget(t.huge[0])
	}
	for i := 0; i < agedPerTick && t.idle > 0; i++ {
		if s := t.advance(); s.idle() && now-s.idleSince >= residentFor {
			t.forget(s)
		}
	}
}
