package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// The disks of a restore are, byte for byte, those of a power cut at the time of the backup, after which no key may be marked.
func TestARestoreIsAPowerCutUntilItIsDeclared(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		s := newStage(t, 5, 1)
		s.ack(s.home, ev("k", "a", "s", 1))
		backup := s.snapshots()
		if restored {
			s.ack(s.home, ev("k", "b", "s", 2))
		}
		s.restartAll(backup, false)
		s.wantMonitor(s.home, "k", request.Live, 1)
		if restored {
			s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
			s.Run(markWithin)
			s.wantVerdicts("k * inconclusive state_lost")
		}
	}
}

// Empty seeds that hear nobody see what they saw at the first start. Once both clusters have events, neither can give way.
func TestTwoClustersOfTheSameSeedsMarkTheirKeys(t *testing.T) {
	t.Parallel()
	s, seeds, rest := stageWithoutSeeds(t)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(rest, from) != slices.Contains(rest, to) }
	s.startAllBut()
	s.await(time.Minute, "the seeds have founded a cluster", seeds[0].Ready)
	seeds[0].Do(func(c *core.Core) { c.PutRules(Rules, func(uint64, error) {}) })
	s.Run(3 * time.Second)
	s.ack(seeds[0], ev("theirs", "a", "s", 1))
	s.Net.Blocked = nil
	s.Run(time.Minute)
	for n, keys := range map[*Node][2]string{rest[0]: {"k", "theirs"}, seeds[0]: {"theirs", "k"}} {
		s.wantMonitor(n, keys[0], request.Inconclusive, 1)
		s.ack(n, ev(keys[1], "b", "t", 1))
		s.wantMonitor(n, keys[1], request.Inconclusive, 1)
		if c := n.Core; !strings.Contains(c.Control().Why(), "second cluster") || c.View().Shards[0].Resets != 1 {
			t.Errorf("%s says %q, after %d resets", n.Name, c.Control().Why(), c.View().Shards[0].Resets)
		}
	}
}
