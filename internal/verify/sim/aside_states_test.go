package sim

import (
	"testing"
	"time"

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
	if err := judgedAfter("x"); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judgedAfter("ask"), "got [inconclusive]")
}
