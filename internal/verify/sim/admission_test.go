package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// holdUpHost loses a node's requests to homes for some time.
func (w *World) holdUpHost(n *Node, during time.Duration) {
	end := w.Now + during
	w.Net.Dropped = func(from, _ *Node, message []byte) bool {
		return from == n && w.Now < end && (message[0] == peerproto.KindAcquire || message[0] == peerproto.KindCommit)
	}
}

// sendOnlyOnce sends events through a storm, and none again. Each must be committed, unless the process that had it has ended.
func sendOnlyOnce(seed uint64) error {
	const keys, each = 60, 4
	random := rand.New(rand.NewPCG(seed, 3))
	w := New(Options{Seed: seed, Nodes: pick(random, 3, 4, 5, 8), Shards: pick(random, 1, 4, 12), Timeouts: Timeouts, Log: seedLog()})
	if err := w.Found(Rules); err != nil {
		return err
	}
	takers := make([][]*core.Core, keys)
	for i := range keys * each {
		w.After(w.Between(0, faultSpan), func() {
			if n := w.AnyReady(); n != nil {
				takers[i%keys] = append(takers[i%keys], n.Core)
				n.Submit(ev(fmt.Sprint(i%keys), "x", fmt.Sprint("s", i), 1), func(request.Result) {})
			}
		})
	}
	w.holdUpHost(w.AnyReady(), w.Between(0, faultSpan))
	(&storm{world: w}).blow()
	if !w.RunUntil(2*time.Minute, func() bool { return w.Healthy() && w.drained() }) {
		w.Failf("some events stay at their nodes: %s", w.describe())
	}
	for key, processes := range takers {
		owed := len(slices.DeleteFunc(processes, func(c *core.Core) bool {
			return !slices.ContainsFunc(w.Nodes, func(n *Node) bool { return n.Core == c })
		}))
		w.AnyReady().Lookup(Entity, fmt.Sprint(key), func(m request.Monitor, err error) {
			if m.Events < uint64(owed) {
				w.Failf("key %d has %d events, and living processes have admitted %d (%v)", key, m.Events, owed, err)
			}
		})
	}
	w.Run(clientTimeout)
	return w.Err()
}

func TestRandomFaultsLoseNoAdmittedEvent(t *testing.T) {
	eachSeed(t, max(1, *seeds/6), sendOnlyOnce)
}

// The retries are folded first, at a node that has not had the first tries.
func TestThousandsOfTimelyAnswersCountAfterTheirLateRetries(t *testing.T) {
	t.Parallel()
	const keys = 3000
	for _, unready := range []bool{false, true} {
		t.Run(fmt.Sprint("unready=", unready), func(t *testing.T) {
			s := heldStage(t, 0)
			first, second := s.spares[0], s.spares[1]
			s.askAndAnswer(keys, first, 0)
			var answers, pasts []event.Event
			for i := range keys {
				answers, pasts = append(answers, ev(fmt.Sprint("k", i), "answer", "asker", 2)), append(pasts, ev(fmt.Sprint("k", i), "x", "past", 1))
				if unready {
					answers[i].After = []event.ID{pasts[i].ID}
				}
			}
			s.holdUpHost(first, 20*time.Second)
			if s.post(first, 1, answers).acked() > 0 {
				t.Fatal("an answer was not held up")
			}
			s.Run(2 * time.Second)
			if acked := s.post(second, 1, answers).acked() + s.post(second, 1, pasts).acked(); acked != 2*keys {
				t.Fatalf("%d events were acknowledged", acked)
			}
			s.Run(20 * time.Second)
			if err := s.noneOverdue(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRetriesJoinTheKeptEventsWhichStayWithinTheirRoom(t *testing.T) {
	t.Parallel()
	const room, leastCost = 200 << 10, 512
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 5, Timeouts: Timeouts, Sizes: env.Sizes{KeptBytes: room}}))
	n := s.Nodes[0]
	s.stallFifth()
	few := s.firstEvents("a", 50, true)
	for range 20 {
		s.post(n, 0, few)
	}
	if kept := int(n.Core.Stats().EventsKept); kept < len(few) || kept > 2*len(few) { // a probe has taken two tries along
		t.Errorf("%d events are kept for %d", kept, len(few))
	}
	s.post(n, 0, s.firstEvents("b", 3000, true))
	if kept := n.Core.Stats().EventsKept; kept*leastCost > room {
		t.Errorf("%d events are kept", kept)
	}
	if p := s.post(n, 0, s.firstEvents("c", 100, false)); p.acked() != 100 || slices.Max(p.took) > 100*ms {
		t.Errorf("%d healthy keys were acknowledged, within %v", p.acked(), slices.Max(p.took))
	}
	s.Net.Dropped, s.Net.Blocked = nil, nil
	s.await(limits.HostGiveUp, "the kept events are committed", s.drained)
}

// The cause is at the end of a sender's backlog, which takes several pending timeouts. The effect comes from a sender with none.
func TestAnEventInASendersBacklogIsNotMissing(t *testing.T) {
	t.Parallel()
	t.Run("slow link", func(t *testing.T) {
		causeBehindABacklog(t, 25_000, func(s *stage) { s.ByteTime = 5 * time.Microsecond })
	})
	t.Run("slow commits", func(t *testing.T) {
		causeBehindABacklog(t, 40_000, func(s *stage) { s.spares[0].Sick.Delay = 200 * ms })
	})
}

func causeBehindABacklog(t *testing.T, backlog int, slowDown func(*stage)) {
	s := heldStage(t, 0)
	reader, box := s.follow(s.home), &outbox{node: s.spares[0], sender: 1}
	gap := func(key string) event.Event { return ev(key, "x", "s", 2) }
	marked := func(key string) func() bool {
		return func() bool {
			return slices.ContainsFunc(reader.Verdicts, func(v verdict.Verdict) bool { return v.Key == key && v.Outcome == verdict.Inconclusive })
		}
	}
	s.ack(s.home, gap("before"))
	s.Run(1500 * ms)
	slowDown(s)
	acked, began := false, s.Now
	for i := range backlog {
		box.add(parcel{ev(fmt.Sprint(i), "scanned", "s", 1), func() {}})
	}
	box.add(parcel{causeEvent, func() { acked = true }})
	s.ack(s.spares[1], effectEvent, gap("during"), ev("unanswered", "ask", "s", 1))
	s.await(3*time.Second, "a gap from before the overload times out", marked("before"))
	s.await(3*time.Second, "a trigger is overdue", marked("unanswered"))
	if s.Run(s.Pending); acked {
		t.Fatal("those have waited for the backlog, or it has not lasted")
	}
	s.await(time.Minute, "the backlog is through", func() bool { return acked })
	if s.Now-began < 2*s.Pending {
		t.Fatalf("the backlog took only %v", s.Now-began)
	}
	s.await(5*time.Second, "a real gap times out after it", marked("during"))
	if marked("k")() {
		t.Error("the effect has not waited for its cause")
	}
}
