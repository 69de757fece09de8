package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
	"rove.example/rove/internal/monitor"
)

func TestTheThirdReleaseIsShutOutByTheFirstStateThatItCannotRead(t *testing.T) {
	for name, c := range map[string]struct {
		sizes machine.Sizes
		want  cluster.Release
	}{
		"a small key": {machine.Sizes{}, cluster.SecondRelease},
		"pieces":      {machine.Sizes{Encoding: monitor.EverythingApart}, cluster.FourthRelease},
		"portions":    {machine.Sizes{Portion: 1}, cluster.FourthRelease},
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
