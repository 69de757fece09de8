package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// If a commit were refused whenever its turn had ended, a key whose every turn takes too long would never move.
func TestCrowdedKeyMovesWhenEveryTurnIsOverdue(t *testing.T) {
	t.Parallel()
	const writers = 50
	s := newStage(t, 60, 1)
	sent, acked := 0, 0
	write := func(events int) {
		for range events {
			e := ev("shared", "a", fmt.Sprint("s", sent%writers), uint64(sent/writers+1))
			s.Send(s.Nodes[sent%writers], e, func(request.Result) { acked++ })
			sent++
			s.Run(10 * ms)
		}
	}
	write(500)
	s.Net.Delay = 70 * ms // a grant and its commit now outlast a turn
	write(700)
	began := s.Now
	if !s.RunUntil(time.Minute, func() bool { return acked == sent }) {
		t.Fatalf("%d of %d events are acknowledged", acked, sent)
	}
	t.Logf("drained in %v", s.Now-began)
}

// crowdRules reads a blob, which can make an event too large for a delegation.
const crowdRules = Rules + "  - {name: blob, never: \"e[attrs.blob == 'x']\"}\n"

var (
	smallAttrs = blobAttrs(1)
	bulkyAttrs = blobAttrs(65 << 10)
)

func blobAttrs(size int) []byte { return []byte(`{"blob":"` + strings.Repeat("y", size) + `"}`) }

// writer sends one event after another to one key, always through the same node.
type writer struct {
	node           *Node
	key            string
	attrs          []byte
	acked          uint64
	since, longest time.Duration // of its waits for an acknowledgement
}

type crowd struct {
	*stage
	writers []*writer
	stopped bool
}

func newCrowd(t *testing.T, writers, shards int) *crowd {
	t.Helper()
	return newCrowdOn(t, writers, 5, shards)
}

func newCrowdOn(t *testing.T, writers, holders, shards int) *crowd {
	t.Helper()
	return newSeededCrowd(t, *firstSeed, writers, holders, shards)
}

func newSeededCrowd(t *testing.T, seed uint64, writers, holders, shards int) *crowd {
	t.Helper()
	w := New(Options{Seed: seed, Nodes: holders, Shards: shards, Timeouts: Timeouts})
	for range writers {
		w.AddNode(false)
	}
	c := &crowd{stage: stageOn(t, w)}
	if err := c.PutRules(crowdRules); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Nodes[holders:] {
		c.writers = append(c.writers, &writer{node: n, key: "shared", attrs: smallAttrs})
	}
	return c
}

func (c *crowd) begin() {
	for _, w := range c.writers {
		w.since = c.Now
		c.write(w)
	}
}

func (c *crowd) write(w *writer) {
	e := ev(w.key, "e", w.node.Name, w.acked+1)
	e.Attrs = w.attrs
	w.node.Submit(e, func(r request.Result) {
		if r == request.Acked {
			w.acked, w.since, w.longest = w.acked+1, c.Now, max(w.longest, c.Now-w.since)
		}
		if !c.stopped || r != request.Acked {
			c.After(ms, func() { c.write(w) })
		}
	})
}

func (c *crowd) longestWait(writers []*writer) (longest time.Duration) {
	for _, w := range writers {
		longest = max(longest, w.longest, c.Now-w.since)
	}
	return longest
}

func ackedRange(writers []*writer) (least, most uint64) {
	var acked []uint64
	for _, w := range writers {
		acked = append(acked, w.acked)
	}
	return slices.Min(acked), slices.Max(acked)
}

// wantServed checks that none of these writers has waited longer than limit, or got under a share of what another did.
func (c *crowd) wantServed(writers []*writer, limit time.Duration, share float64) {
	c.t.Helper()
	least, most := ackedRange(writers)
	longest := c.longestWait(writers)
	c.t.Logf("each has %d to %d acknowledgements, and the longest wait is %v", least, most, longest)
	if longest > limit || float64(least) < share*float64(most) {
		c.t.Errorf("wanted a wait of at most %v, and a share of at least %v", limit, share)
	}
}

// wantAllCounted lets the writers finish, and checks that the monitor has exactly the acknowledged events.
func (c *crowd) wantAllCounted() {
	c.t.Helper()
	c.stopped, c.Net = true, Network{Delay: ms}
	c.Run(2 * clientTimeout)
	var acked uint64
	for _, w := range c.writers {
		acked += w.acked
	}
	c.wantMonitor(c.home, "shared", request.Live, acked)
}

