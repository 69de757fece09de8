package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

const heldRules = "entity: " + Entity + `
settle: never
rules:
  - {name: answered, when: ask, expect: answer, within: 3s}
  - {name: caused, when: effect, require: cause}
  - {name: filed, when: checked as t, require: filed as f, where: f.n.startsWith(t.n)}
  - {name: dear, when: search as t, require: x as x -> x as y, where: string(t.n + x.n + y.n) == "0"}
`

// slowBackground takes a fixed time for each fold that is long enough to ask for more.
type slowBackground struct {
	node  *Node
	takes time.Duration
}

func (slowBackground) Late() bool { return true }

func (b slowBackground) Run(work func(func() bool), done func()) {
	b.node.world.After(b.takes, func() {
		if b.node.Core != nil {
			work(func() bool { return true })
			b.node.input(done)
		}
	})
}

// heldStage has a key "k", on which a search takes the given time at any node.
func heldStage(t *testing.T, search time.Duration) *stage {
	t.Helper()
	t.Parallel()
	return drawnHeldStage(t, 0, search)
}

func drawnHeldStage(t *testing.T, draw uint64, search time.Duration) *stage {
	t.Helper()
	timeouts := Timeouts
	timeouts.Pending = 3 * time.Second
	s := stageOn(t, New(Options{Seed: 1 + draw, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	s.putRules(heldRules)
	for i := range uint64(100) {
		e := ev("k", "x", "s", i+1)
		e.Attrs = fmt.Appendf(nil, `{"n":%d}`, i)
		s.ack(s.others[0], e)
	}
	for _, n := range s.Nodes {
		n.Do(func(c *core.Core) { c.UseBackground(slowBackground{n, search}) })
	}
	s.Run(5 * time.Second)
	return s
}

var (
	searchEvent = ev("k", "search", "s", 101)
	askEvent    = ev("k", "ask", "asker", 1)
	answerEvent = ev("k", "answer", "asker", 2)
	effectEvent = ev("k", "effect", "effect", 1, event.ID{Source: "cause", Seq: 1})
	causeEvent  = ev("k", "cause", "cause", 1)
)

// insist sends events as a client does: again a second after each refusal, to the next of some nodes.
func (s *stage) insist(nodes []*Node, events ...event.Event) (acked func() bool) {
	open := len(events)
	for _, e := range events {
		var try func(int)
		try = func(i int) {
			nodes[i%len(nodes)].Submit(e, func(r request.Result) {
				if r == request.Acked {
					open--
				} else {
					s.After(time.Second, func() { try(i + 1) })
				}
			})
		}
		try(0)
	}
	return func() bool { return open == 0 }
}

func (s *stage) wantAllInTime(acked func() bool, more ...string) {
	s.t.Helper()
	s.await(2*time.Minute, "all is acknowledged", acked)
	s.Run(15 * time.Second)
	s.wantVerdicts(append(more, "k answered satisfied", "k caused satisfied")...)
}

func TestNoDeadlineFiresWhileANodeHoldsItsEvent(t *testing.T) {
	t.Parallel()
	const searched = "k dear violated"
	t.Run("behind a search", func(t *testing.T) {
		s := heldStage(t, 20*time.Second)
		s.ack(s.others[0], askEvent, effectEvent)
		s.wantAllInTime(s.insist(s.others[:1], searchEvent, answerEvent, causeEvent), searched)
	})
	t.Run("behind a fetch", func(t *testing.T) {
		s := heldStage(t, 0)
		s.Net.Delay = 75 * ms
		const values = 400
		for i := range uint64(values) {
			e := ev("k", "filed", "files", i+1)
			e.Attrs = fmt.Appendf(nil, `{"n":"%s"}`, strings.Repeat(fmt.Sprintf("%04d", i), 15_000))
			s.ack(s.home, e)
		}
		s.ack(s.home, askEvent, effectEvent)
		checked := ev("k", "checked", "files", values+1)
		checked.Attrs = []byte(`{"n":"x"}`)
		s.wantAllInTime(s.insist(s.others[1:], checked, answerEvent, causeEvent), "k filed violated")
	})
	t.Run("from just before the deadline", func(t *testing.T) {
		s := heldStage(t, 2*time.Second)
		s.ack(s.others[0], askEvent, effectEvent)
		s.Run(2950 * ms)
		s.wantAllInTime(s.insist(s.others[:1], searchEvent, answerEvent, causeEvent), searched)
	})
	t.Run("across a change of leader", func(t *testing.T) {
		s := heldStage(t, 20*time.Second)
		s.ack(s.others[0], askEvent, effectEvent)
		acked := s.insist(s.others[:1], searchEvent, answerEvent, causeEvent)
		s.Run(8 * time.Second)
		s.home.PowerOff()
		s.wantAllInTime(acked, searched)
	})
	t.Run("in the queue of another host's lease", func(t *testing.T) {
		s := heldStage(t, 20*time.Second)
		s.ack(s.others[0], askEvent, effectEvent)
		s.insist(s.others[:1], searchEvent)
		s.Run(2 * time.Second)
		s.wantAllInTime(s.insist([]*Node{s.others[1], s.witness, s.backup}, answerEvent, causeEvent), searched)
	})
	t.Run("refused at one node after another", func(t *testing.T) {
		s := heldStage(t, 0)
		s.ack(s.others[0], askEvent, effectEvent)
		lossEnds := s.Now + 20*time.Second
		s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindGrant && s.Now < lossEnds })
		s.wantAllInTime(s.insist([]*Node{s.others[1], s.witness}, answerEvent, causeEvent))
	})
	t.Run("while the shard commits nothing", func(t *testing.T) {
		s := heldStage(t, 0)
		s.ack(s.others[0], askEvent, effectEvent)
		lossEnds := s.Now + 8*time.Second
		s.drop(func(_, _ *Node, kind peerproto.Kind) bool {
			return (kind == kindAppend || kind == peerproto.KindCommit) && s.Now < lossEnds
		})
		s.wantAllInTime(s.insist(s.others, answerEvent, causeEvent))
	})
}

// The answer is emitted in time, and its sender has it until the search has ended.
func TestADeadlineCountsFromTheEndOfALongSearch(t *testing.T) {
	s := heldStage(t, 20*time.Second)
	first := ev("k", "idle", "first", 1) // the others gather behind its commit, and so share a fold
	s.emit(answerEvent, 0)
	s.await(time.Minute, "the search ends", s.insist(s.others[:1], first, askEvent, effectEvent, searchEvent))
	s.Run(ms)
	s.wantMonitor(s.home, "k", request.Pending, 104)
	s.Run(1500 * ms)
	s.wantAllInTime(s.insist(s.others[:1], answerEvent, causeEvent), "k dear violated")
}

func (s *stage) wantTimedOutBy(limit time.Duration) {
	s.t.Helper()
	s.Run(limit)
	m, err := s.lookup(s.home, "k")
	if got := fmt.Sprint(m.Verdicts); err != nil || !strings.Contains(got, "overdue") || !strings.Contains(got, "missing_event") {
		s.t.Fatalf("at %v: the verdicts are %s (%v)", s.Now, got, err)
	}
}

func TestARealGapStillTimesOut(t *testing.T) {
	t.Parallel()
	t.Run("on a key that is always in a search", func(t *testing.T) {
		s := heldStage(t, 300*ms)
		s.ack(s.others[0], askEvent, effectEvent)
		for i := range 40 {
			s.After(time.Duration(i)*250*ms, func() { s.insist(s.others[:1], ev("k", "search", "s", uint64(101+i))) })
		}
		s.wantTimedOutBy(8 * time.Second)
	})
	t.Run("after its holder has died", func(t *testing.T) {
		s := heldStage(t, time.Hour)
		s.ack(s.others[0], askEvent, effectEvent)
		s.submit(s.others[0], searchEvent)
		s.Run(5 * time.Second)
		s.others[0].PowerOff()
		s.wantTimedOutBy(8 * time.Second)
	})
	t.Run("beside another key's search", func(t *testing.T) {
		s := heldStage(t, time.Hour)
		s.ack(s.others[0], askEvent, effectEvent)
		for i := range uint64(100) {
			s.submit(s.others[0], ev("other", "x", "s", i+1))
		}
		s.submit(s.others[0], ev("other", "search", "s", 101))
		s.wantTimedOutBy(3500 * ms)
	})
	t.Run("if a search set it", func(t *testing.T) {
		s := heldStage(t, 2*time.Second)
		s.await(time.Minute, "the search ends", s.insist(s.others[:1], askEvent, effectEvent, searchEvent))
		s.wantTimedOutBy(3500 * ms)
	})
}
