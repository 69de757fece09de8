package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// recoverFromWitness destroys both holders of a shard, and has an operator reset it.
func recoverFromWitness(t *testing.T) *stage {
	t.Helper()
	timeouts := Timeouts
	timeouts.Pending = 5 * time.Minute
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	s.ackAll("key", 20, "a", 1)
	s.Run(5 * time.Second)
	survivor := s.witness
	destroy(s.home, s.backup)
	s.startAllBut(survivor)
	s.Run(10 * time.Second)
	survivor.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.await(time.Minute, "the shard is lost", func() bool { return s.View().Shards[0].Lost })
	survivor.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.awaitReset()
	return s
}

func TestARecoveredWitnessDoesNotWaitForLostHolders(t *testing.T) {
	t.Parallel()
	s := recoverFromWitness(t)
	s.await(20*time.Second, "the shard is whole", s.Healthy)
	s.Run(markWithin)
	s.wantRead(s.NewReader(1<<verdict.Inconclusive, false), 0, map[string]int{"key": 20})
	if s.View().Shards[0].LossAccepted {
		t.Error("the operator's word would count for a later outage too")
	}
}