// loseData drops a share of the frames between hosts and the holders of shards.
func (c *crowd) loseData(share float64) {
	c.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return frame[0] == peerproto.Data && from.holds != to.holds && c.chance(share)
	}
}

// The limit is in round trips, whatever the number of writers. The times here are simulated.
func TestNoWriterOfACrowdedKeyStarves(t *testing.T) {
	t.Parallel()
	for _, writers := range short.Or([]int{2, 3, 12}, []int{2, 3, 12, 50, 400}) {
		for _, net := range []struct {
			delay, jitter time.Duration
			loss          float64
		}{{ms, 0, 0}, {30 * ms, 60 * ms, 0}, {70 * ms, 2 * ms, 0}, {250 * ms, 2 * ms, 0}, {10 * ms, 2 * ms, 0.1}, {70 * ms, 40 * ms, 0.03}} {
			t.Run(fmt.Sprint(writers, net), func(t *testing.T) {
				t.Parallel()
				c := newCrowd(t, writers, 1)
				c.Net.Delay, c.Net.Jitter = net.delay, net.jitter
				trip := 2*net.delay + net.jitter
				limit, span, share := 8*trip+20*ms, min(100*trip, 15*time.Second), 0.75
				if net.loss > 0 { // a lost message is sent again after 0.4 s
					c.loseData(net.loss)
					limit, span, share = limit+3*time.Second, 8*time.Second, 0.2
				}
				c.begin()
				c.Run(span)
				c.wantServed(c.writers, limit, share)
				c.wantAllCounted()
			})
		}
	}
}

// Among 400 writers that lose a tenth of their frames, some seeds have one this unlucky.
func TestANewWriterOfACrowdedKeySoonRepeatsLostRequests(t *testing.T) {
	t.Parallel()
	const limit = 3200 * ms
	waitAmong := func(hosts int) time.Duration {
		c, lost := newCrowd(t, hosts, 1), 0
		c.writers = c.writers[:12]
		c.Net.Delay = 10 * ms
		c.Net.Blocked = func(from, _ *Node, frame []byte) bool {
			loses := lost < 5 && from == c.writers[0].node && bytes.Contains(frame, []byte("shared"))
			if loses {
				lost++
			}
			return loses
		}
		c.begin()
		if !c.RunUntil(10*time.Second, func() bool { return c.writers[0].acked > 0 }) || lost < 5 {
			t.Fatalf("the writer has %d acknowledgements after %d losses", c.writers[0].acked, lost)
		}
		return c.writers[0].longest
	}
	if wait := waitAmong(12); wait > limit {
		t.Errorf("among 12 hosts it waits %v", wait)
	}
	if wait := waitAmong(400); wait > limit {
		t.Errorf("among 400 hosts it waits %v", wait)
	}
}

// Until the writers fall into step, one that gets a lease waits longer than those whose delegations it folds, and it may get several in a row.
// Two writers here are equally far away, so that jitter decides who is first. About one seed in three shows the bug.
func TestThreeDistantWritersGetTheirShares(t *testing.T) {
	t.Parallel()
	var broken error
	for seed := uint64(0); seed < 40 && broken == nil; seed++ {
		c := newSeededCrowd(t, seed, 3, 5, 1)
		further := map[*Node]time.Duration{c.writers[1].node: 3 * ms, c.writers[2].node: 3 * ms}
		c.Net.Delay, c.Net.Jitter = 250*ms, 2*ms
		c.Net.Distance = func(from, to *Node) time.Duration { return further[from] + further[to] }
		c.begin()
		c.Run(15 * time.Second)
		if least, most := ackedRange(c.writers); 4*least < 3*most {
			broken = fmt.Errorf("with seed %d, one writer has %d acknowledgements and another %d", seed, least, most)
		}
		c.wantServed(c.writers, 4*time.Second, 0.5) // none starves
	}
	known.Bug(t, broken, "one writer has")
}

// A turn for each of these writers would outlast their senders' patience.
func TestLargeEventsOfACrowdedKeyGoAsDelegations(t *testing.T) {
	t.Parallel()
	for _, size := range []int{17 << 10, 63 << 10} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 50, 1)
			for _, w := range c.writers {
				w.attrs = blobAttrs(size)
			}
			c.Net.Delay, c.Net.Jitter = 70*ms, 2*ms
			c.begin()
			c.Run(10 * time.Second)
			c.wantServed(c.writers, 1500*ms, 0.75)
			c.wantAllCounted()
		})
	}
}

