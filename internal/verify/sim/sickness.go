package sim

import (
	"time"

	"rove.example/rove/internal/protocol/core"
)

// Sickness is what makes one machine slow without making it fail. It outlasts the machine's processes.
type Sickness struct {
	SyncTime time.Duration // the mean that is added to each sync
	Delay    time.Duration // is added to the frames that it sends
	Loss     float64       // the share of those that are lost
}

// Stutter freezes the process for so long in every period, until stop is called.
func (n *Node) Stutter(frozen, period time.Duration) (stop func()) {
	w, stopped := n.world, false
	var freeze func()
	freeze = func() {
		if stopped {
			return
		}
		n.Pause(true)
		w.After(frozen, func() { n.Pause(false) })
		w.After(period, freeze)
	}
	freeze()
	return func() { stopped = true }
}

// Campaign makes the node try to take a shard's lead.
func (n *Node) Campaign(shard int) { n.Do(func(c *core.Core) { c.Campaign(shard) }) }

// forceTakeover has one of the holders of a key's shard campaign, at about the time of the key's next commit.
func (w *World) forceTakeover(key string) {
	w.After(w.clients.between(0, 2*time.Millisecond+w.SyncTime), func() {
		if w.View() == nil {
			return
		}
		shard := w.ShardOf(key)
		if holders := w.View().Shards[shard].Holders(); len(holders) > 0 {
			w.Node(pick(w.clients.Rand, holders...)).Campaign(shard)
		}
	})
}

func (s *storm) slowDisk(n *Node) {
	n.Sick.SyncTime = pick(s.world.Rand, 5*time.Millisecond, 25*time.Millisecond, 200*time.Millisecond)
	s.world.Notef("the syncs of %s take %v more", n.Name, n.Sick.SyncTime)
	s.lingering(func() { n.Sick.SyncTime = 0 })
}

func (s *storm) lateLinks(n *Node) {
	n.Sick.Delay = pick(s.world.Rand, 5*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond)
	s.world.Notef("the frames of %s are %v late", n.Name, n.Sick.Delay)
	s.lingering(func() { n.Sick.Delay = 0 })
}

func (s *storm) lossyLinks(n *Node) {
	n.Sick.Loss = pick(s.world.Rand, 0.05, 0.3)
	s.world.Notef("%s loses %v of its frames", n.Name, n.Sick.Loss)
	s.lingering(func() { n.Sick.Loss = 0 })
}

func (s *storm) stutter(n *Node) {
	frozen := pick(s.world.Rand, 10*time.Millisecond, 50*time.Millisecond, 200*time.Millisecond)
	s.lingering(n.Stutter(frozen, frozen*time.Duration(2+s.world.Rand.IntN(9))))
}

// overload makes every node so slow to read its frames that they queue up.
func (s *storm) overload(*Node) {
	w := s.world
	w.ByteTime = pick(w.Rand, time.Microsecond, 10*time.Microsecond, 50*time.Microsecond)
	w.Notef("a byte takes %v", w.ByteTime)
	s.lasting(func() { w.ByteTime = 0 })
}

// cutLink separates two machines, which all others still reach.
func (s *storm) cutLink(n *Node) {
	w := s.world
	other := pick(w.Rand, w.Nodes...)
	w.Notef("the link between %s and %s is cut", n.Name, other.Name)
	w.Net.Cut = func(from, to *Node) bool { return from == n && to == other || from == other && to == n }
	s.lingering(func() { w.Net.Cut = nil })
}

// absence keeps a machine away for long enough that the others move the log that it lacks to their disks.
func (s *storm) absence(n *Node) {
	if s.world.chance(0.5) {
		n.PowerOff()
		s.lingering(n.Start)
		return
	}
	n.Pause(true)
	s.lingering(func() { n.Pause(false) })
}
