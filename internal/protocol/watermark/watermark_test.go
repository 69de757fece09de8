package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

const testShards = 8

// fleet is nodes with nothing but their watermarks.
type fleet struct {
	t        *testing.T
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

func newFleet(t *testing.T, size int) *fleet {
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
	if m.message[0] == peerproto.KindArrivals {
		return f.nodes[m.to-1].ReceiveLetter(f.moment(m.to), m.from, m.message[1:])
	}
	return f.nodes[m.to-1].Receive(f.moment(m.to), m.from, m.message[1:])
}

// arrivalAt returns the time from which a retry at a node counts, once the key's home has seen its commit.
func (f *fleet) arrivalAt(host cluster.NodeID, key string, e event.Event) time.Duration {
	e.Arrived = f.now
	n, home := f.nodes[host-1], registrarsOf(f.view, cluster.ShardOf(key, testShards))[0].id
	if message, found := f.nodes[home-1].Correct(nil, n.Late(nil, key, &e), f.now); found {
		if err := f.deliver(delivery{from: home, to: host, message: message}); err != nil {
			f.t.Fatal(err)
		}
	}
	n.Recall(key, &e)
	return e.Arrived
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

func TestARefusedEventKeepsItsArrivalAtEveryNodeUntilItIsCommitted(t *testing.T) {
	f := newFleet(t, 40)
	first := f.now
	e := event.Event{Type: "answer", ID: event.ID{Source: "s", Seq: 1}, Arrived: first}
	f.nodes[0].Waits("k", &e, f.now, f.now, true)
	f.run(3*time.Second, func() {})
	other, again, next := f.nodes[29], e, e
	next.Seq = 2
	again.Arrived, next.Arrived = f.arrivalAt(30, "k", again), f.arrivalAt(30, "k", next)
	if again.Arrived != first || next.Arrived != f.now || bound(f.nodes[7], "k") > first {
		t.Fatalf("the retry arrived at %v and the next event at %v, and the key's watermark is %v", again.Arrived, next.Arrived, bound(f.nodes[7], "k"))
	}
	other.Committed("k", &again, f.now, func(*event.Event) bool { return true })
	f.run(1500*time.Millisecond, func() {})
	if bound(f.nodes[7], "k") <= first {
		t.Error("the committed event still holds its key back")
	}
	f.run(3*limits.RefusedLease, func() {})
	if slices.ContainsFunc(f.nodes, (*Node).Remembers) {
		t.Error("it is never forgotten")
	}
}

func TestRefusalsPastTheMemoryStillHoldTheirShards(t *testing.T) {
	f := newFleet(t, 3)
	f.run(time.Second, func() {})
	e, n := event.Event{ID: event.ID{Source: "s"}, Arrived: f.now}, f.nodes[0]
	for e.Seq = range maxArrivals {
		n.Waits("flood", &e, f.now, f.now, true)
	}
	n.Waits("k", &e, f.now, f.now, true)
	f.run(limits.RefusedLease-time.Second, func() {})
	if len(n.events) > maxArrivals || bound(f.nodes[1], "k") > e.Arrived {
		t.Errorf("%d events are remembered, and the key's watermark is %v past its event", len(n.events), bound(f.nodes[1], "k")-e.Arrived)
	}
	f.run(3*time.Second, func() {})
	if bound(f.nodes[1], "k") <= e.Arrived {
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

func TestEveryArrivalReachesItsHomeOverLossyLinks(t *testing.T) {
	const refused = 3000
	for _, size := range []int{3, 40} {
		f, random := newFleet(t, size), rand.New(rand.NewPCG(1, 1))
		f.delay = func(_, _ cluster.NodeID) time.Duration { return time.Duration(random.IntN(10)-1) * time.Millisecond }
		f.run(time.Second, func() {})
		e := event.Event{Type: "answer", ID: event.ID{Source: "s"}, Arrived: f.now}
		for e.Seq = range uint64(refused) {
			f.nodes[0].Waits(fmt.Sprint(e.Seq%2), &e, f.now, f.now, true)
		}
		f.run(3*time.Second, func() {})
		for e.Seq = range uint64(refused) {
			if at := f.arrivalAt(2, fmt.Sprint(e.Seq%2), e); at != e.Arrived {
				t.Fatalf("among %d nodes, retry %d counts from %v after its first arrival", size, e.Seq, at-e.Arrived)
			}
		}
	}
}

func TestALetterFromAClockThatStoodStillMakesNoArrivalEarlier(t *testing.T) {
	f := newFleet(t, 3)
	f.run(time.Second, func() {})
	stood := f.now - 4*time.Second
	e, sleeper := event.Event{Type: "answer", Arrived: stood}, new(Node)
	sleeper.Waits("k", &e, stood, stood, true)
	message := sleeper.appendLetter(nil, 1, &letter{waiting: []uint64{sleeper.news[0].digest}}, stood)
	if err := f.deliver(delivery{from: 1, to: 2, message: message}); err != nil {
		t.Fatal(err)
	}
	if early := f.now - f.arrivalAt(2, "k", e); early != limits.ClockBehind {
		t.Errorf("the event counts from %v ago", early)
	}
}

func TestANodeVouchesForASlowLetterOnlyIfItsClockIsRight(t *testing.T) {
	const age = 4 * time.Second
	for behind, want := range map[time.Duration]time.Duration{0: age, time.Second: limits.ClockBehind, age: limits.ClockBehind} {
		f := newFleet(t, 2)
		e := event.Event{Type: "answer", Arrived: f.now}
		f.nodes[0].Waits("k", &e, f.now, f.now, true)
		f.nodes[0].post(f.moment(1))
		f.now += age
		for len(f.inFlight) > 0 {
			m, at := f.inFlight[0], f.moment(f.inFlight[0].to)
			if f.inFlight = f.inFlight[1:]; m.to == 1 {
				at.Now -= behind
			}
			if err := f.nodes[m.to-1].ReceiveLetter(at, m.from, m.message[1:]); err != nil {
				t.Fatal(err)
			}
		}
		e.Arrived = f.now
		if f.nodes[1].Recall("k", &e); f.now-e.Arrived != want {
			t.Errorf("with a clock that is %v behind, the event counts from %v ago", behind, f.now-e.Arrived)
		}
	}
}

// Each new registrar hears anew of the tries and commits that others remember.
func TestARefusalLapsesWhileItsShardKeepsMoving(t *testing.T) {
	const size, gap = 16, 2 * time.Second
	for name, comeBack := range map[string]func(*Node, *event.Event, time.Duration){
		"RefusedAgain":  func(n *Node, e *event.Event, now time.Duration) { n.Waits("k", e, now, now, true) },
		"CommittedLate": func(n *Node, e *event.Event, now time.Duration) { n.CommittedLate("k", e, now, now) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, size)
			moveTo := func(id cluster.NodeID) {
				shard := cluster.Shard{Members: []cluster.Member{{Node: id, Has: cluster.States}, {Node: 2, Has: cluster.States}}}
				f.view = &cluster.View{Nodes: f.view.Nodes, Shards: slices.Repeat([]cluster.Shard{shard}, testShards)}
			}
			moveTo(2)
			f.run(time.Second, func() {})
			e := event.Event{Type: "answer", ID: event.ID{Source: "s"}, Arrived: f.now}
			for e.Seq = range uint64(size) {
				f.nodes[0].Waits("k", &e, f.now, f.now, true)
			}
			f.run(gap, func() {})
			for e.Seq = 2; e.Seq < size; e.Seq++ {
				comeBack(f.nodes[e.Seq], &e, f.now)
				f.nodes[e.Seq].news = nil // the registrars of that time never hear of it
			}
			for id := cluster.NodeID(3); id <= size; id++ {
				f.run(gap, func() {})
				moveTo(id)
			}
			if bound(f.nodes[size-1], "k") <= e.Arrived {
				t.Errorf("the key is still held back %v after its last try", f.now-e.Arrived-gap)
			}
		})
	}
}
