package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
)

// The reader's lineage first goes on past the backup, and then back before it.
func TestACursorFromAfterARecoverSkipsNothingOfARestoredBackup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 16, Timeouts: Timeouts}))
		s.violate("early", 100)
		backup := s.snapshots()
		if seed%2 == 0 {
			s.restartAll(nil, false)
		}
		s.violate("middle", 1000) // so that the shards which lose nothing outweigh the backup
		destroy(s.Nodes[2:]...)
		for _, n := range s.Nodes[2:] {
			n.Start()
		}
		for range 2 { // the control group, and then the shards
			s.Run(20 * time.Second)
			s.Nodes[0].Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
		}
		s.Run(5 * time.Second)
		s.await(2*time.Minute, "the cluster is whole", s.Healthy)
		s.violate("late", 100)
		r, seen := s.NewReader(violations, false), map[string]bool{}
		read := func() {
			keys, _ := s.readOn(r)
			for _, key := range keys {
				seen[key] = true
			}
		}
		read()
		s.restartAll(backup, true)
		read()
		for i := range 100 {
			if key := fmt.Sprint("early", i); !seen[key] {
				t.Fatalf("seed %d: the reader never got the verdicts of %s", seed, key)
			}
		}
	}
}
