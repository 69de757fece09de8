package sim

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
)

// A node that joins after many deploys runs a monitor under the packed version that it was born with.
func TestMonitorKeepsAPackedVersionOfTheRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	comment := "# " + strings.Repeat("padding ", 16<<10) + "\n"
	for n := range 20 {
		stored := false
		s.home.Do(func(c *core.Core) { c.PutRules(comment+edition(n), func(_ uint64, err error) { stored = err == nil }) })
		if s.await(5*time.Second, "the rules are stored", func() bool { return stored }); n == 9 {
			s.ack(s.home, ev("k", "x", "s", 1))
		}
	}
	if size := len(strings.Join(s.View().Rules, "")); size > 3*len(comment) {
		t.Errorf("20 versions of %d bytes take %d", len(comment), size)
	}
	late := s.AddNode(true)
	s.await(5*time.Second, "the new node is ready", late.Ready)
	s.ack(late, ev("k", "a", "s", 2))
	s.wantVerdicts("k edition-9 violated")
}
