package sim

import (
	"testing"
	"time"
)

func TestARecoverUsesTheStatesThatAReturnedDiskHasSetAside(t *testing.T) {
	s := newStage(t, 3, 1)
	s.orderedPair()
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
	s.ack(s.backup, ev("k", "c", "s", 3))
	s.Run(2 * s.Pending)
	if err := differs(s.outcomesOf("k", "in-order"), "[satisfied]"); err != nil {
		t.Error(err)
	}
	if err := differs(s.outcomesOf("k", "*"), "[inconclusive]"); err != nil {
		t.Errorf("its mark: %v", err)
	}
}
