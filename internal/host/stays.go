package host

import (
	"time"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/monitor"
)

const (
	// residentBytes bounds the monitors that stay here with no events waiting.
	// One that is forgotten is fetched from its home.
	residentBytes = 12 << 20
	residentFor   = 10 * time.Minute
	// stayOverhead is a stay's memory besides its buffers, and loadedFactor how much larger a loaded monitor is than its state.
	stayOverhead = 176
	loadedFactor = 8
	spareStays   = 4096
)

// stay is a monitor that is at this node, or is expected. It is only ever a
// copy: the home's version check decides whether it is the latest.
type stay struct {
	*visit // nil while no events wait

	key     string // aliases name
	name    []byte
	version uint64 // 0 while the monitor is not here
	rules   uint64
	state   []byte
	loaded  *monitor.Monitor // the state, loaded, if it is large
	shared  bool             // ask for the monitor before folding: this copy is probably not the latest
	away    bool             // it certainly is not

	idleSince  time.Duration
	weight     int // as counted in idleBytes
	prev, next *stay
}

// setState keeps the first bytes of the state and adds the rest.
func (s *stay) setState(keep int, rest []byte) { s.state = append(s.state[:keep], rest...) }

// stays indexes the stays. Each is in one of two lists, which give every walk a fixed order.
type stays struct {
	byKey      map[string]*stay
	busy, idle list
	idleBytes  int
	spare      []*stay
}

func (t *stays) init() {
	t.byKey = map[string]*stay{}
	t.busy.init()
	t.idle.init()
}

func (t *stays) find(key string) *stay { return t.byKey[key] }

// open returns the key's stay, which it makes if there is none.
func (t *stays) open(key string) *stay {
	s := t.byKey[key]
	if s != nil {
		return s
	}
	if n := len(t.spare); n > 0 {
		s, t.spare = t.spare[n-1], t.spare[:n-1]
	} else {
		s = &stay{}
	}
	s.name = append(s.name, key...)
	s.key = codec.View(s.name)
	t.byKey[s.key] = s
	t.idle.push(s)
	return s
}

func (t *stays) makeBusy(s *stay) {
	t.idle.remove(s)
	t.idleBytes, s.weight = t.idleBytes-s.weight, 0
	t.busy.push(s)
}

func (t *stays) makeIdle(s *stay, now time.Duration) {
	t.busy.remove(s)
	t.idle.push(s)
	if s.idleSince, s.weight = now, stayOverhead+cap(s.name)+cap(s.state); s.loaded != nil {
		s.weight += loadedFactor * len(s.state)
	}
	t.idleBytes += s.weight
}

// forget drops an idle stay.
func (t *stays) forget(s *stay) {
	t.idle.remove(s)
	t.idleBytes -= s.weight
	delete(t.byKey, s.key)
	if len(t.spare) < spareStays && cap(s.state) <= largeState && cap(s.name) <= largeState {
		*s = stay{name: s.name[:0], state: s.state[:0]}
		t.spare = append(t.spare, s)
	}
}

// evict forgets the stays that have been idle longest. The newest stays whatever its size.
func (t *stays) evict(now time.Duration) {
	for s := range t.idle.all {
		if now-s.idleSince < residentFor && (t.idleBytes <= residentBytes || t.idle.len == 1) {
			return
		}
		t.forget(s)
	}
}

// list is a ring of stays, oldest first.
type list struct {
	root stay
	len  int
}

func (l *list) init() { l.root.prev, l.root.next = &l.root, &l.root }

func (l *list) push(s *stay) {
	s.prev, s.next = l.root.prev, &l.root
	s.prev.next, l.root.prev = s, s
	l.len++
}

func (l *list) remove(s *stay) {
	s.prev.next, s.next.prev = s.next, s.prev
	s.prev, s.next = nil, nil
	l.len--
}

// all yields the stays. The loop's body may remove the one that it was given.
func (l *list) all(yield func(*stay) bool) {
	for s, next := l.root.next, l.root.next.next; s != &l.root; s, next = next, next.next {
		if !yield(s) {
			return
		}
	}
}
