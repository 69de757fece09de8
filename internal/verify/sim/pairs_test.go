package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
)

// keepViolating gives a node a new violation ten times a second, for so long.
func (s *stage) keepViolating(n *Node, during time.Duration) {
	for end := s.Now + during; s.Now < end && s.Err() == nil; s.Run(100 * ms) {
		s.submit(n, ev(fmt.Sprint("at", s.Now), "c", "s", 1))
	}
}

// cutFrom separates one machine from some others, in one direction or both. With refuses, senders get a reset.
func (s *stage) cutFrom(n *Node, others []*Node, ways int, refuses bool) {
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		cut := ways&1 != 0 && from == n && slices.Contains(others, to) || ways&2 != 0 && to == n && slices.Contains(others, from)
		if cut && refuses {
			s.After(0, func() { from.input(func() { from.Core.Control().Unreachable(to.addr) }) })
		}
		return cut
	}
}

// between makes one link slow.
func between(a, b *Node, far *time.Duration) func(from, to *Node) time.Duration {
	return func(from, to *Node) time.Duration {
		if from == a && to == b || from == b && to == a {
			return *far
		}
		return 0
	}
}

// A holder loses every link but one, to another holder, however slow that one is.
func TestAHolderThatOneOtherHearsStaysUp(t *testing.T) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := New(Options{Seed: seed, Nodes: 3 + int(seed%4/3), Shards: 4, Timeouts: Timeouts})
			for range seed % 3 {
				w.addNode(false, seed%2 == 0)
			}
			s := stageOn(t, w)
			s.WatchDisks()
			leader := s.Node(s.Nodes[0].Core.Control().Leader())
			holders := shuffled(s.Rand, slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return !n.holds || n == leader }))
			n, friend, far := holders[0], holders[1], time.Duration(0)
			s.Net.Distance = between(n, friend, &far)
			for goal := pick(s.Rand, 0, 80*ms, 200*ms, 600*ms); far < goal; far += 40 * ms {
				s.Run(200 * ms)
			}
			s.NewReader(verdict.AllOutcomes, true).Connect(leader)
			s.Run(3*time.Second + s.Between(0, time.Second))
			s.cutFrom(n, slices.DeleteFunc(slices.Clone(s.Nodes), func(other *Node) bool { return other == friend }), 1+s.Rand.IntN(3), s.chance(0.5))
			for range 50 {
				if s.keepViolating(leader, 100*ms); !s.View().Node(n.Core.Control().Self()).Working() {
					t.Fatalf("%s is down, though %s hears it from %v away: %v", n.Name, friend.Name, far, s.Err())
				}
			}
		})
	}
}

// A holder that was cut off from both others regains only its slow link to the one that does not lead.
func TestTwoStopPublishingAloneOnceEitherHearsTheThird(t *testing.T) {
	for _, far := range []time.Duration{0, 100 * ms, 200 * ms, 400 * ms} {
		t.Run(far.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 4)
			s.WatchDisks()
			n, friend := s.followers()
			leader, follower := s.Node(n.Core.Control().Leader()), s.NewReader(verdict.AllOutcomes, true)
			follower.Connect(leader)
			s.cutFrom(n, s.Nodes, 3, false)
			s.Net.Distance = between(n, friend, &far)
			if s.keepViolating(friend, 5*time.Second); len(follower.Verdicts) < 40 || s.View().UnderReplicated() == 0 {
				t.Fatalf("two machines have published %d verdicts, with %d under-replicated", len(follower.Verdicts), s.View().UnderReplicated())
			}
			s.cutFrom(n, []*Node{leader}, 3, false)
			s.keepViolating(friend, 10*time.Second)
		})
	}
}
