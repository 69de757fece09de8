package host

import (
	"hash/maphash"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/hashindex"
	"rove.example/rove/internal/engine/monitor"
)

const (
	// largeState is the size from which a monitor is kept loaded, and only the new part of its state travels.
	largeState = 1 << 10
	// residentBytes bounds the monitors that stay here with no events waiting.
	// One that is forgotten is fetched from its home.
	residentBytes = 8 << 20
	residentFor   = 10 * time.Minute
	// States from hugeState on have room of their own, for a shorter time. Two of them would
	// otherwise push each other out, and each be fetched whole for every commit.
	hugeState = 512 << 10
	hugeBytes = 256 << 20
	hugeFor   = 30 * time.Second
	// agedPerTick is how many stays a tick checks against residentFor.
	agedPerTick = 16
	// stayOverhead is a stay's memory besides its buffer, and loadedFactor how much larger a loaded monitor is than its state.
	stayOverhead = 96
	loadedFactor = 8
	// Past denseState, a state is mostly values, which loading only copies into a buffer with room to grow.
	denseState = 1 << 20
	// spareBuffers is how many free stays keep their buffers.
	spareBuffers = 2048
	chunkStays   = 128
)

// stayID is a stay's place. 0 is no stay.
type stayID uint32

// stay is a monitor that is at this node, or is expected. It is only ever a
// copy: the home's version check decides whether it is the latest.
type stay struct {
	*visit // nil while no events wait

	bytes   []byte // the key, then the state; empty while the stay is free
	keyLen  uint32
	hash    uint32
	version uint64 // 0 while the monitor is not here
	id      stayID
	shared  bool  // ask for the monitor before folding: this copy is probably not the latest
	away    bool  // it certainly is not
	crowded bool  // other hosts were waiting for it too at its last visit
	guessed bool  // it was sent ahead, and no commit builds on it yet
	recent  bool  // it has had a visit since the hand last passed
	cost    uint8 // a slow fold that was stopped is taken to need 1<<cost pauses
	place   int32 // among the busy stays

	rules     uint64
	loaded    *monitor.Monitor // the state, loaded, if it is large
	idleSince time.Duration
}

func (s *stay) key() string   { return codec.View(s.bytes[:s.keyLen]) }
func (s *stay) state() []byte { return s.bytes[s.keyLen:] }
func (s *stay) idle() bool    { return s.visit == nil && len(s.bytes) > 0 }
func (s *stay) large() bool   { return len(s.state()) >= largeState }
func (s *stay) huge() bool    { return len(s.state()) >= hugeState }

// outdate notes that another host has had the monitor since this copy was made.
func (s *stay) outdate() { s.away, s.shared = true, true }

// setState keeps the first bytes of the state and adds the rest.
func (s *stay) setState(keep int, rest []byte) {
	s.bytes = s.bytes[:int(s.keyLen)+keep]
	if size := len(s.bytes) + len(rest); size > cap(s.bytes) {
		s.bytes = append(slices.Grow([]byte(nil), size+size/4), s.bytes...)
	}
	s.bytes = append(s.bytes, rest...)
}

// weight is the memory that a stay takes. It does not change while the stay is idle, unless it is huge.
func (s *stay) weight() int {
	if s.loaded != nil {
		return stayOverhead + cap(s.bytes) + max(loadedFactor*min(len(s.bytes), denseState), 2*len(s.bytes))
	}
	return stayOverhead + cap(s.bytes)
}

// busyStay is a stay with a visit, which a tick can skip without reading either.
type busyStay struct {
	*stay
	since time.Duration
}

// stays holds the stays at fixed places. Every walk goes by place, so its order never depends on a hash.
type stays struct {
	index  hashindex.Index[stayID]
	chunks []*[chunkStays]stay
	free   []stayID
	busy   []busyStay

	idle, idleBytes int     // the bytes are without the huge
	huge            []*stay // those that are idle, oldest first
	hand            stayID  // goes round the places, and forgets idle stays
}

// hashSeed differs for each process, so senders can't choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint32 { return uint32(maphash.String(hashSeed, key)) }

// name is a monitor's key with its hash.
type name struct {
	key  string
	hash uint32
}

func (t *stays) at(id stayID) *stay { return &t.chunks[id/chunkStays][id%chunkStays] }

func (t *stays) places() stayID { return stayID(len(t.chunks) * chunkStays) }

func (t *stays) find(key string) *stay { return t.findNamed(name{key, hashKey(key)}) }

func (t *stays) findNamed(n name) *stay {
	for id := range t.index.Matches(n.hash) {
		if s := t.at(id); s.key() == n.key {
			return s
		}
	}
	return nil
}

// open returns the key's stay, which it makes if there is none.
func (t *stays) open(n name) *stay {
	if s := t.findNamed(n); s != nil {
		return s
	}
	if len(t.free) == 0 {
		first := t.places()
		t.chunks = append(t.chunks, new([chunkStays]stay))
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

func (t *stays) countIdle(s *stay, n int) {
	switch t.idle += n; {
	case !s.huge():
		t.idleBytes += n * s.weight()
	case n > 0:
		t.huge = append(t.huge, s)
	default:
		t.huge = slices.DeleteFunc(t.huge, func(other *stay) bool { return other == s })
	}
}

func (t *stays) makeBusy(s *stay, v *visit, now time.Duration) {
	t.countIdle(s, -1)
	s.visit, s.place = v, int32(len(t.busy))
	t.busy = append(t.busy, busyStay{s, now})
}

// makeIdle moves the last busy stay into the place of this one, so walks over busy go backward.
func (t *stays) makeIdle(s *stay, now time.Duration) {
	last := t.busy[len(t.busy)-1]
	t.busy[s.place], last.place = last, s.place
	t.busy = t.busy[:len(t.busy)-1]
	s.visit, s.idleSince, s.recent = nil, now, true
	t.countIdle(s, 1)
}

// forget drops an idle stay.
func (t *stays) forget(s *stay) {
	t.countIdle(s, -1)
	t.index.Remove(s.hash, s.id)
	t.free = append(t.free, s.id)
	if *s = (stay{bytes: s.bytes[:0]}); len(t.free) > spareBuffers || cap(s.bytes) > largeState {
		s.bytes = nil
	}
}

func (t *stays) advance() *stay {
	if t.hand++; t.hand >= t.places() {
		t.hand = 0
	}
	return t.at(t.hand)
}

// makeRoom forgets stays with no recent visit until the rest fit. The newest stays whatever its size.
func (t *stays) makeRoom(newest *stay) {
	if newest.huge() {
		t.makeHugeRoom()
	}
	for t.idleBytes > residentBytes && t.idle-len(t.huge) > 1 {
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
func (t *stays) makeHugeRoom() {
	const keptLoaded = 2
	for _, s := range t.huge[:max(0, len(t.huge)-keptLoaded)] {
		if weigh(t.huge) > hugeBytes {
			s.loaded = nil
		}
	}
	for len(t.huge) > 1 && weigh(t.huge) > hugeBytes {
		t.forget(t.huge[0])
	}
}

func weigh(stays []*stay) (bytes int) {
	for _, s := range stays {
		bytes += s.weight()
	}
	return bytes
}

// forgetAged looks at a few stays, and forgets those that have long been idle.
func (t *stays) forgetAged(now time.Duration) {
	for len(t.huge) > 0 && now-t.huge[0].idleSince >= hugeFor {
		t.forget(t.huge[0])
	}
	for i := 0; i < agedPerTick && t.idle > 0; i++ {
		if s := t.advance(); s.idle() && now-s.idleSince >= residentFor {
			t.forget(s)
		}
	}
}
