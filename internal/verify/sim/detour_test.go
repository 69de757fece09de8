package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// followers returns two nodes that the control group keeps hearing when the link between them is cut.
func (s *stage) followers() (a, b *Node) {
	for _, n := range s.Nodes {
		if c := n.Core.Control(); c.Self() != c.Leader() {
			a, b = n, a
		}
	}
	return a, b
}

func (s *stage) detours() (sum uint64) {
	for _, n := range s.Nodes {
		if n.Core != nil {
			sum += n.Core.Stats().Detours
		}
	}
	return sum
}

// decideEverywhere has new keys decided at each node, and returns how long that took.
func (s *stage) decideEverywhere(nodes ...*Node) time.Duration {
	s.t.Helper()
	began, open := s.Now, 0
	for _, n := range nodes {
		for i := range 40 {
			open++
			s.Send(n, ev(fmt.Sprint(n.Name, "-", began, "-", i), "c", "s", 1), func(request.Result) { open-- })
		}
	}
	s.await(time.Minute, "every event is acknowledged", func() bool { return open == 0 })
	return s.Now - began
}

func TestCutLinkTakesADetourUntilItHeals(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", oneWay), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 12)
			a, b := s.followers()
			view := s.View().Index
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from == a && to == b || !oneWay && from == b && to == a }
			if took := s.decideEverywhere(s.Nodes...); took > time.Second {
				t.Errorf("the first events took %v", took)
			}
			s.Run(5 * time.Second)
			if took := s.decideEverywhere(s.Nodes...); took > 30*ms || s.detours() != 2 || s.View().Index != view {
				t.Errorf("later ones took %v, with %d detours and %d new views", took, s.detours(), s.View().Index-view)
			}
			s.Net.Blocked = nil
			s.await(1200*ms, "the detours end", func() bool { return s.detours() == 0 })
			s.Run(time.Second)
			s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
				if frame[0] == peerproto.Routed {
					t.Error("a well cluster sends a probe or takes a detour")
				}
				return false
			}
			s.decideEverywhere(s.Nodes...)
			s.Run(time.Second)
		})
	}
}

// The one that only answers has no request of its own to miss.
func TestDetourIsTakenWhenOnlyAnswersAreLost(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 1)
	asker := s.others[len(s.others)-1]
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return from == s.home && to == asker && frame[0] != peerproto.Control
	}
	s.wantMonitor(asker, "k", request.Live, 1)
}

func TestDetourOutlastsItsThirdNode(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 32)
	a, b := s.followers()
	var third, cutToo *Node
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if from == a && to != b && frame[0] == peerproto.Routed {
			third = to
		}
		return frame[0] != peerproto.Control && (to == b && (from == a || from == cutToo) || from == b && (to == a || to == cutToo))
	}
	s.decideEverywhere(a, b)
	s.Run(2 * time.Second)
	if cutToo = third; s.detours() != 2 {
		t.Fatalf("there are %d detours", s.detours())
	}
	if took := s.decideEverywhere(a, b); took > 3*time.Second {
		t.Errorf("the events took %v", took)
	}
}

func TestSlownessCausesNoDetour(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(s *stage, n *Node){
		"overload":  func(s *stage, _ *Node) { s.ByteTime = 50 * time.Microsecond },
		"stutter":   func(_ *stage, n *Node) { n.Stutter(300*ms, 400*ms) },
		"late link": func(_ *stage, n *Node) { n.Sick.Delay = 150 * ms },
		"slow disk": func(_ *stage, n *Node) { n.Sick.SyncTime = 200 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 12)
			n, _ := s.followers()
			slow(s, n)
			probes := 0
			s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
				if frame[0] == peerproto.Routed {
					probes++
				}
				if s.detours() > 0 {
					s.Failf("there is a detour")
				}
				return false
			}
			for range 8 {
				s.decideEverywhere(s.Nodes...)
			}
			if probes == 0 {
				t.Error("nobody was slow enough to be probed")
			}
		})
	}
}

// cutChangesTheView cuts a follower's link to the leader, and the way back, as ways says.
func (s *stage) cutChangesTheView(ways [2]bool) bool {
	n, _ := s.followers()
	leader, view := s.Node(n.Core.Control().Leader()), s.View().Index
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return ways[0] && from == n && to == leader || ways[1] && from == leader && to == n
	}
	s.Run(5 * time.Second)
	return s.View().Index != view
}

