package scenario

import (
	"context"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
)

// slowDiskOperations is what a slow disk manages in a second. A sync takes two or three.
const slowDiskOperations = 40

// sicknesses leave a node working, but slowly.
var sicknesses = []breakage{
	{"slow-disk", "has a slow disk", prepareSlowDisk,
		func(s *stage, n *local.Node) error { return s.volumes[n.Name].Throttle(n.PID(), slowDiskOperations) },
		func(s *stage, n *local.Node) error { return s.volumes[n.Name].Throttle(n.PID(), 0) }},
	{"stutter", "is frozen for 50 ms in every 500", nil, startStutter,
		func(s *stage, _ *local.Node) error { return s.endStutter() }},
	degrading("late", "has its packets arrive 40 ms late", fault.Link{Delay: 40 * time.Millisecond}),
	degrading("lossy", "loses 5% of its packets", fault.Link{Loss: 0.05}),
}

func prepareSlowDisk(s *stage) { s.wantsVolumes, s.wantsThrottle = true, true }

func startStutter(s *stage, n *local.Node) error {
	ctx, cancel := context.WithCancel(s.ctx)
	ended := make(chan error, 1)
	s.background.Go(func() { ended <- fault.Stutter(ctx, n, 50*time.Millisecond, 500*time.Millisecond) })
	s.endStutter = func() error {
		cancel()
		return <-ended
	}
	return nil
}

func degrading(name, about string, link fault.Link) breakage {
	return breakage{name, about, withNetwork,
		func(s *stage, n *local.Node) error { s.network.Degrade(n.Name, link); return nil },
		func(s *stage, n *local.Node) error { s.network.Degrade(n.Name, fault.Link{}); return nil }}
}

// afflictEach makes the leader sick and then another node, and measures who waits.
// Last, a node is killed while another is sick, so that the failover needs the sick one.
func (b breakage) afflictEach(s *stage) {
	b.strikeEach(s)
	if s.ctx.Err() != nil {
		return
	}
	sick := s.anyNode()
	dead := s.anyNode(sick)
	b.start(s, sick)
	s.rest()
	kill.start(s, dead)
	s.sleep(pick(s, time.Second, 5*time.Second))
	kill.end(s, dead)
	b.end(s, sick)
	s.awaitHealth()
}
