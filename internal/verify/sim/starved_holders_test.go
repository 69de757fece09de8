package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// starve stops a node for half of its time.
func starve(n *Node) (stop func()) { return n.Stutter(starvedEvery/2, starvedEvery) }

// stream sends a node the first events of new keys for a while, and returns the longest wait of those.
func (s *stage) stream(n *Node, every, length time.Duration) (longest time.Duration) {
	open := 0
	for at := time.Duration(0); at < length; at += every {
		open++
		s.After(at, func() {
			sentAt := s.Now
			s.Send(n, ev(fmt.Sprintf("%0500d", s.Now), "a", "s", 1), func(request.Result) { open, longest = open-1, max(longest, s.Now-sentAt) })
		})
	}
	s.await(length+time.Minute, "all are acknowledged", func() bool { return open == 0 })
	return longest
}

// While a keeper lags, the log is kept, and a spare that is needed later must first be sent all of it.
func TestALateKeeperKeepsUpSoThatTheNextFailureStallsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 1)
	s.Net.Delay, s.witness.Sick.Delay = 5*ms, 40*ms
	s.After(3*time.Second, func() {
		s.spares[0].Pause(true)
		s.backup.Pause(true)
	})
	if longest := s.stream(s.outsider(), 200*time.Microsecond, 4*time.Second); longest > 250*ms {
		t.Fatalf("an event waited %v", longest)
	}
}

// All machines have long waits now and then, as at a peak, so the starved ones' longest do not stand out.
func TestStarvedHoldersAreCalledSlowWithinSecondsAndByTurns(t *testing.T) {
	t.Parallel()
	s := newStage(t, 12, 24)
	s.trickle(s.Nodes[0], 10*ms)
	for _, n := range s.Nodes[:5] {
		n.Stutter(50*ms, 900*ms)
		s.Run(70 * ms)
	}
	for _, turn := range [][]*Node{s.Nodes[5:7], s.Nodes[7:9], s.Nodes[9:11]} {
		var cures []func()
		for _, n := range turn {
			cures = append(cures, starve(n))
			s.Run(30 * ms)
		}
		s.await(5*time.Second, "the starved are slow", func() bool {
			return !slices.ContainsFunc(turn, func(n *Node) bool {
				return s.View().Node(n.Core.Control().Self()).Slow != cluster.SlowProcess
			})
		})
		if slow := s.slowNodes(); len(slow) > len(s.Nodes)/4 {
			t.Fatalf("too many are slow: %+v", slow)
		}
		for _, cure := range cures {
			cure()
		}
		s.Run(12 * time.Second)
	}
}

func TestOnePauseInARoundIsNoStarvation(t *testing.T) {
	t.Parallel()
	s := newStage(t, 12, 24)
	s.trickle(s.Nodes[0], 10*ms)
	s.Nodes[5].Stutter(300*ms, time.Second)
	if s.RunUntil(3500*ms, func() bool { return len(s.slowNodes()) > 0 }) {
		t.Fatalf("%+v", s.slowNodes())
	}
}

// behind is the sink of a sender that has a backlog.
type behind struct{ eventSink }

func (behind) Sender() (request.Sender, bool) { return 1, true }

func TestABacklogInALargeClusterHurriesNoOtherNode(t *testing.T) {
	t.Parallel()
	s := newStage(t, 36, 36)
	host, hurries := s.outsider(), 0
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		if len(message) > 1 && message[0] == peerproto.KindHurry {
			hurries++
		}
		return false
	}
	for _, waits := range []bool{false, true} {
		e, done := ev(fmt.Sprint(waits), "a", "s", 1), false
		if err := e.Seal(); err != nil {
			t.Fatal(err)
		}
		sink := behind{eventSink{answer: func(r request.Result) { done = r == request.Acked }}}
		if !waits {
			sink.node, sink.hurries = host, host.hurries
		}
		host.Do(func(c *core.Core) { c.Submit(request.Batch{Events: []event.Event{e}, Sink: sink}) })
		if s.await(time.Second, "it is acknowledged", func() bool { return done }); hurries > 0 != waits {
			t.Fatalf("%d frames hurried other nodes, where waits is %v", hurries, waits)
		}
	}
}
