package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

const testShards = 8

// fleet is nodes with nothing but their watermarks.
type fleet struct {
	t        testing.TB
	view     *cluster.View
	nodes    []*Node
	now      time.Duration
	waiting  []map[string]time.Duration // by node and key, since when
	inFlight []delivery
	// delay is how long a message takes. It is lost if that is negative.
	delay func(from, to cluster.NodeID) time.Duration
}

type delivery struct {
	at       time.Duration
	from, to cluster.NodeID
	message  []byte
}

func newFleet(t testing.TB, size int) *fleet {
	f := &fleet{t: t, view: &cluster.View{Shards: make([]cluster.Shard, testShards)}, now: time.Hour}
	f.delay = func(_, _ cluster.NodeID) time.Duration { return 0 }
	for i := range size {
		id := cluster.NodeID(i + 1)
		f.view.Nodes, f.waiting = append(f.view.Nodes, cluster.Node{ID: id}), append(f.waiting, map[string]time.Duration{})
		f.nodes = append(f.nodes, &Node{
			Send: func(to cluster.NodeID, message []byte) {
				if d := f.delay(id, to); d >= 0 {
					f.inFlight = append(f.inFlight, delivery{f.now + d, id, to, slices.Clone(message)})
				}
			},
			Save: func(Value, []byte) disk.Position { return 0 },
			Speak: func(w *Word) {
				for key, since := range f.waiting[i] {
					w.HoldKey(key, since)
				}
			},
		})
	}
	return f
}

func (f *fleet) moment(id cluster.NodeID) Moment { return Moment{f.now, f.view, id} }

// run calls each after every tick.
func (f *fleet) run(d time.Duration, each func()) {
	for end := f.now + d; f.now < end; each() {
		f.now += limits.Tick
		for i, n := range f.nodes {
			n.Tick(f.moment(cluster.NodeID(i + 1)))
		}
		all := f.inFlight
		f.inFlight = nil
		for _, m := range all {
			if m.at > f.now {
				f.inFlight = append(f.inFlight, m)
			} else if err := f.deliver(m); err != nil {
				f.t.Fatal(err)
			}
		}
	}
}

func (f *fleet) deliver(m delivery) error {
	return f.nodes[m.to-1].Receive(f.moment(m.to), m.from, m.message[1:])
}

func bound(n *Node, key string) time.Duration {
	return min(n.OfShard(cluster.ShardOf(key, testShards)), n.OfKey(key))
}

func TestNoWatermarkPassesAWaitingEvent(t *testing.T) {
	for _, size := range []int{3, 16, 17, 200} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f, random := newFleet(t, size), rand.New(rand.NewPCG(uint64(size), 0))
			f.delay = func(_, _ cluster.NodeID) time.Duration {
				if random.IntN(50) == 0 {
					return -1
				}
				return time.Duration(random.IntN(100)) * time.Millisecond
			}
			f.run(20*time.Second, func() {
				for range 4 { // more come to wait than a word can name
					f.waiting[random.IntN(size)][fmt.Sprint(random.Uint64())] = f.now
				}
				if random.IntN(200) < size/4+1 {
					clear(f.waiting[random.IntN(size)])
				}
				home := f.nodes[random.IntN(size)]
				for _, waiting := range f.waiting {
					for key, since := range waiting {
						if bound(home, key) > since {
							t.Fatalf("a key that has waited for %v is passed", f.now-since)
						}
					}
				}
			})
			for _, waiting := range f.waiting {
				clear(waiting)
			}
			f.delay = func(_, _ cluster.NodeID) time.Duration { return 0 }
			f.run(2*time.Second, func() {})
			for _, n := range f.nodes {
				if behind := f.now - bound(n, "k"); behind > time.Second {
					t.Fatalf("a watermark is %v behind", behind)
				}
			}
		})
	}
}

// No view says that they are gone, as when the control group is too.
func TestWatermarksGoOnWithoutDeadNodes(t *testing.T) {
	for _, size := range []int{5, 100} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := newFleet(t, size)
			f.run(2*time.Second, func() {})
			diedAt := f.now
			f.delay = func(from, to cluster.NodeID) time.Duration {
				if from%5 == 0 || to%5 == 0 {
					return -1
				}
				return 0
			}
			f.run(limits.RefusedLease-time.Second, func() {
				if bound(f.nodes[0], "k") > diedAt {
					t.Fatalf("they are passed after %v", f.now-diedAt)
				}
			})
			f.run(10*time.Second, func() {})
			f.run(20*time.Second, func() {
				if behind := f.now - bound(f.nodes[0], "k"); behind > 10*time.Second {
					t.Fatalf("the watermark is %v behind", behind)
				}
			})
		})
	}
}

