package control_test

import (
	"container/heap"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	ms   = time.Millisecond
	tick = 20 * ms
)

var trace = flag.Bool("trace", false, "print every node's log")

// world is a seeded network, disks and clock, with a stand-in for the shards' own protocol.
type world struct {
	copyEvery time.Duration // one more shard can finish its copies after each such period

	t     *testing.T
	rand  *rand.Rand
	now   time.Duration
	queue queue
	order int
	// led is when a leader last ticked, and unled when none had for a second.
	led, unled time.Duration

	nodes    []*machine
	byAddr   map[string]*machine
	textsOf  map[[sha256.Size]byte]map[string]string // by the hash of a saved blob
	seeds    []string
	shards   int
	reserves bool // as in production. Otherwise all nodes that may hold shards do

	loss, duplicate float64
	delay, syncTime time.Duration
	cut             map[[2]*machine]bool // from, to
	noHints         bool                 // a dead machine refuses no connections
	noWinner        bool                 // comparing disks ends in Lost unless forced
	messages, bytes int
	tap             func(msg []byte)

	checker
}

type timed struct {
	at    time.Duration
	order int
	run   func()
}

type queue []timed

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *queue) Push(x any) { *q = append(*q, x.(timed)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// newWorld has three founders and further nodes up to n. None is started.
func newWorld(t *testing.T, seed uint64, n, shards int) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 1)), shards: shards, delay: ms, syncTime: 2 * ms,
		byAddr: map[string]*machine{}, cut: map[[2]*machine]bool{}, checker: newChecker(t),
		textsOf: map[[sha256.Size]byte]map[string]string{},
	}
	for range n {
		w.add()
	}
	for _, m := range w.nodes[:3] {
		w.seeds = append(w.seeds, m.addr)
	}
	return w
}

// running returns a cluster that has settled.
func running(t *testing.T, seed uint64, n, shards int) *world {
	w := newWorld(t, seed, n, shards)
	start(w.nodes...)
	w.settle()
	return w
}

func (w *world) add() *machine {
	name := fmt.Sprintf("n%d", len(w.nodes)+1)
	m := &machine{w: w, name: name, addr: name + ":1", holds: true}
	w.nodes, w.byAddr[m.addr] = append(w.nodes, m), m
	return m
}

func (w *world) after(d time.Duration, run func()) {
	w.order++
	heap.Push(&w.queue, timed{w.now + d, w.order, run})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.queue) > 0 && w.queue[0].at <= end {
		next := heap.Pop(&w.queue).(timed)
		w.now = next.at
		next.run()
	}
	w.now = end
}

// until runs until ok, and returns how long that took.
func (w *world) until(what string, limit time.Duration, ok func() bool) time.Duration {
	w.t.Helper()
	begin := w.now
	for !ok() {
		if w.now-begin > limit {
			for _, m := range w.alive()[:min(8, len(w.alive()))] {
				w.t.Logf("%s: leader %d, %q", m.name, m.Leader(), m.Why())
			}
			if w.newest != nil {
				w.t.Logf("nodes %+v, %d under-replicated", w.newest.Nodes[:min(8, len(w.newest.Nodes))], w.newest.UnderReplicated())
			}
			w.t.Fatalf("at %v: no %s within %v", w.now, what, limit)
		}
		w.run(10 * ms)
	}
	return w.now - begin
}

func (w *world) alive() []*machine {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return m.Control == nil })
}

// well reports whether every process has the newest view, and every shard a working home and verified members.
func (w *world) well() bool {
	for _, m := range w.alive() {
		if m.Why() != "" || m.View().Index != w.newest.Index {
			return false
		}
	}
	for _, s := range w.newest.Shards {
		if s.Mode != cluster.Normal || len(s.Past) > 0 || slices.ContainsFunc(s.Members, func(m cluster.Member) bool {
			return m.Has != m.Wants || m.Stale || w.process(w.newest, m.Node) == nil
		}) {
			return false
		}
	}
	return true
}

// serving reports whether every process is admitted, and every shard serves.
func (w *world) serving() bool {
	return !slices.ContainsFunc(w.alive(), func(m *machine) bool { return m.Why() != "" }) &&
		!slices.ContainsFunc(w.newest.Shards, func(s cluster.Shard) bool { return !w.newest.Serves(&s) })
}

// settle runs until all is well and has stood still for a second.
func (w *world) settle() time.Duration {
	w.t.Helper()
	var index uint64
	since := w.now
	return w.until("settled cluster", 60*time.Second, func() bool {
		if w.newest == nil || w.newest.Index != index || !w.well() {
			if since = w.now; w.newest != nil {
				index = w.newest.Index
			}
		}
		return w.now-since >= time.Second
	}) - time.Second
}

func (w *world) leader() *machine {
	for _, m := range w.alive() {
		if m.Self() != 0 && m.Leader() == m.Self() {
			return m
		}
	}
	return nil
}

// voters lists the voters' machines, the leader's first.
func (w *world) voters() []*machine {
	voters := []*machine{w.leader()}
	for _, n := range w.newest.Nodes {
		if m := w.byAddr[n.Addr]; n.Voter && m != voters[0] {
			voters = append(voters, m)
		}
	}
	return voters
}

// process returns the machine that runs the process that the view names, or nil.
func (w *world) process(v *cluster.View, id cluster.NodeID) *machine {
	n := v.Node(id)
	if m := w.byAddr[n.Addr]; m.Control != nil && m.seen != nil && m.Self() == id && m.seen.Node(id).Incarnation == n.Incarnation {
		return m
	}
	return nil
}

func (w *world) isolate(m *machine, out, in bool) {
	for _, other := range w.nodes {
		w.cut[[2]*machine{m, other}], w.cut[[2]*machine{other, m}] = out, in
	}
}

// await makes a call and runs until it ends.
func (w *world) await(call func(done func(error))) (err error) {
	w.t.Helper()
	ended := false
	call(func(e error) { err, ended = e, true })
	w.until("answer", 3*time.Second, func() bool { return ended })
	return err
}

func (w *world) putRules(m *machine, text string) (version uint64, err error) {
	w.t.Helper()
	if err := w.await(m.Confirm); err != nil { // as a node does, since a put must follow the last change
		return 0, err
	}
	err = w.await(func(done func(error)) {
		m.PutRules(text, func(v uint64, err error) { version = v; done(err) })
	})
	return version, err
}