// Were the node declared down, the other two would publish verdicts with two copies.
func TestNodeCutOffFromTheControlLeaderStaysUp(t *testing.T) {
	t.Parallel()
	for _, ways := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		s := newStage(t, 3, 12)
		if s.cutChangesTheView(ways) {
			t.Errorf("with the cut %v, the view has changed", ways)
		}
		if took := s.decideEverywhere(s.Nodes...); took > 30*ms {
			t.Errorf("with the cut %v, events took %v", ways, took)
		}
	}
}

func TestADetourStaysWhileTheDirectLinkIsMuchSlower(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	s.Run(15 * time.Second) // the shards spread
	leader := s.Node(s.Nodes[0].Core.Control().Leader())
	far := s.Nodes[slices.IndexFunc(s.Nodes, func(n *Node) bool { return n != leader })]
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		slow := from == leader && to == far || from == far && to == leader
		if slow {
			frame := slices.Clone(frame)
			s.After(time.Second, func() { to.input(func() { _ = to.Core.Receive(frame) }) })
		}
		return slow
	}
	s.Run(2 * time.Second)
	for i := range 200 {
		a := s.submit([]*Node{leader, far}[i%2], ev(fmt.Sprint("k", i), "a", "s", 1))
		s.Run(100 * ms)
		if !a.given || s.View().Node(far.Core.Control().Self()).State != cluster.Up {
			t.Fatalf("event %d waits, or its node is down", i)
		}
	}
	s.Net.Blocked = nil
	s.await(3*time.Second, "both go direct", func() bool { return leader.Core.Router().Detours()+far.Core.Router().Detours() == 0 })
}

// Word of a detour comes after its sender has gone direct again. If it were passed back, the two would take turns for ever.
func TestADetourToADistantNodeEndsWithItsCause(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{150 * ms, 200 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			leader := s.Node(s.Nodes[0].Core.Control().Leader())
			others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == leader })
			near, far := others[0], others[1]
			var late time.Duration
			var stuck []func()
			jammed := false
			s.Net.Blocked = func(from, to *Node, frame []byte) bool {
				if from != far && to != far {
					return false
				}
				frame = slices.Clone(frame)
				deliver := func() { to.input(func() { _ = to.Core.Receive(frame) }) }
				if jammed && from == far && to == near {
					stuck = append(stuck, deliver)
				} else {
					s.After(late, deliver)
				}
				return true
			}
			for ; late < delay; late += 10 * ms { // at once, it would be taken for dead
				s.Run(100 * ms)
			}
			s.Run(5 * time.Second)
			jammed = true
			s.await(20*time.Second, "a detour begins", func() bool {
				near.Core.Router().Missed(far.Core.Control().Self())
				return near.Core.Router().Detours() > 0
			})
			jammed = false
			for _, deliver := range stuck {
				s.After(40*ms, deliver)
			}
			s.Run(3 * time.Second)
			for range 50 {
				if s.Run(100 * ms); near.Core.Router().Detours()+far.Core.Router().Detours() > 0 {
					t.Fatal("a link that works takes a detour again")
				}
			}
		})
	}
}

// declaredDownBesideACut cuts one link of the leader among three nodes that are a delay apart.
func declaredDownBesideACut(t *testing.T, delay time.Duration) error {
	t.Helper()
	for _, ways := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		s := newStage(t, 3, 12)
		s.Net.Delay = delay
		s.Run(10 * time.Second)
		if s.cutChangesTheView(ways) {
			return fmt.Errorf("with the cut %v, the view has changed", ways)
		}
	}
	return nil
}

func TestADistantNodeCutOffFromTheControlLeaderStaysUp(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{25 * ms, 40 * ms, 60 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			if err := declaredDownBesideACut(t, delay); err != nil {
				t.Error(err)
			}
		})
	}
}

// The way through the third node takes most of the usual silence, or more.
func TestAVeryDistantNodeCutOffFromTheControlLeaderStaysUp(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{85 * ms, 120 * ms, 150 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			if err := declaredDownBesideACut(t, delay); err != nil {
				t.Error(err)
			}
		})
	}
}

