package sim

import (
	"time"

	"rove.example/rove/internal/protocol/core"
)

// storm is a run of overlapping faults in which at most one disk is lost or old
// at a time. Nothing may be lost in it.
type storm struct {
	world  *World
	active int
	// wounded is set from when a disk is lost until the cluster is whole again.
	wounded    bool
	keepsDisks bool // none is lost, old or stuck
	backups    map[*Node]Image
}

func (s *storm) blow() {
	w := s.world
	s.backups = map[*Node]Image{}
	faults := []func(*Node){
		s.restart, s.restart, s.loseDisk, s.pause, s.cut, s.stickDisk, s.partition, s.powerCut, s.churn, s.badNetwork, s.jumpClock,
		s.slowDisk, s.lateLinks, s.lossyLinks, s.stutter, s.overload, s.cutLink, s.absence, s.giveUp,
	}
	faults = shuffled(w.Rand, faults)[:1+w.Rand.IntN(len(faults))] // each run has its own mix
	gap := []time.Duration{500 * time.Millisecond, 2 * time.Second, 4 * time.Second}[w.Rand.IntN(3)]
	for end := w.Now + faultSpan; w.Now < end && w.Err() == nil; {
		w.Run(w.Between(0, gap))
		s.wounded = s.wounded && (s.active > 0 || !w.Healthy())
		if n := w.Nodes[w.Rand.IntN(len(w.Nodes))]; n.Core != nil && !n.leaving {
			if _, ok := s.backups[n]; !ok || w.chance(0.5) {
				s.backups[n] = n.Snapshot()
			}
		}
		if n := w.Nodes[w.Rand.IntN(len(w.Nodes))]; n.Core != nil && !n.leaving {
			faults[w.Rand.IntN(len(faults))](n)
		}
	}
	w.RunUntil(time.Minute, func() bool { return s.active == 0 })
}

// lasting undoes a fault after a while.
func (s *storm) lasting(undo func()) {
	s.undoAfter(s.world.Between(0, pick(s.world.Rand, 100*time.Millisecond, time.Second, 4*time.Second)), undo)
}

// lingering undoes a fault after a good part of the storm.
func (s *storm) lingering(undo func()) { s.undoAfter(s.world.Between(time.Second, faultSpan), undo) }

func (s *storm) undoAfter(d time.Duration, undo func()) {
	s.active++
	s.world.After(d, func() {
		s.active--
		undo()
	})
}

func (s *storm) restart(n *Node) {
	if s.world.chance(0.5) {
		n.Kill()
	} else {
		n.PowerOff()
	}
	s.lasting(n.Start)
}

// giveUp lets an operator remove a node that has crashed, and then comes back after all.
func (s *storm) giveUp(n *Node) {
	view, other := s.world.View(), pick(s.world.Rand, s.world.Nodes...)
	if s.restart(n); view == nil || other.Core == nil {
		return
	}
	for _, gone := range view.Nodes {
		if gone.Name == n.Name {
			s.world.Notef("%s is removed", n.Name)
			other.Do(func(c *core.Core) { c.Control().Remove(gone.Incarnation, func(error) {}) })
		}
	}
}

func (s *storm) loseDisk(n *Node) {
	if s.keepsDisks || s.wounded || s.active > 0 || !s.world.Healthy() {
		return
	}
	s.wounded = true
	s.restart(n)
	n.Disk = s.backups[n]
	if s.world.chance(0.5) {
		n.Disk = Image{}
	}
	s.world.Notef("%s will come back with an old or empty disk", n.Name)
}

func (s *storm) powerCut(first *Node) {
	s.loseDisk(first)
	for _, n := range s.world.Nodes {
		if n.Core != nil && !n.leaving {
			n.PowerOff()
			s.lasting(n.Start)
		}
	}
}

func (s *storm) pause(n *Node) {
	n.Pause(true)
	s.lasting(func() { n.Pause(false) })
}

func (s *storm) cut(n *Node) {
	ways := 1 + s.world.Rand.IntN(3)
	n.Cut(ways&1 != 0, ways&2 != 0)
	s.lasting(func() { n.Cut(false, false) })
}

func (s *storm) stickDisk(n *Node) {
	n.StickDisk(!s.keepsDisks)
	s.lasting(func() { n.StickDisk(false) })
}

func (s *storm) jumpClock(n *Node) { n.JumpClock(s.world.Between(0, time.Second/4)) }

// partition splits the machines in three sets. The first can't reach the second, and perhaps the reverse.
func (s *storm) partition(*Node) {
	w, side := s.world, map[*Node]int{}
	sides, oneWay := 2+w.Rand.IntN(2), w.chance(0.3)
	for _, n := range w.Nodes {
		side[n] = 1 + w.Rand.IntN(sides)
		w.Notef("%s is on side %d, one way=%v", n.Name, side[n], oneWay)
	}
	w.Net.Cut = func(from, to *Node) bool {
		return side[from] == 1 && side[to] == 2 || !oneWay && side[from] == 2 && side[to] == 1
	}
	s.lasting(func() {
		w.Notef("the partition heals")
		w.Net.Cut = nil
	})
}

func (s *storm) badNetwork(*Node) {
	net := &s.world.Net
	s.world.Notef("frames are lost, repeated and late")
	net.Loss, net.Repeat, net.Late, net.LateBy = 0.2*s.world.Rand.Float64(), 0.1, 0.2, s.world.Between(0, time.Second)
	net.Damage = 0.1
	s.lasting(func() { net.Loss, net.Repeat, net.Late, net.Damage = 0, 0, 0, 0 })
}

// churn adds a machine, or lets one hand over and come back.
func (s *storm) churn(n *Node) {
	w := s.world
	if len(w.Nodes) < 10 && w.chance(0.4) {
		w.AddNode(w.chance(0.7))
		return
	}
	n.Leave()
	s.active++
	deadline := w.Now + 5*time.Second
	var comeBack func()
	comeBack = func() {
		if n.Core != nil && w.Now < deadline {
			w.After(100*time.Millisecond, comeBack)
			return
		}
		s.active--
		n.Kill()
		s.lasting(n.Start)
	}
	comeBack()
}
