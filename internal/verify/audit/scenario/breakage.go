package scenario

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const (
	// affectedLimit is how long a key may wait when one of its machines fails.
	affectedLimit = 2 * time.Second
	// unaffectedLimit stands for not waiting. It is half the time that a failure takes to notice.
	unaffectedLimit = 250 * time.Millisecond
)

// breakage is a fault of one node that can be undone.
type breakage struct {
	name, about string
	prepare     func(*stage)
	cause, mend func(*stage, *local.Node) error
}

var (
	kill = breakage{"kill", "is killed", nil,
		func(_ *stage, n *local.Node) error { n.Kill(); return nil },
		func(_ *stage, n *local.Node) error { return n.Start() }}
	pause = breakage{"pause", "is frozen with SIGSTOP", nil,
		func(_ *stage, n *local.Node) error { return n.Signal(syscall.SIGSTOP) },
		func(_ *stage, n *local.Node) error { return n.Signal(syscall.SIGCONT) }}
	cut       = cutting("cut", "is cut off from its peers", true, true)
	mute      = cutting("mute", "hears its peers, but is not heard", true, false)
	deaf      = cutting("deaf", "is heard by its peers, but hears none", false, true)
	stuckDisk = breakage{"stuck-disk", "has a disk that hangs", withVolumes,
		func(s *stage, n *local.Node) error { return s.volumes[n.Name].Freeze() },
		func(s *stage, n *local.Node) error { return s.volumes[n.Name].Thaw() }}
	fullDisk = breakage{"full-disk", "has a full disk", withVolumes,
		func(s *stage, n *local.Node) error { return s.volumes[n.Name].Fill() }, freeDisk}
	powerLoss = breakage{"power-loss", "loses power, and its unsynced writes", withVolumes, cutPower,
		func(s *stage, n *local.Node) error { return errors.Join(s.volumes[n.Name].PowerOn(), n.Start()) }}

	breakages = []breakage{kill, pause, cut, mute, deaf, stuckDisk, fullDisk, powerLoss}
)

func cutting(name, about string, sending, receiving bool) breakage {
	return breakage{name, about, withNetwork,
		func(s *stage, n *local.Node) error { s.network.Cut(n.Name, sending, receiving); return nil },
		func(s *stage, n *local.Node) error { s.network.Heal(n.Name); return nil }}
}

// freeDisk restarts a node that chose to stop when it could not write, as a supervisor would.
func freeDisk(s *stage, n *local.Node) error {
	if err := s.volumes[n.Name].Free(); err != nil {
		return err
	}
	time.Sleep(500 * time.Millisecond)
	if n.Running() {
		return nil
	}
	s.Say("%s has stopped by itself, and is started again.", n.Name)
	return n.Start()
}

// cutPower freezes the process first, so that it can't react to its disk's end.
func cutPower(s *stage, n *local.Node) error {
	defer n.Kill()
	return errors.Join(n.Signal(syscall.SIGSTOP), s.volumes[n.Name].CutPower())
}

func (b breakage) start(s *stage, n *local.Node) {
	if s.ctx.Err() == nil {
		s.Say("%s %s.", n.Name, b.about)
		s.must("causing "+b.name, b.cause(s, n))
	}
}

// end mends even after the script has failed, so that the record can be completed.
func (b breakage) end(s *stage, n *local.Node) {
	s.Say("%s is back.", n.Name)
	s.must("mending "+b.name, b.mend(s, n))
}

// strikeEach breaks the leader and then another node, and measures who waits.
func (b breakage) strikeEach(s *stage) {
	b.strike(s, s.leader(), "leader")
	b.strike(s, s.anyNode(s.leader()), "follower")
}

func (b breakage) strike(s *stage, victim *local.Node, role string) {
	c := s.releaseCanaries(victim)
	b.start(s, victim)
	s.sleep(pick(s, 1500*time.Millisecond, 6*time.Second))
	during := c.nextRound()
	b.end(s, victim)
	s.awaitHealth()
	s.rest()
	after := c.nextRound()
	c.stop()
	s.measure(
		audit.Wait(fmt.Sprintf("%s: longest wait of %d affected keys", role, c.affected), during.affected.Longest(), affectedLimit),
		audit.Wait(fmt.Sprintf("%s: longest wait of %d other keys", role, c.unaffected), during.others.Longest(), unaffectedLimit),
		audit.Wait(role+": longest wait of any key while it came back", after.all.Longest(), affectedLimit))
}

// strikeAll breaks every node at the same moment, several times over.
func (b breakage) strikeAll(s *stage) {
	var longest time.Duration
	for range pick(s, 1, 3) {
		nodes := s.nodes()
		s.freeze(nodes...)
		for _, n := range nodes {
			b.start(s, n)
		}
		began := time.Now()
		for _, n := range nodes {
			b.end(s, n)
		}
		s.awaitHealth()
		longest = max(longest, time.Since(began))
		s.sleep(pick(s, time.Second, 3*time.Second))
	}
	s.measure(audit.Wait("longest time from start to full health", longest, 0))
}

// freeze stops nodes so nearly together that none can react to another's end.
func (s *stage) freeze(nodes ...*local.Node) {
	for _, n := range nodes {
		s.must("freezing "+n.Name, pause.cause(s, n))
	}
}
