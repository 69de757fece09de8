package watermark

import (
	"cmp"
	"maps"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxArrivals bounds the events that a node remembers, in about 14 MB. Further ones hold their shards back, and count from their next try.
// A home's corrections have some more room, since it refuses a commit until its host has taken them.
const maxArrivals, maxCorrections = 1 << 17, 1 << 14

// manyArrivals is how many are worth the exact names of their keys.
const manyArrivals = 2048

// arrival is an event that has waited for long, or has gone back to its sender.
type arrival struct {
	key         uint64
	first, last time.Duration // when it was at some node
	heard       time.Duration // when this node learnt of it
	committed   bool          // so its repeats hold nothing back
	own         bool          // this node has had it, and tells of it
	corrected   bool          // its home has said when it first arrived
	toldBy      cluster.NodeID
	judged      judgement
}

func (a arrival) merge(b arrival) arrival {
	return arrival{a.key, min(a.first, b.first), max(a.last, b.last), a.heard, a.committed, a.own || b.own, a.corrected || b.corrected, cmp.Or(b.toldBy, a.toldBy), a.judged}
}

func (a arrival) shared() bool { return a.own || a.toldBy != 0 }

// news is what an event's registrars have yet to be told.
type news struct {
	digest, key uint64
	committed   bool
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

// arrivals remembers such events, those that this node had and those of the shards whose registrar it is.
//
// One counts as waiting for limits.RefusedLease after it was last at a node. A sender with a backlog takes
// longer than that to come round. So it also counts while events come back that were last seen before it.
// A return counts from when it happened, and not from when a node hears of it, as each new registrar does. So the wait ends.
type arrivals struct {
	// Lanes may call the exported methods at the same time, but for Postpone. The rest run while no lane does.
	mu        sync.Mutex
	remembers atomic.Bool

	events    map[uint64]arrival // by eventDigest
	news      []news
	appeals   []uint64 // those that have just turned out to be misjudged
	late      map[uint64]*LateAnswer
	lateBytes int
	// These are by the second in which they were last seen, and say when the oldest arrived.
	overflow map[shardSecond]time.Duration
	senders  map[time.Duration]time.Duration // stands for events that no node has read
	unnamed  map[time.Duration]time.Duration // and this for those that are here, but not with a host
	// returns has, by the second in which events came back, when they were last seen before.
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
// Unless its registrars are told, its first arrival counts only here.
func (n *Node) Waits(key string, e *event.Event, now, answered time.Duration, tell bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	k := keyDigest(key)
	digest := eventDigest(k, e)
	if _, isNews := n.note(digest, arrival{key: k, first: e.Arrived, last: answered, own: tell}, now); isNews && tell {
		n.news = append(n.news, news{digest: digest, key: k})
	}
}

// note returns all that is now known of an event, and whether that is enough more than before to be worth a letter.
func (s *arrivals) note(digest uint64, a arrival, now time.Duration) (_ arrival, isNews bool) {
	known, ok := s.events[digest]
	switch a.heard = now; {
	case ok:
		if a.last-known.last < quickRound {
			a.last = known.last
		} else {
			s.cameBack(known, min(a.last, now))
		}
		if a = known.merge(a); a.misjudged() && (a.committed || a.first < known.first-quickRound) {
			a.committed, s.appeals = false, append(s.appeals, digest)
		}
	case len(s.events) >= maxArrivals+maxCorrections || len(s.events) >= maxArrivals && !a.corrected:
		lower(&s.overflow, shardSecond{int(a.key % uint64(max(s.shardCount, 1))), secondOf(now)}, a.first)
		return a, false
	case s.events == nil:
		s.events, s.late = map[uint64]arrival{}, map[uint64]*LateAnswer{}
		s.remembers.Store(true)
	}
	s.events[digest] = a
	return a, !ok || a.own != known.own || a.last > known.last || a.first < known.first-quickRound
}

// Remembers reports whether Recall has any work.
func (s *arrivals) Remembers() bool { return s.remembers.Load() }

// Recall moves an event's arrival back to its first, unless it is committed.
func (s *arrivals) Recall(key string, e *event.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a, ok := s.events[eventDigest(keyDigest(key), e)]; ok && !a.committed {
		e.Arrived = min(e.Arrived, a.first)
	}
}

// Late names an event that a commit takes for late, unless its home has had its say.
func (s *arrivals) Late(late []peerproto.Arrival, key string, e *event.Event) []peerproto.Arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	if digest := eventDigest(keyDigest(key), e); !s.events[digest].corrected {
		late = append(late, peerproto.Arrival{Event: digest, At: e.Arrived})
	}
	return late
}

// Committed notes that an event holds nothing back any more. If something had waited for its key before it came, that may have been another try of it.
func (n *Node) Committed(key string, e *event.Event, now time.Duration, tell func(*event.Event) bool) {
	mayBeRetry := n.standing.retries && n.HeldSince(key) < e.Arrived-slowRound && tell(e)
	if !mayBeRetry && !n.Remembers() && now >= n.quickRetries.until {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	k := keyDigest(key)
	digest := eventDigest(k, e)
	if mayBeRetry || n.awaits(digest) && n.events[digest].shared() {
		n.news = append(n.news, news{digest, k, true})
	} else {
		n.quickRetries.add(digest, k, now)
	}
	n.settle(digest, k, judgement{}, now)
}

func (s *arrivals) awaits(digest uint64) bool {
	a, known := s.events[digest]
	return known && !a.committed
}

// Postpone moves all first arrivals, since the clock that stamped them may have been behind.
func (n *Node) Postpone(by, now time.Duration) {
	for digest, a := range n.events {
		a.first, a.last = min(a.first+by, now), min(a.last+by, now)
		n.events[digest] = a
	}
	n.letters.disowned = n.letters.number
}

// AwaitSenders says that this node has kept events of any key out, from one time until now. Their senders get limits.DeadlineGrace to come back.
func (s *arrivals) AwaitSenders(since, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lower(&s.senders, now.Truncate(quickRound), since)
}

// AwaitUnnamed says that events which came at a time are still here, and will be submitted within limits.DeadlineGrace unless it is called again.
func (s *arrivals) AwaitUnnamed(since, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lower(&s.unnamed, now.Truncate(quickRound), since)
}

// earliestInGrace forgets the holds whose grace is over, and returns the least of the others.
func earliestInGrace(holds map[time.Duration]time.Duration, now time.Duration) time.Duration {
	maps.DeleteFunc(holds, func(at, _ time.Duration) bool { return now-at > limits.DeadlineGrace })
	earliest := never
	for _, since := range holds {
		earliest = min(earliest, since)
	}
	return earliest
}

func (s *arrivals) cameBack(a arrival, at time.Duration) {
	if !a.committed {
		lower(&s.returns, at.Truncate(time.Second), max(a.last, a.heard)) // a try that was stale when it was read shows no slow sender
	}
}

// speak forgets what has lapsed, and adds the rest to this node's word.
func (s *arrivals) speak(w *Word, now time.Duration) {
	s.shardCount = w.shardCount
	maps.DeleteFunc(s.returns, func(second, _ time.Duration) bool { return now-second > limits.RefusedLease })
	for _, last := range s.returns {
		w.returning = min(w.returning, last)
	}
	horizon := min(now-limits.RefusedLease, w.returning, s.returning)
	hold, flush := s.holder(w)
	defer flush()
	for digest, a := range s.events {
		if a.last < horizon {
			delete(s.events, digest)
			s.takeCopy(digest)
			continue
		}
		if !a.committed {
			hold(a)
			w.retries = w.retries || a.shared()
		}
	}
	if len(s.events) == 0 {
		s.events, s.late = nil, nil
		s.remembers.Store(false)
	}
	maps.DeleteFunc(s.overflow, func(k shardSecond, _ time.Duration) bool { return k.second < horizon })
	for k, since := range s.overflow {
		lower(&w.shards, k.shard, since)
	}
	w.unread = min(w.unread, earliestInGrace(s.senders, now))
	w.Hold(earliestInGrace(s.unnamed, now))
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
