package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Promises wait behind other frames on full links, while the control group hears their senders.
func TestAShardWhoseAcceptorsAreOnlySlowIsNotLost(t *testing.T) {
	t.Parallel()
	for name, elect := range map[string]func(*stage){
		"a takeover": func(s *stage) { s.backup.Campaign(0) },
		"a crash":    func(s *stage) { destroy(s.home) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.Run(5 * time.Second)
			release := s.holdKind(kindPromise)
			elect(s)
			if s.RunUntil(20*time.Second, func() bool { return s.View().Shards[0].Lost }) {
				t.Fatalf("the shard counts as lost%s", s.describe())
			}
			release()
			s.ack(s.backup, ev("k", "a", "s", 2))
		})
	}
}

func TestAShardIsNoLongerLostOnceItsAcceptorsAreUpThoughSlow(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	for s.votes(s.witness) && s.votes(s.spares[0]) && s.votes(s.spares[1]) { // the control group must outlast the cut
		s.takeVote(s.witness)
	}
	s.ack(s.home, ev("k", "a", "s", 1))
	lost, three := func() bool { return s.View().Shards[0].Lost }, s.members()[2:]
	for _, n := range three {
		n.Cut(true, true)
	}
	s.home.Campaign(0)
	s.await(time.Minute, "the shard is lost", lost)
	s.Run(10 * time.Second)
	release := s.holdKind(kindPromise)
	for _, n := range three {
		n.Cut(false, false)
	}
	s.await(time.Minute, "all are up", func() bool {
		return !slices.ContainsFunc(s.View().Nodes, func(n cluster.Node) bool { return !n.Working() })
	})
	if s.RunUntil(10*time.Second, lost) {
		t.Fatalf("the shard counts as lost%s", s.describe())
	}
	release()
	s.ack(s.backup, ev("k", "a", "s", 2))
}