func TestARefusedEventHoldsItsKeyForALeaseOrUntilItIsCommittedThere(t *testing.T) {
	f := newFleet(t, 40)
	first, n := f.now, f.nodes[0]
	e := event.Event{Type: "answer", ID: event.ID{Source: "s", Seq: 1}, Emitted: first}
	n.Waits("k", &e, first, f.now)
	n.Waits("abandoned", &e, first, f.now)
	f.run(3*time.Second, func() {})
	again, next := e, e
	again.Emitted, next.Emitted, next.Seq = f.now, f.now, 2
	if !n.Recall("k", &again) || n.Recall("k", &next) || again.Emitted != first || next.Emitted != f.now || bound(f.nodes[7], "k") > first {
		t.Fatalf("the retry counts from %v and the next event from %v, and the key's watermark is %v", again.Emitted, next.Emitted, bound(f.nodes[7], "k"))
	}
	n.Committed("k", &again)
	f.run(1500*time.Millisecond, func() {})
	if bound(f.nodes[7], "k") <= first || bound(f.nodes[7], "abandoned") > first {
		t.Error("only the event that is not committed should hold its key back")
	}
	f.run(3*time.Second, func() {})
	if n.Remembers() || bound(f.nodes[7], "abandoned") <= first {
		t.Error("the lease does not end")
	}
}

func TestRefusalsPastTheMemoryStillHoldTheirShards(t *testing.T) {
	f := newFleet(t, 3)
	f.run(time.Second, func() {})
	e, n := event.Event{ID: event.ID{Source: "s"}, Emitted: f.now}, f.nodes[0]
	for e.Seq = range maxArrivals {
		n.Waits("flood", &e, f.now, f.now)
	}
	n.Waits("k", &e, f.now, f.now)
	f.run(limits.RefusedLease-time.Second, func() {})
	if len(n.events) > maxArrivals || bound(f.nodes[1], "k") > e.Emitted {
		t.Errorf("%d events are remembered, and the key's watermark is %v past its event", len(n.events), bound(f.nodes[1], "k")-e.Emitted)
	}
	f.run(3*time.Second, func() {})
	if bound(f.nodes[1], "k") <= e.Emitted {
		t.Error("the refusal does not lapse")
	}
}

func TestStalledShardsHoldNoOtherForLongInAnOverload(t *testing.T) {
	const shards, healthy = 256, 0
	w := newWord(time.Hour, &cluster.View{Shards: make([]cluster.Shard, shards)})
	for i := range 10 * shards {
		if key := fmt.Sprint(i); cluster.ShardOf(key, shards) != healthy {
			w.HoldKey(key, time.Minute)
		}
	}
	w.shorten(crowdedRoom)
	if behind := w.round - min(w.through, w.ofShard(healthy)); behind > limits.RefusedLease || len(w.keys) > crowdedRoom.keys {
		t.Errorf("the healthy shard is %v behind, and %d keys are named", behind, len(w.keys))
	}
}

// idleStream is a sender's that has nothing to say.
type idleStream struct{ rolls int }

func (s *idleStream) CallRoll(uint64) { s.rolls++ }
func (s *idleStream) Spoke() bool     { return false }
func (s *idleStream) Welcome()        {}

// BenchmarkASecondOfRounds has three nodes, and nothing in doubt.
func BenchmarkASecondOfRounds(b *testing.B) {
	for _, senders := range []int{0, 1000} {
		b.Run(fmt.Sprint(senders, " senders on each"), func(b *testing.B) {
			f := newFleet(b, 3)
			f.view.Format, f.view.Timeouts.Pending = cluster.SixthFormat, time.Minute
			for i := range 3 * senders {
				f.nodes[i%3].SenderOpened(fmt.Sprint(i), new(idleStream), f.now)
			}
			for b.Loop() {
				f.run(time.Second, func() {})
			}
		})
	}
}

// A backtest fires deadlines by Holds. They must lie neither ahead of a key's, nor behind those that have fired.
func TestHoldsSayHowFarAKeysDeadlinesHaveFired(t *testing.T) {
	for _, crowd := range []int{0, 5000} { // among so many, a word names only shards
		f := newFleet(t, 3)
		home, fired := f.nodes[0], map[string]time.Duration{"early": 0, "late": 0}
		watch := func() {
			holds := home.Holds()
			for key := range fired {
				if fired[key] = max(fired[key], bound(home, key)); holds == nil || holds.Since(key) == never {
					continue
				}
				if off := holds.Since(key) - fired[key]; off > clockDrift || off < -2*slowRound && crowd == 0 {
					t.Fatalf("among %d, the hold of %q is off by %v", crowd, key, off)
				}
			}
		}
		f.run(10*time.Second, watch)
		f.waiting[1]["early"] = f.now
		f.run(5*time.Second, watch)
		f.waiting[2]["late"] = f.now - 4*time.Second // as a refused answer with that age does
		for i := range crowd {
			f.waiting[1][fmt.Sprint(i)] = f.now - 6*time.Second
		}
		f.run(3*time.Second, watch)
		for key := range fired {
			if home.Holds().Since(key) > f.now-3*time.Second {
				t.Errorf("among %d, %q is not held", crowd, key)
			}
		}
	}
}
