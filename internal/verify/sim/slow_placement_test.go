package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/short"
)

var rivals = flag.Uint64("rivals", 0, "measure the placement among slow machines, with so many seeds")

// ailments make a machine slow, and return the cure.
var ailments = []struct {
	name  string
	cause cluster.Slowness
	begin func(*Node) (cure func())
}{
	{"slow disk", cluster.SlowDisk, sicken(Sickness{SyncTime: 25 * ms})},
	{"late link", cluster.SlowLink, sicken(Sickness{Delay: 40 * ms})},
	{"lossy link", cluster.SlowLink, sicken(Sickness{Loss: 0.05})},
	{"stutter", cluster.SlowProcess, func(n *Node) func() { return n.Stutter(50*ms, 500*ms) }},
}

func sicken(s Sickness) func(*Node) func() {
	return func(n *Node) func() {
		n.Sick = s
		return func() { n.Sick = Sickness{} }
	}
}

// trickle sends a node the first events of new keys, for good.
func (s *stage) trickle(n *Node, every time.Duration) {
	var next func()
	next = func() {
		s.Send(n, ev(fmt.Sprint("k", s.Now), "a", "s", 1), func(request.Result) {})
		s.After(s.Between(0, 2*every), next)
	}
	next()
}

func (s *stage) slowNodes() []cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.View().Nodes), func(n cluster.Node) bool { return n.Slow == cluster.NotSlow })
}

// heldBy counts the shards whose home a node is, and those that it keeps.
func (s *stage) heldBy(id cluster.NodeID) (homes, seats int) {
	for _, shard := range s.View().Shards {
		if shard.Home() == id {
			homes++
		}
		if m := shard.Member(id); m != nil && m.Wants != cluster.Nothing {
			seats++
		}
	}
	return homes, seats
}

func TestWorkLeavesASlowMachineAndComesBack(t *testing.T) {
	t.Parallel()
	for _, ailment := range ailments {
		t.Run(ailment.name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 7, 14)
			id := s.home.Core.Control().Leader()
			sick := s.Node(id)
			s.trickle(s.Nodes[slices.IndexFunc(s.Nodes, func(n *Node) bool { return n != sick })], 3*ms)
			_, seats := s.heldBy(id)
			cure, began := ailment.begin(sick), s.Now
			s.await(20*time.Second, "it is named", func() bool { return len(s.slowNodes()) > 0 })
			t.Log("named after", s.Now-began)
			s.Run(time.Second)
			if homes, kept := s.heldBy(id); s.View().Node(id).Slow != ailment.cause || homes > 0 || kept != seats || sick.Core.Control().Leader() == id {
				t.Fatalf("slow: %+v; node %d has %d homes and %d of %d seats, and node %d leads", s.slowNodes(), id, homes, kept, seats, sick.Core.Control().Leader())
			}
			s.await(45*time.Second, "its seats have moved", func() bool {
				_, kept := s.heldBy(id)
				return kept == 0
			})
			s.Run(5 * time.Second)
			index := s.View().Index
			if s.Run(35 * time.Second); s.View().Index != index {
				t.Fatalf("the placement does not rest: %+v", s.View().Nodes)
			}
			cure()
			s.await(45*time.Second, "its homes are back", func() bool {
				homes, _ := s.heldBy(id)
				return homes == 2 && len(s.slowNodes()) == 0 && s.Healthy()
			})
		})
	}
}

func TestAClusterThatIsSlowAllOverNamesNobody(t *testing.T) {
	t.Parallel()
	for _, ailment := range ailments {
		t.Run(ailment.name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 7, 14)
			s.trickle(s.home, 3*ms)
			for _, n := range s.Nodes {
				ailment.begin(n)
				s.Run(70 * ms)
			}
			if s.RunUntil(30*time.Second, func() bool { return len(s.slowNodes()) > 0 }) {
				t.Fatalf("%+v", s.slowNodes())
			}
		})
	}
}

func TestOnlyTheWorstFewAreSlowAtOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 12, 24)
	s.trickle(s.Nodes[0], 3*ms)
	s.Nodes[3].Sick.SyncTime, s.Nodes[7].Sick.SyncTime = 20*ms, 30*ms
	s.Run(20 * time.Second)
	if slow := s.slowNodes(); len(slow) != 1 || slow[0].Name != s.Nodes[3].Name && slow[0].Name != s.Nodes[7].Name {
		t.Fatalf("%+v", slow)
	}
}