// A host that can leave no delegation waits for one turn of each other host.
func TestHostsWithoutDelegationsGetEqualTurns(t *testing.T) {
	t.Parallel()
	for _, writers := range short.Or([]int{3}, []int{2, 3, 5, 8}) {
		for _, delay := range []time.Duration{5 * ms, 45 * ms, 70 * ms, 130 * ms} {
			t.Run(fmt.Sprint(writers, delay), func(t *testing.T) {
				t.Parallel()
				c := newCrowd(t, writers, 1)
				for _, w := range c.writers {
					w.attrs = bulkyAttrs
				}
				c.Net.Delay, c.Net.Jitter = delay, 2*ms
				c.begin()
				c.Run(400 * delay)
				c.wantServed(c.writers, time.Duration(writers+5)*2*(delay+2*ms), 0.85)
				c.wantAllCounted()
			})
		}
	}
}

// The quick hosts keep the usual turn short, and the distant one can leave no delegation.
func TestDistantHostGetsItsTurnAmongQuickOnes(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{60 * ms, 150 * ms, 400 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 6, 1)
			far := c.writers[0]
			far.attrs, c.Net.Delay = bulkyAttrs, 5*ms
			c.Net.Blocked = func(from, to *Node, frame []byte) bool {
				if frame[0] != peerproto.Data || from != far.node && to != far.node {
					return false
				}
				frame = bytes.Clone(frame)
				c.After(delay, func() { to.Do(func(c *core.Core) { _ = c.Receive(frame) }) })
				return true
			}
			c.begin()
			c.Run(15 * time.Second)
			c.wantServed(c.writers[:1], 4*2*delay+100*ms, 1)
			c.wantServed(c.writers[1:], 2*delay+200*ms, 0.75)
		})
	}
}

// tardy is a host.Background in which every long fold takes a fixed time.
type tardy struct {
	node  *Node
	takes time.Duration
	folds *int
}

func (tardy) Late() bool { return true }

func (b tardy) Run(work func(func() bool), done func()) {
	*b.folds++
	b.node.world.After(b.takes, func() {
		work(func() bool { return true })
		b.node.input(done)
	})
}

// The other hosts commit so rarely that the slow one finds no queue, and so often that they would spoil each of its folds.
func TestSlowFoldGetsATurnOnABusyKey(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{250 * ms, 2 * time.Second} {
		t.Run(takes.String(), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 2, 1)
			rule := "  - {name: slow, when: t as t, require: x as x, where: string(t.blob + x.blob) == x.blob}\n"
			if err := c.PutRules(crowdRules + rule); err != nil {
				t.Fatal(err)
			}
			slow, quick, folds := c.writers[0].node, c.writers[1].node, 0
			const facts = 500
			for i := range uint64(facts) {
				e := ev("shared", "x", "s", i+1)
				e.Attrs = fmt.Appendf(nil, `{"blob":"%d"}`, i)
				c.ack(quick, e)
			}
			for i := range uint64(40) {
				c.After(time.Duration(i)*100*ms, func() { c.Send(quick, ev("shared", "a", "q", i+1), func(request.Result) {}) })
			}
			c.Run(50 * ms)
			slow.Core.UseBackground(tardy{slow, takes, &folds})
			e, began := ev("shared", "t", "s", facts+1), c.Now
			e.Attrs = bulkyAttrs
			if c.ack(slow, e); folds != 2 || c.Now-began > takes+500*ms {
				t.Errorf("it took %d folds and %v", folds, c.Now-began)
			}
		})
	}
}

func TestFailedHostsInTheQueueCostFewTurns(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*Node){
		"dead":   (*Node).PowerOff,
		"paused": func(n *Node) { n.Pause(true) },
		"deaf":   func(n *Node) { n.Cut(false, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 100, 1)
			c.Net.Delay = 10 * ms
			for _, w := range c.writers[:70] { // so that only their own turns take them out of the queue
				w.attrs = bulkyAttrs
			}
			c.begin()
			c.Run(time.Second)
			for _, w := range c.writers[:70] {
				fail(w.node)
			}
			c.Run(8 * time.Second)
			c.wantServed(c.writers[70:], time.Second, 0.75)
		})
	}
}

