package sim

import (
	"testing"
	"time"
)

func TestNodesCountEveryHopOfACrowdedKey(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 8, 1)
	c.begin()
	c.Run(time.Second)
	c.wantAllCounted()
	var counted uint64
	for _, n := range c.Nodes {
		counted += n.Core.Stats().Hops
	}
	if m, err := c.lookup(c.home, "shared"); err != nil || counted == 0 || counted != m.Hops {
		t.Errorf("the nodes counted %d hops, and the monitor has %d (%v)", counted, m.Hops, err)
	}
}
