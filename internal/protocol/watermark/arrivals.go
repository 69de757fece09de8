package watermark

import (
	"maps"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
)

// maxArrivals bounds the events that a node remembers, in about 6 MB. Further ones hold their shards back, and count from their next try.
const maxArrivals = 1 << 16

// manyArrivals is how many are worth the exact names of their keys.
const manyArrivals = 2048

// arrival is an event that has waited for long, or has gone back to its sender.
type arrival struct {
	key         uint64
	first, last time.Duration // when it was at some node
	committed   bool          // so its repeats hold nothing back
	// awaited says that the latest result to name it took it for waiting. It does not travel.
	awaited bool
}

func (a arrival) merge(b arrival) arrival {
	return arrival{a.key, min(a.first, b.first), max(a.last, b.last), a.committed || b.committed, a.awaited}
}

// eventDigest tells an event from all others, at every node alike.
func eventDigest(key uint64, e *event.Event) uint64 {
	digest := key
	for _, part := range [...]uint64{xxhash.Sum64String(e.Source), e.Seq, xxhash.Sum64String(e.Type)} {
		high, low := bits.Mul64(digest^part, 0x9e3779b97f4a7c15)
		digest = high ^ low
	}
	return digest
}

// arrivals remembers such events, whichever node had them. The rounds spread them, so a sender may try again anywhere.
//
// One counts as waiting for limits.RefusedLease after it was last at a node. A sender with a backlog takes
// longer than that to come round. So it also counts while events come back that were last seen before it.
// Each of those can come back only once, so the wait ends.
type arrivals struct {
	// Lanes may call the exported methods at the same time, but for Postpone. The rest run while no lane does.
	mu        sync.Mutex
	remembers atomic.Bool

	events map[uint64]arrival // by eventDigest
	// These are by the second in which they were last seen, and say when the oldest arrived.
	overflow map[shardSecond]time.Duration
	senders  map[time.Duration]time.Duration // stands for events that no node has read
	// returns has, by the second in which events came back here, when they were last seen before.
	returns map[time.Duration]time.Duration
	// returning is the least of those at all nodes.
	returning  time.Duration
	shardCount int
}

type shardSecond struct {
	shard  int
	second time.Duration
}

func secondOf(t time.Duration) time.Duration { return t.Truncate(time.Second) + time.Second }

// Waits notes that an event of a key is at this node, whose answer its sender has by a time that may lie ahead.
func (s *arrivals) Waits(key string, e *event.Event, now, answered time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := arrival{key: keyDigest(key), first: e.Arrived, last: answered}
	digest := eventDigest(a.key, e)
	switch known, ok := s.events[digest]; {
	case ok:
		s.cameBack(known, now)
		s.put(digest, known.merge(a))
	case len(s.events) < maxArrivals:
		s.put(digest, a)
	default:
		lower(&s.overflow, shardSecond{int(a.key % uint64(max(s.shardCount, 1))), secondOf(now)}, a.first)
	}
}

// Remembers reports whether Recall and Committed have any work.
func (s *arrivals) Remembers() bool { return s.remembers.Load() }

// Recall moves an event's arrival back to its first, unless it is committed.
func (s *arrivals) Recall(key string, e *event.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a, ok := s.events[eventDigest(keyDigest(key), e)]; ok && !a.committed {
		e.Arrived = min(e.Arrived, a.first)
	}
}

// Committed notes that an event holds nothing back any more.
func (s *arrivals) Committed(key string, e *event.Event, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	digest := eventDigest(keyDigest(key), e)
	if a, ok := s.events[digest]; ok {
		s.cameBack(a, now)
		a.last, a.committed = now, true
		s.events[digest] = a
	}
}

// Postpone moves all first arrivals, since the clock that stamped them may have been behind. Rounds bring back those of other nodes.
func (s *arrivals) Postpone(by, now time.Duration) {
	for digest, a := range s.events {
		a.first, a.last = min(a.first+by, now), min(a.last+by, now)
		s.events[digest] = a
	}
}

// AwaitSenders says that this node has kept events of any key out, from one time until now. Their senders get limits.DeadlineGrace to come back.
func (s *arrivals) AwaitSenders(since, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lower(&s.senders, now.Truncate(quickRound), since)
}

func (s *arrivals) cameBack(a arrival, now time.Duration) {
	if !a.committed {
		lower(&s.returns, now.Truncate(time.Second), a.last)
	}
}

func (s *arrivals) put(digest uint64, a arrival) {
	if s.events == nil {
		s.events = map[uint64]arrival{}
		s.remembers.Store(true)
	}
	s.events[digest] = a
}

// learn takes in the result of a round. What finds no room is in the word of the node that had it.
func (s *arrivals) learn(w *Word, now time.Duration) {
	for digest, a := range w.events {
		if own, known := s.events[digest]; known || len(s.events)+len(w.events) <= maxArrivals {
			a.last, a.awaited = min(a.last, now+limits.HostGiveUp), !a.committed
			if known {
				a = a.merge(own)
			}
			s.put(digest, a)
		}
	}
}

// speak forgets what has lapsed, and adds the rest to this node's word, which has room for about so many events.
func (s *arrivals) speak(w *Word, now time.Duration, room int) {
	s.shardCount = w.shardCount
	maps.DeleteFunc(s.returns, func(second, _ time.Duration) bool { return now-second > limits.RefusedLease })
	for _, last := range s.returns {
		w.returning = min(w.returning, last)
	}
	horizon := min(now-limits.RefusedLease, w.returning, s.returning)
	hold, flush := s.holder(w)
	defer flush()
	sampled := uint64(math.MaxUint64) // the highest digest that is named
	if len(s.events) > room {
		sampled = sampled / uint64(len(s.events)) * uint64(room)
	}
	for digest, a := range s.events {
		if a.last < horizon {
			delete(s.events, digest)
			continue
		}
		if !a.committed {
			hold(a)
		}
		if digest < sampled && (!a.committed || a.awaited) {
			w.events[digest] = a
		}
	}
	if len(s.events) == 0 {
		s.events = nil
		s.remembers.Store(false)
	}
	maps.DeleteFunc(s.overflow, func(k shardSecond, _ time.Duration) bool { return k.second < horizon })
	for k, since := range s.overflow {
		lower(&w.shards, k.shard, since)
	}
	maps.DeleteFunc(s.senders, func(at, _ time.Duration) bool { return now-at > limits.DeadlineGrace })
	for _, since := range s.senders {
		w.Hold(since)
	}
}

// holder returns a function that has a word hold an event's key, and one that is due after the last.
// To sort out the keys of tens of thousands in every round would feed an overload. So among many, a shard names its key only if it has just one.
func (s *arrivals) holder(w *Word) (hold func(arrival), flush func()) {
	if len(s.events) <= manyArrivals {
		return func(a arrival) { lower(&w.keys, a.key, a.first) }, func() {}
	}
	type waiting struct {
		key          uint64
		since        time.Duration
		any, several bool
	}
	shards := make([]waiting, max(w.shardCount, 1))
	hold = func(a arrival) {
		if x := &shards[w.shardOf(a.key)]; x.any {
			x.since, x.several = min(x.since, a.first), x.several || x.key != a.key
		} else {
			*x = waiting{key: a.key, since: a.first, any: true}
		}
	}
	return hold, func() {
		for shard, x := range shards {
			if x.several {
				lower(&w.shards, shard, x.since)
			} else if x.any {
				lower(&w.keys, x.key, x.since)
			}
		}
	}
}