// In an overload every event waits at its host, so the measure is a key that only that host writes.
func TestCrowdedKeyMovesInAnOverloadedCluster(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c := newCrowd(t, 55, 64)
	c.Net.Delay, c.ByteTime = ms, 4*time.Microsecond
	const each = 800
	acked := c.flood("flood", c.Nodes, 200, each)
	var lone []*writer
	for _, w := range c.writers {
		lone = append(lone, &writer{node: w.node, key: w.node.Name, attrs: smallAttrs, since: c.Now})
		c.write(lone[len(lone)-1])
	}
	c.begin()
	c.await(time.Minute, "the flood is acknowledged", func() bool { return *acked == each*len(c.Nodes) })
	t.Logf("a key with one writer waits up to %v", c.longestWait(lone))
	c.wantServed(c.writers, min(5*time.Second, c.longestWait(lone)*3/2), 0.2)
	slices.SortFunc(c.writers, func(a, b *writer) int { return int(a.acked) - int(b.acked) })
	if least, median := c.writers[0].acked, c.writers[len(c.writers)/2].acked; 2*least < median {
		t.Errorf("one writer has %d acknowledgements, and the median one %d", least, median)
	}
	c.wantAllCounted()
}

func TestCrowdedKeyHoldsUpNoOtherKey(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 50, 1)
	c.Net.Delay = 20 * ms
	longest := func(name string) (took time.Duration) {
		for i, w := range c.writers {
			began := c.Now
			c.ack(w.node, ev(fmt.Sprint(name, i), "a", "s", 1))
			took = max(took, c.Now-began)
		}
		return took
	}
	alone := longest("alone")
	c.begin()
	if beside := longest("beside"); beside > alone+10*ms {
		t.Errorf("another key takes %v, and %v without the crowd", beside, alone)
	}
}

func TestDelegationsKeepThePromisesOfAHop(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20, 1)
	c.Net.Delay = 10 * ms
	c.ack(c.home, ev("shared", "a", "first", 1))
	c.Net.Blocked = func(from, _ *Node, frame []byte) bool {
		if bytes.Contains(frame, []byte("private")) {
			t.Errorf("%s sent an attribute that no rule compares", from.Name)
		}
		return false
	}
	commits := c.home.Core.Stats().Commits
	results := map[request.Result]int{}
	for _, w := range c.writers {
		fresh, rival := ev("shared", "c", w.node.Name, 1), ev("shared", "a", "first", 1)
		fresh.Attrs = []byte(`{"n":1,"note":"private"}`)
		rival.Attrs = fresh.Attrs // it differs only in what stays behind
		w.node.Submit(fresh, func(r request.Result) { results[r]++ })
		w.node.Submit(rival, func(r request.Result) { results[r]++ })
		w.node.Submit(ev("shared", "a", "first", 1), func(r request.Result) { results[r]++ })
	}
	c.Run(time.Second)
	if n := len(c.writers); results[request.Acked] != 2*n || results[request.Conflict] != n {
		t.Errorf("the results are %v", results)
	}
	if commits = c.home.Core.Stats().Commits - commits; commits >= uint64(len(c.writers)) {
		t.Errorf("it took %d commits, so no delegation was run", commits)
	}
	alone := c.writers[len(c.writers)/2].node
	c.ack(alone, ev("shared", "b", "alone", 1))
	if m, err := c.lookup(c.home, "shared"); err != nil || c.Node(m.Host) != alone || m.Events != uint64(len(c.writers))+2 {
		t.Errorf("after an event at %s, the monitor is %+v (%v)", alone.Name, m, err)
	}
}

// Every key here has a long history that arrives at many nodes, on a network slow enough for queues to form.
func TestRandomFaultsWithCrowds(t *testing.T) {
	eachSeed(t, max(1, *seeds/10), func(seed uint64) error { return playCrowds(Rules, Options{Seed: seed}) })
}

func playCrowds(rules string, o Options) error {
	o.Nodes, o.Shards, o.Timeouts = 6+int(o.Seed%7), 2, Timeouts
	w := New(o)
	if err := w.Found(rules); err != nil {
		return err
	}
	w.Net.Delay, w.LateIterations = pick(w.Rand, 2*ms, 15*ms, 60*ms), 0.2
	l := NewWorkload(w)
	l.amends = rules == amendedRules()
	l.weather(Mix{Keys: 12, MaxEvents: 2, Hot: 1, Gaps: 0.15})
	return l.Check()
}
