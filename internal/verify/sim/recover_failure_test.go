package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
)

// A member goes for good after a recover has chosen the home, and before that is elected. Only the home's disk is awaited.
func TestMemberThatStaysDownDuringARecoverNeedsNoSecondOperator(t *testing.T) {
	t.Parallel()
	for position := range 5 {
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			s := stageOfNine(t)
			s.violate("first", 5)
			wantKept := s.published()
			mildResets["a recover"](s)
			s.members()[position].PowerOff()
			if position == 0 {
				s.Run(time.Minute)
				s.AnyReady().Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
			}
			s.await(time.Minute, "the shard serves", func() bool { return s.View().Serves(&s.View().Shards[0]) })
			wantKept()
		})
	}
}
