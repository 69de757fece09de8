package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// slowStage is a cluster whose first nodes hold the shards.
func slowStage(t *testing.T, nodes, holders int) *stage {
	t.Helper()
	return drawnSlowStage(t, 0, nodes, holders)
}

func drawnSlowStage(t *testing.T, draw uint64, nodes, holders int) *stage {
	t.Helper()
	w := New(Options{Seed: *firstSeed + draw, Nodes: holders, Shards: 256, Timeouts: Timeouts})
	for len(w.Nodes) < nodes {
		w.AddNode(false)
	}
	s := stageOn(t, w)
	for index := uint64(0); index != w.View().Index; { // until the shards have spread
		index = w.View().Index
		w.Run(3 * time.Second)
	}
	return s
}

// flood has each node's senders keep so many new keys unanswered, until they have sent their number.
func (s *stage) flood(name string, nodes []*Node, unanswered, each int) (acked *int) {
	acked = new(int)
	for _, n := range nodes {
		sent := 0
		var next func()
		next = func() {
			if sent++; sent <= each {
				s.Send(n, ev(fmt.Sprint(name, n.Name, "-", sent), "scanned", "s", 1), func(request.Result) { *acked++; next() })
			}
		}
		for range unanswered {
			next()
		}
	}
	return acked
}

// drain floods the cluster, and returns the time and the peers' bytes that an event took.
func (s *stage) drain(name string, unanswered, each int) (took time.Duration, bytes float64) {
	s.t.Helper()
	events := each * len(s.Nodes)
	span := s.measure(func() {
		acked := s.flood(name, s.Nodes, unanswered, each)
		s.await(time.Minute, "the flood is acknowledged", func() bool { return *acked == events })
	})
	return span.Length / time.Duration(events), span.Sum(func(c Counts) uint64 { return c.Bytes - c.ControlBytes }) / float64(events)
}

// The times here are simulated.
func TestOverloadedClusterRunsAtItsCapacity(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		nodes, holders, each int
		byteTime             time.Duration
	}{{5, 5, 3000, 10 * time.Microsecond}, {80, 5, 500, 2 * time.Microsecond}} {
		t.Run(fmt.Sprintf("%d hosts on %d holders", c.nodes, c.holders), func(t *testing.T) {
			t.Parallel()
			flood := func(draw uint64) error {
				s := drawnSlowStage(t, draw, c.nodes, c.holders)
				s.ByteTime = c.byteTime
				view := s.View().Index
				capacity, needed := s.drain("calm", max(2, 40/c.nodes), c.each/5)
				took, bytes := s.drain("flood", c.each, c.each)
				t.Logf("an event takes %v and %.0f bytes; in the flood, %v and %.0f", capacity, needed, took, bytes)
				if took > capacity*5/4 || bytes > needed*5/4 {
					t.Error("the flood made the cluster slower, or made it repeat work")
				}
				if s.View().Index != view {
					t.Errorf("a healthy member was replaced%s", s.describe())
				}
				began := s.Now
				if s.ack(s.Nodes[0], ev("after", "scanned", "s", 1)); s.Now-began > 60*ms {
					t.Errorf("after the flood, an event waits %v, which is longer than the known bug makes it", s.Now-began)
				}
				if s.Now-began > 20*ms {
					return fmt.Errorf("after the flood, an event waits %v", s.Now-began)
				}
				return nil
			}
			if c.nodes == c.holders {
				known.InFewDraws(t, 300, "after the flood", flood)
			} else if err := flood(0); err != nil {
				t.Error(err)
			}
		})
	}
}

// No window can shorten the wait for a distant peer, so shrinking must stop while the host still has a useful one.
func TestSlowNetworkLeavesAUsefulWindow(t *testing.T) {
	t.Parallel()
	s := slowStage(t, 5, 5)
	s.Net.Delay = 40 * ms
	acked := s.flood("far", s.Nodes[:1], 3000, 40_000)
	s.await(8*time.Second, "5,000 events a second are acknowledged", func() bool { return *acked == 40_000 })
}

func TestKeysOfAPausedNodeFillNoWindow(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, nodes := range []int{5, 8} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { pauseANodeUnderLoad(t, nodes) })
	}
}

func pauseANodeUnderLoad(t *testing.T, nodes int) {
	t.Parallel()
	s := slowStage(t, nodes, nodes)
	s.SyncTime, s.Net.Delay = ms, 15*ms // commits are in time, and yet too slow to make a window grow fast
	victim, view := s.witness.Core.Control().Self(), s.View()
	var longest time.Duration
	for i := range 60_000 {
		if i == 40_000 {
			s.witness.Pause(true)
		}
		key, sent := fmt.Sprint(i), s.Now
		seat := view.Shards[s.ShardOf(key)].Member(victim)
		spared := seat == nil || seat.Wants == cluster.Nothing
		s.Send(s.home, ev(key, "scanned", "s", 1), func(request.Result) {
			if spared && i > 40_000 {
				longest = max(longest, s.Now-sent)
			}
		})
		if i%100 == 99 { // 20,000 events a second, in clumps
			s.Run(5 * ms)
		}
	}
	if s.Run(time.Second); longest == 0 || longest > 100*ms {
		t.Errorf("a key without a keeper on the paused node waited %v", longest)
	}
}

// On crowded machines, every node stands still now and then. No queue stands anywhere, so a smaller limit would not help.
func TestPassingStallsInALargeClusterLeaveAUsefulLimit(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := slowStage(t, 60, 20)
	s.SyncTime = 50 * ms
	for _, n := range s.Nodes {
		var stall func()
		stall = func() {
			n.Pause(true)
			s.After(s.Between(50*ms, 300*ms), func() {
				n.Pause(false)
				s.After(s.Between(0, 3*time.Second), stall)
			})
		}
		s.After(s.Between(0, 3*time.Second), stall)
	}
	var longest time.Duration
	sent, acked := 0, 0
	for range 1500 {
		for _, n := range s.Nodes[len(s.Nodes)-3:] {
			for range 15 { // 1,500 events a second
				sentAt := s.Now
				sent++
				s.Send(n, ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) { acked, longest = acked+1, max(longest, s.Now-sentAt) })
			}
		}
		s.Run(10 * ms)
	}
	s.await(time.Minute, "all are acknowledged", func() bool { return acked == sent })
	if t.Log("the longest wait is", longest); longest > 2500*ms {
		t.Error("the hosts fell behind")
	}
}

// Each commit passes gateways on a slow network, among machines that stall, so a busy host needs hundreds in flight. The holders take no time for them, once their disks have caught up.
func TestABacklogSlowsNoHostBesideIdleHolders(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, backlog := range []int{300, 2000} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			t.Parallel()
			s := slowStage(t, 100, 20)
			s.Net.Delay, s.Net.Jitter = 4*ms, 6*ms
			s.Run(time.Second)
			noise := trial{world: s.World, open: 1}
			for _, n := range s.Nodes {
				noise.steal(n, 0.12)
			}
			host := s.Nodes[99]
			acked := s.flood("", []*Node{host}, backlog, math.MaxInt)
			s.SyncTime = 300 * ms
			s.Run(time.Second)
			s.SyncTime = ms / 2
			s.Run(2 * time.Second)
			before := *acked
			const operation = 60 * ms
			if s.Run(10 * operation); *acked-before < 10*backlog {
				t.Errorf("it commits %d events in %v", (*acked-before)/10, operation)
			}
		})
	}
}
