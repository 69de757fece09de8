package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

func TestTheThirdReleaseIsShutOutByTheFirstStateThatItCannotRead(t *testing.T) {
	for name, c := range map[string]struct {
		sizes env.Sizes
		want  cluster.Release
	}{
		"a small key": {env.Sizes{}, cluster.SecondRelease},
		"pieces":      {env.Sizes{Encoding: monitor.EverythingApart}, cluster.FourthRelease},
		"portions":    {env.Sizes{Portion: 1}, cluster.FourthRelease},
	} {
		t.Run(name, func(t *testing.T) {
			s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: Timeouts, Sizes: c.sizes}))
			s.ack(s.others[0], ev("k", "c", "s", 3), ev("k", "c", "s", 2), ev("k", "c", "s", 1))
			s.Run(time.Second)
			if got := s.View().OldestAdmitted(); got != c.want {
				t.Errorf("the cluster admits release %d and later, not %d", got+1, c.want+1)
			}
		})
	}
}