// A node ignores word of a cut for a second after its own detour has ended.
func TestANodeStaysUpWhileItsLinkToTheLeaderFlaps(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 25 * ms, 50 * ms, 100 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 12)
			s.Net.Delay += delay
			s.Run(10 * time.Second)
			view := s.View().Index
			for i := range 20 {
				s.cutChangesTheView([2]bool{true, true})
				s.Run(time.Duration(i) * 37 * ms)
				s.Net.Blocked = nil
				if s.Run(200 * ms); s.View().Index != view {
					t.Fatalf("cut %d has changed the view", i+1)
				}
			}
		})
	}
}

// A firewall that rejects frames looks like a process that has died, which gets the shortest wait.
func TestANodeStaysUpWhileItsLinkToTheLeaderIsRefused(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 25 * ms, 50 * ms, 100 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 12)
			s.Net.Delay += delay
			s.Run(10 * time.Second)
			n, _ := s.followers()
			leader, view := s.Node(n.Core.Control().Leader()), s.View().Index
			refuse := func(from, to *Node, _ []byte) bool {
				cut := from == n && to == leader || from == leader && to == n
				if cut {
					s.After(delay, func() { from.input(func() { from.Core.Control().Unreachable(to.addr) }) })
				}
				return cut
			}
			for i := range 10 {
				s.Net.Blocked = refuse
				s.Run(5 * time.Second)
				s.Net.Blocked = nil
				if s.Run(time.Duration(i+1) * 170 * ms); s.View().Index != view {
					t.Fatalf("cut %d has changed the view", i+1)
				}
			}
		})
	}
}

// The two ends of the link are near each other, so only the third node's distance says how long the way round takes.
func TestANodeStaysUpWhileTheOnlyWayToItIsLong(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 12)
	_, third := s.followers()
	var late time.Duration
	cut := false
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if from != third && to != third {
			return cut
		}
		frame = slices.Clone(frame)
		s.After(late, func() { to.input(func() { _ = to.Core.Receive(frame) }) })
		return true
	}
	for ; late < 120*ms; late += 10 * ms {
		s.Run(100 * ms)
	}
	s.Run(2 * time.Second)
	cut = true
	for range 500 {
		if s.Run(10 * ms); slices.ContainsFunc(s.View().Nodes, func(n cluster.Node) bool { return !n.Working() }) {
			t.Fatal("a node is down")
		}
	}
}

// The leader is near both other nodes, and does not know how slow the link between them is.
func TestANodeStaysUpWhileTheWayRoundIsSlowerThanTheLeaderKnows(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 12)
	n, third := s.followers()
	s.Net.Distance = between(n, third, new(250*ms))
	s.Run(time.Second) // the change itself leaves a gap, like a pause
	s.cutFrom(n, []*Node{s.Node(n.Core.Control().Leader())}, 3, false)
	if s.RunUntil(5*time.Second, func() bool { return !s.View().Node(n.Core.Control().Self()).Working() }) {
		t.Error("a node that answers through a third is down")
	}
}

// The cut causes no failover, so the detour must stand well within the time that an event has.
func TestACutAmongDistantNodesGetsNoEventRefused(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	known.InFewDraws(t, 40, "events are refused", func(draw uint64) error {
		var refusals []error
		for _, delay := range []time.Duration{80 * ms, 100 * ms, 120 * ms} {
			for link := range 3 {
				if err := refusedBesideACut(t, draw, delay, link); err != nil {
					refusals = append(refusals, err)
				}
			}
		}
		if len(refusals) > 3 {
			t.Errorf("%d of nine cuts got events refused, which is more than the known bug does", len(refusals))
		}
		return errors.Join(refusals...)
	})
}

// refusedBesideACut cuts one of the links among three nodes that are a delay apart, and sends events to each for two seconds.
func refusedBesideACut(t *testing.T, draw uint64, delay time.Duration, link int) error {
	t.Helper()
	s := drawnStage(t, draw, 3, 12)
	s.Net.Delay = delay
	s.Run(10 * time.Second)
	s.decideEverywhere(s.Nodes...)
	a, b := s.Nodes[link], s.Nodes[(link+1)%3]
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from == a && to == b || from == b && to == a }
	var answers []*answer
	for i := range 120 {
		answers = append(answers, s.submit(s.Nodes[i%3], ev(fmt.Sprint("k", i), "c", "s", 1)))
		s.Run(time.Second / 60)
	}
	s.Run(5 * time.Second)
	if refused := slices.DeleteFunc(answers, func(a *answer) bool { return a.given && a.result == request.Acked }); len(refused) > 0 {
		return fmt.Errorf("%d of 120 events are refused", len(refused))
	}
	return nil
}