// Each zone in turn, the leader's among them, is cut off for 50 s.
func TestALostZoneHoldsNothingUpAndCopiesNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, nodes := range []int{6, 12} {
		s := stageOn(t, New(Options{Seed: 1, Nodes: nodes, Zones: 3, Shards: 2 * nodes, Timeouts: Timeouts}))
		for i := range 3 {
			zone, sender := s.Nodes[i].Zone, s.Nodes[i+1]
			var longest time.Duration
			open := 0
			send := func(length time.Duration) {
				for range length / (10 * ms) {
					sent := s.Now
					open++
					s.Send(sender, ev(fmt.Sprint("k", s.Now), "a", "s", 1), func(request.Result) { open, longest = open-1, max(longest, s.Now-sent) })
					s.Run(10 * ms)
					for _, shard := range s.View().Shards {
						if slices.ContainsFunc(shard.Members, func(m cluster.Member) bool { return m.Has < m.Wants }) {
							t.Fatalf("without %s, at %v, a shard is copied: %+v", zone, s.Now, shard)
						}
					}
				}
			}
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return (from.Zone == zone) != (to.Zone == zone) }
			send(50 * time.Second)
			s.Net.Blocked = nil
			send(13 * time.Second)
			s.await(time.Second, "all is answered and whole", func() bool { return open == 0 && s.Healthy() })
			if t.Logf("%d nodes, without %s: the longest wait was %v", nodes, zone, longest); longest > 200*ms {
				t.Fail()
			}
		}
	}
}

// TestRivals prints the figures of journal/how-many-acceptors.md.
func TestRivals(t *testing.T) {
	t.Parallel()
	if *rivals == 0 {
		t.Skip("it only measures: give -rivals")
	}
	const nodes, idle = 20, 4 // the idle ones hold shards and get no events
	// passing slows some disks for 300 ms in every second, which is too brief for placement to help.
	passing := func(atOnce int) func(*World) {
		return func(w *World) {
			var next func()
			next = func() {
				for _, i := range w.Rand.Perm(len(w.Nodes))[:atOnce] {
					w.After(300*ms, ailments[0].begin(w.Nodes[i]))
				}
				w.After(time.Second, next)
			}
			next()
		}
	}
	cases := map[string]func(*World){"calm": func(*World) {}, "one passing": passing(1), "four passing": passing(4)}
	for _, ailment := range ailments {
		cases[ailment.name] = func(w *World) { ailment.begin(w.Nodes[nodes]) }
	}
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			for seed := range *rivals {
				var view *cluster.View
				f, err := Trial{Seed: seed, Nodes: nodes, Holders: nodes, Shards: 96, Rate: 2000, Life: 45 * time.Second, For: 10 * time.Second, Prepare: func(w *World) {
					for range idle {
						w.AddNode(true)
					}
					w.Run(5 * time.Second)
					view = w.View()
					prepare(w)
				}}.Run()
				if err != nil {
					t.Fatal(err)
				}
				events := f.Loaded.Sum(func(c Counts) uint64 { return c.Events })
				t.Logf("%s: p50 %v, p99 %v, %.2f frames and %.2f syncs an event, %d triples", name, f.Latency(0.5), f.Latency(0.99),
					f.Loaded.Sum(func(c Counts) uint64 { return c.Frames })/events, f.Loaded.Sum(func(c Counts) uint64 { return c.Syncs })/events, fatalTriples(view))
			}
		})
	}
}

// fatalTriples counts the sets of three machines whose loss leaves some shard waiting for an operator.
func fatalTriples(v *cluster.View) int {
	triples := map[[3]cluster.NodeID]bool{}
	for _, s := range v.Shards {
		ids := slices.Sorted(slices.Values(s.Acceptors()))
		for i, a := range ids {
			for j, b := range ids[:i] {
				for _, c := range ids[:j] {
					triples[[...]cluster.NodeID{a, b, c}] = true
				}
			}
		}
	}
	return len(triples)
}

func TestHomesComeBackThoughAHostKeepsFailing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 10)
	host, holder := s.AddNode(false), s.home
	s.await(time.Minute, "the host has joined", s.Healthy)
	stall := func(n *Node) {
		n.Pause(true)
		s.Run(1500 * ms)
		n.Pause(false)
		s.Run(3500 * ms)
	}
	id := holder.Core.Control().Self()
	stall(holder)
	if homes, _ := s.heldBy(id); homes > 0 {
		t.Fatalf("it has kept %d homes through its stall", homes)
	}
	for range 3 {
		stall(host)
	}
	if homes, _ := s.heldBy(id); homes != 2 {
		t.Errorf("it has %d homes", homes)
	}
}
