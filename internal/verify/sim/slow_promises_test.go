package sim

import (
	"testing"
	"time"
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
