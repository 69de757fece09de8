package sim

import (
	"slices"
	"testing"
	"time"
)

// The cluster has grown since its backup, and the votes have gone to the new nodes.
// With their disks, those are a living cluster in which only some disks were put back.
func TestARestoreWhoseBackupLacksMostVoters(t *testing.T) {
	for name, emptied := range map[string]bool{"the others are emptied": true, "the others keep their disks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			old, versions, backup := slices.Clone(s.Nodes), len(s.View().Rules), s.backUpStopped()
			for range 5 {
				s.AddNode(true)
			}
			s.Run(10 * time.Second)
			for _, n := range old {
				n.Leave()
				s.await(time.Minute, "the node has left", func() bool { return n.Core == nil })
			}
			s.startAllBut()
			s.Run(10 * time.Second)
			s.putRules(Rules + "# later\n")
			s.ack(s.home, ev("k", "b", "s", 2))

			s.cutPower()
			putBack(backup, old...)
			for _, n := range s.Nodes {
				if slices.Contains(old, n) {
					n.MarkRestored()
				} else if emptied {
					n.Disk = Image{}
				}
			}
			s.startAllBut(old...)
			s.Run(3 * time.Second)
			s.startAllBut()
			s.Run(20 * time.Second)

			s.wantVerdicts("k * inconclusive state_lost")
			if !emptied {
				versions++
			}
			for _, n := range s.Nodes {
				if got := len(n.Core.View().Rules); got != versions {
					t.Errorf("%s has %d versions of the rules, not %d", n.Name, got, versions)
				}
			}
		})
	}
}
