package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
)

// amidStateRecovery has lost both holders of the key "k", and is half way through the wait for its state.
func amidStateRecovery(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 9, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(2 * time.Second)
	destroy(s.home, s.backup)
	s.Run(s.Pending / 2)
	return s
}

func TestAnAnnouncedRestartWaitsForAStateRecovery(t *testing.T) {
	t.Parallel()
	s := amidStateRecovery(t)
	spare := s.spares[0]
	spare.Do(func(c *core.Core) { c.Control().Restart() })
	s.await(s.Pending, "the spare may stop", spare.Core.Control().Left)
	spare.Kill()
	spare.Start()
	s.Run(s.Pending/2 + markWithin)
	s.wantVerdicts("k * inconclusive state_lost")
}
