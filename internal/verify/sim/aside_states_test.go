package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
)

// recoverFromTablesAside loses every disk but that of the backup, just as it has set its tables aside for a copy.
func (s *stage) recoverFromTablesAside() {
	s.t.Helper()
	s.hopAll(300, 1, 10_000, time.Minute)
	s.backup.Kill()
	s.Run(10 * time.Second)
	s.hopAll(300, 2, 10, time.Minute)
	s.Run(3 * time.Second)
	chunks := 0
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		if isCopy(message[0]) {
			chunks++
		}
		return isCopy(message[0]) && chunks > 1
	}
	s.backup.Start()
	s.Run(3 * time.Second)
	s.await(time.Minute, "the tables are set aside", func() bool { return s.backup.asides() > 0 })
	destroy(s.home, s.witness)
	s.Net.Dropped = nil
	s.startAllBut()
	s.Run(10 * time.Second)
	s.recoverAt(s.backup)
}

func TestARecoverUsesTheStatesThatAReturnedDiskHasSetAside(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.orderedPair()
	s.recoverFromTablesAside()
	s.ack(s.backup, ev("k", "c", "s", 3))
	s.Run(2 * s.Pending)
	if err := differs(s.outcomesOf("k", "in-order"), "[satisfied]"); err != nil {
		t.Error(err)
	}
	if err := differs(s.outcomesOf("k", "*"), "[inconclusive]"); err != nil {
		t.Errorf("its mark: %v", err)
	}
}

func TestARecoverUsesAStateAsideThatHasAnOpenInstance(t *testing.T) {
	t.Parallel()
	judgedAfter := func(kind string) error {
		s := newStage(t, 3, 1)
		s.putRules(Rules + "  - {name: open, when: ask, expect: answer, within: 1h}\n")
		s.orderedPair()
		s.ack(s.home, ev("k", kind, "s", 3))
		s.recoverFromTablesAside()
		s.ack(s.backup, ev("k", "c", "s", 4))
		s.Run(2 * s.Pending)
		return differs(s.outcomesOf("k", "in-order"), "[satisfied]")
	}
	for _, kind := range []string{"x", "ask"} {
		if err := judgedAfter(kind); err != nil {
			t.Errorf("after %s: %v", kind, err)
		}
	}
}

// handOverInTurn has a recover go on without the three keepers, and then has these hand over one after the other.
func (s *stage) handOverInTurn(returning ...*Node) {
	s.t.Helper()
	for _, n := range []*Node{s.home, s.backup, s.witness} {
		if n.Core != nil {
			n.Kill()
		}
	}
	s.Net.Dropped = nil
	s.Run(time.Minute)
	s.recoverAt(s.spares[0])
	turn := -1
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return kind == peerproto.KindStrays && slices.Index(returning, from) > turn
	})
	for _, n := range returning {
		n.joinLate(s.recovered)
	}
	s.Run(2 * time.Second)
	for turn = range returning {
		s.Run(2 * time.Second)
	}
	s.Run(markWithin)
}

// stageWithIdleSpares has spares that hear of no entry.
func stageWithIdleSpares(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.putRules(Rules + "  - {name: open, when: ask, expect: answer, within: 30s}\n")
	s.drop(func(_, to *Node, kind peerproto.Kind) bool {
		return kind == kindAppend && slices.Contains(s.spares, to)
	})
	return s
}

func TestARecoverUsesAStateWhoseKeyAWitnessHasNamedFirst(t *testing.T) {
	t.Parallel()
	s := stageWithIdleSpares(t)
	s.orderedPair()
	s.Run(time.Second)
	s.handOverInTurn(s.witness, s.backup)
	s.ack(s.spares[0], ev("k", "c", "s", 3))
	s.Run(2 * s.Pending)
	if err := errors.Join(differs(s.outcomesOf("k", "in-order"), "[satisfied]"), differs(s.outcomesOf("k", "*"), "[inconclusive]")); err != nil {
		t.Error(err)
	}
}

func TestAnInstanceThatIsOpenInAStateAsideKeepsItsPublishedVerdict(t *testing.T) {
	t.Parallel()
	s := stageWithIdleSpares(t)
	s.ack(s.home, ev("k", "ask", "s", 1), ev("unanswered", "ask", "s", 1))
	s.Run(time.Second)
	older := s.backup.Snapshot()
	s.ack(s.home, ev("k", "answer", "s", 2))
	s.wantVerdicts("k open satisfied")
	s.backup.Kill()
	s.backup.Disk = older
	s.handOverInTurn(s.backup, s.witness)
	if err := errors.Join(differs(s.outcomesOf("k", "open"), "[satisfied]"), differs(s.outcomesOf("unanswered", "open"), "[inconclusive]")); err != nil {
		t.Error(err)
	}
}

// judgedAfterMany gives a key so many events of a type, and reports whether a recover from tables that are aside keeps its past.
func judgedAfterMany(t *testing.T, kind string, count uint64) error {
	t.Helper()
	s := newStage(t, 3, 1)
	s.putRules(Rules + "  - {name: each, when: x, require: a}\n")
	s.orderedPair()
	var events []event.Event
	for seq := range count {
		events = append(events, ev("k", kind, "s", 3+seq))
	}
	for some := range slices.Chunk(events, int(count/300)) {
		s.ack(s.home, some...)
	}
	s.recoverFromTablesAside()
	s.ack(s.backup, events[0], ev("k", "c", "s", 3+count)) // only a row may know that repeat
	s.await(time.Minute, "the shard is whole", s.Healthy)
	s.CheckCopies()
	s.Run(2 * s.Pending)
	return differs(s.outcomesOf("k", "in-order"), "[satisfied]")
}

func TestARecoverUsesAStateAsideWhoseVerdictsTakeSeveralOffers(t *testing.T) {
	t.Parallel()
	if err := judgedAfterMany(t, "x", 300); err != nil {
		t.Error(err)
	}
}

func TestARecoverUsesAStateAsideThatHasRows(t *testing.T) {
	t.Parallel()
	if err := judgedAfterMany(t, "y", 30_000); err != nil {
		t.Error(err)
	}
}

func TestARecoverUsesAStateAsideHoweverLargeItsPiecesAre(t *testing.T) {
	t.Parallel()
	judgedAfter := func(count uint64) error {
		s := newStage(t, 3, 1)
		s.putRules(Rules + "  - {name: long, when: use as u, require: keep as k, where: k.text.startsWith(u.text)}\n")
		with := func(kind string, seq uint64, text string) event.Event {
			e := ev("k", kind, "s", seq)
			e.Attrs = fmt.Appendf(nil, `{"text":%q}`, text)
			return e
		}
		for i := range count {
			s.ack(s.home, with("keep", i+1, fmt.Sprint(i, strings.Repeat("x", 200<<10))))
		}
		s.recoverFromTablesAside()
		s.ack(s.backup, with("use", count+1, "1xx"))
		s.Run(2 * s.Pending)
		return differs(s.outcomesOf("k", "long"), "[satisfied]")
	}
	if err := judgedAfter(15); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judgedAfter(25), "got [inconclusive]")
}
