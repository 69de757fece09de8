package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/short"
)

func TestARefusedEventGivesNoEdgesToTheOneThatStands(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	b := s.orderedPair()
	p := s.NewWriter("p", nil)
	_, ref := lateNews(p, b)
	p.Kill()
	s.ack(s.backup, ev("k", "c", "t", 1, reference("q", 0)))
	s.expect(s.submit(s.backup, ev("k", "c", "t", 1, ref)), request.Conflict)
	lateNews(s.NewWriter("p", s.witness), b)
	s.Run(3 * time.Second)
	s.storeEmptyNote("q", 0)
	s.Run(3 * time.Second)
	s.wantVerdicts("k * inconclusive conflict", "k in-order violated", "k enough violated")
}

func TestANodeThatIsCutOffGivesUpNoQuestion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := stageOn(t, New(Options{Seed: seed + 1, Nodes: 5, Shards: 1, Timeouts: Timeouts}))
			host, trigger := s.followingSpare(), ev("k", "c", "t", 1, reference("p", 0))
			s.storeEmptyNote("p", 0)
			s.cutOff(host)
			acked := s.insist([]*Node{host}, trigger)
			s.Run(s.Pending/2 + time.Duration(seed+1)*700*ms)
			s.Net.Blocked = nil
			s.await(time.Minute, "the trigger is acknowledged", acked)
			s.Run(10 * time.Second)
			s.wantVerdicts("k in-order violated", "k enough violated")
		})
	}
}

func TestAHomeThatReachesNobodyGivesUpNoQuestion(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	b := s.orderedPair()
	p := s.NewWriter("p", nil)
	_, ref := lateNews(p, b)
	p.Kill()
	s.ack(s.home, ev("k", "c", "t", 1, ref))
	s.Run(3 * time.Second)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from != to }
	lateNews(s.NewWriter("p", s.witness), b)
	s.Run(s.Pending / 2)
	s.Net.Blocked = nil
	s.Run(s.Pending)
	s.wantJudged()
}

func TestANodeInACrashLoopProlongsNoQuestion(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]func(*stage) *Node{
		"a guest":     func(s *stage) *Node { return s.AddNode(false) },
		"the witness": func(s *stage) *Node { return s.witness },
		"a spare":     func(s *stage) *Node { return s.spares[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			s.keepDoubt()
			looping := victim(s)
			s.Run(5 * time.Second)
			reader, over := s.follow(s.home), false
			s.ack(s.home, ev("k", "c", "t", 1, reference("dead", 0)))
			s.After(s.Pending/2+promisedLateness, func() {
				if over = true; len(reader.Verdicts) == 0 {
					t.Error("the trigger still waits for a dead writer's note")
				}
			})
			for !over {
				looping.Kill()
				s.Run(5 * time.Second)
				looping.Start()
				s.Run(3 * time.Second)
			}
		})
	}
}

func TestABacklogProlongsAQuestion(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 5, 1)
	flood := s.flooder(s.spares[0])
	s.ack(s.backup, ev("k", "c", "t", 1, reference("p", 0)))
	s.ByteTime = 20 * time.Microsecond
	flood("during", s.Pending*3/4)
	s.ByteTime = 0
	s.storeEmptyNote("p", 0)
	s.Run(10 * time.Second)
	s.wantVerdicts("k in-order violated", "k enough violated")
}

func TestANotesAnswerMovesNoMonitor(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.backup, ev("k", "c", "t", 1, reference("p", 0)))
	s.ack(s.witness, ev("k", "x", "u", 1))
	s.Run(3 * time.Second)
	s.storeEmptyNote("p", 0)
	s.Run(3 * time.Second)
	s.wantVerdicts("k in-order violated", "k enough violated")
	if m, err := s.lookup(s.home, "k"); err != nil || s.Node(m.Host) != s.witness || m.Hops != 1 {
		t.Errorf("the monitor is at node %d after %d hops: %v", m.Host, m.Hops, err)
	}
}

// flooder returns a function that keeps a backlog at a node, which it makes slow.
func (s *stage) flooder(n *Node) func(name string, length time.Duration) {
	box, acked := &outbox{node: n, sender: 1}, 0
	n.Sick.Delay = 200 * ms
	return func(name string, length time.Duration) {
		for sent, end := acked, s.Now+length; s.Now < end; s.Run(100 * ms) {
			for ; sent < acked+8000; sent++ {
				box.add(parcel{ev(fmt.Sprint(name, sent), "scanned", "s", 1), func() { acked++ }})
			}
		}
	}
}
