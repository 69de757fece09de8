package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
)

// faultSpan is how long the load and the faults of a random run last.
const faultSpan = 10 * time.Second

// RunSeed runs one random cluster under load and faults, heals it, and checks every promise.
func RunSeed(seed uint64, log io.Writer) error {
	r := rand.New(rand.NewPCG(seed, 1))
	w := New(Options{
		Seed: seed, Nodes: []int{3, 3, 4, 5, 5, 5, 6, 8}[r.IntN(8)], Shards: []int{1, 2, 4, 12}[r.IntN(4)], Log: log,
		Timeouts: machine.Timeouts{Pending: 40 * time.Second, Retain: time.Hour, RetainIdle: time.Hour},
	})
	w.SyncTime = []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 15 * time.Millisecond}[r.IntN(3)]
	if err := w.Found(Rules); err != nil {
		return err
	}
	load := NewWorkload(w)
	load.Add(40, faultSpan, 0.1)
	if len(w.Nodes) >= 5 && r.IntN(6) == 0 {
		destroyHolders(w, load)
	} else {
		(&storm{world: w}).blow()
	}
	return load.Check()
}

// Found runs until the cluster is whole and has the rules.
func (w *World) Found(rules string) error {
	if !w.RunUntil(2*time.Minute, w.Healthy) {
		w.Failf("the cluster was not founded: %s", w.describe())
		return w.Err()
	}
	return w.PutRules(rules)
}

// destroyHolders takes two machines and their disks away at about the same time.
func destroyHolders(w *World, load *Workload) {
	w.Run(w.Between(time.Second, faultSpan))
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(5) })
	view := w.View()
	victims := view.Shards[w.Rand.IntN(len(view.Shards))].Holders()[:2]
	exposed := make([]bool, len(view.Shards))
	for i, id := range victims {
		// A shard is exposed if, when either machine goes, it has no other complete holder.
		for shard, s := range w.View().Shards {
			exposed[shard] = exposed[shard] || !slices.ContainsFunc(s.Members, func(m cluster.Member) bool {
				return m.Has == cluster.States && !slices.Contains(victims, m.Node)
			})
		}
		n := w.Node(id)
		n.PowerOff()
		if n.Disk = (Image{}); w.chance(0.5) {
			w.After(w.Between(0, 5*time.Second), n.Start)
		}
		if i == 0 && w.chance(0.5) {
			w.Run(w.Between(0, time.Second))
		}
	}
	load.MayLose = func(key string) bool { return exposed[view.ShardOf(string(cluster.AppendKey(nil, Entity, key)))] }
	w.Run(5 * time.Second)
}

func (w *World) votersAtLeast(want int) bool {
	for _, node := range w.View().Nodes {
		if node.Voter && node.Working() {
			want--
		}
	}
	return want <= 0
}

// storm is a run of overlapping faults in which at most one disk is lost or old
// at a time. Nothing may be lost in it.
type storm struct {
	world  *World
	active int
	// wounded is set from when a disk is lost until the cluster is whole again.
	wounded bool
	backups map[*Node]Image
}

func (s *storm) blow() {
	w := s.world
	s.backups = map[*Node]Image{}
	faults := []func(*Node){s.restart, s.restart, s.loseDisk, s.pause, s.cut, s.stickDisk, s.partition, s.powerCut, s.churn, s.badNetwork, s.jumpClock}
	w.Rand.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:1+w.Rand.IntN(len(faults))] // each run has its own mix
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
	s.active++
	longest := []time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second}[s.world.Rand.IntN(3)]
	s.world.After(s.world.Between(0, longest), func() {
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

func (s *storm) loseDisk(n *Node) {
	if s.wounded || s.active > 0 || !s.world.Healthy() {
		return
	}
	s.wounded = true
	s.restart(n)
	if n.Disk = s.backups[n]; s.world.chance(0.5) {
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
	n.StickDisk(true)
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
	w.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return side[from] == 1 && side[to] == 2 || !oneWay && side[from] == 2 && side[to] == 1
	}
	s.lasting(func() {
		w.Notef("the partition heals")
		w.Net.Blocked = nil
	})
}

func (s *storm) badNetwork(*Node) {
	net := &s.world.Net
	s.world.Notef("frames are lost, repeated and late")
	net.Loss, net.Repeat, net.Late, net.LateBy = 0.2*s.world.Rand.Float64(), 0.1, 0.2, s.world.Between(0, time.Second)
	s.lasting(func() { net.Loss, net.Repeat, net.Late = 0, 0, 0 })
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
