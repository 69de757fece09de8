package sim

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// Recover gives an operator's word at a node, and does not wait for the answer.
func (n *Node) Recover() { n.Do(func(c *core.Core) { c.Control().Recover(func(error) {}) }) }

// missFounding has a stopped node's disk stay in its cluster for good. An operator empties it if the node ends with that advice.
func (n *Node) missFounding(identity uint64) {
	n.missed = identity
	n.Exited = func(cause error) {
		if !strings.Contains(cause.Error(), "missed a restore or recovery") {
			n.world.Failf("%s stopped: %v", n.Name, cause)
		}
	}
}

// startEmpty is what an operator does with a machine that has missed a founding.
func (n *Node) startEmpty() {
	if n.Core != nil {
		n.Kill()
	}
	n.Disk, n.missed, n.Exited, n.restored = Image{}, 0, nil, nil
	n.Start()
}

// joinLate marks a disk that has missed the last founding as one of its backup, and gives it seeds that have not.
// Its tables are then handed over, as those of any machine that a reset has gone on without.
func (n *Node) joinLate(founded *cluster.View) {
	if n.Core != nil {
		n.Kill()
	}
	n.seeds = nil
	for _, node := range founded.Nodes {
		if node.Working() && node.Name != n.Name {
			n.seeds = append(n.seeds, node.Addr)
		}
	}
	n.MarkRestored()
	n.Start()
}

// Salvage lists the verdicts on a stopped node's disk, and apart from them its undecided passes.
func (n *Node) Salvage() (verdicts, undecided []verdict.Verdict) {
	w, d := n.world, openDisk(n.Disk)
	err := core.Salvage(core.Config{Disk: d, Replay: d.replay, Rand: w.newRand(), Log: w.logger(n.Name)}, func(m *request.Salvaged) error {
		verdicts, undecided = append(verdicts, m.Verdicts...), append(undecided, m.Undecided...)
		return nil
	})
	if err != nil {
		w.Failf("salvaging %s: %v", n.Name, err)
	}
	return verdicts, undecided
}

// crashDuring cuts the power of some nodes at random moments of a founding, and most often around the first state.
func (w *World) crashDuring(nodes []*Node, before uint64) {
	hasFounded := func(n *Node) bool { return n.Core != nil && n.Core.Control().Cluster() != before }
	for range w.Rand.IntN(4) {
		if w.chance(0.5) {
			w.Run(w.Between(0, 2*time.Second))
		}
		for end := w.Now + pick(w.Rand, 0, 4*time.Second); w.Now < end && !slices.ContainsFunc(nodes, hasFounded) && w.Err() == nil; {
			w.Run(200 * time.Microsecond)
		}
		w.Run(w.Between(0, pick(w.Rand, 1, time.Millisecond, 30*time.Millisecond, 3*time.Second)))
		for _, n := range shuffled(w.Rand, nodes)[:pick(w.Rand, 1, 1, len(nodes))] {
			if n.Core != nil {
				n.PowerOff()
				w.After(w.Between(0, time.Second), n.Start)
			}
		}
	}
	w.Run(time.Second)
}

// loseVoters stops all but two or three nodes, and has an operator recover those. The others return at any time after the founding.
// Every verdict that was published must then be listed, or be salvaged from one of their disks.
func (l *Workload) loseVoters() {
	w := l.world
	w.Run(w.Between(0, faultSpan))
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(5) })
	view, nodes := w.View(), w.running()
	published, _ := w.ReadAll()
	var lost, left []*Node
	for _, n := range shuffled(w.Rand, nodes) {
		if view.Node(n.Core.Control().Self()).Voter && len(lost) < 3 {
			lost = append(lost, n)
		} else {
			left = append(left, n)
		}
	}
	l.forsakeAll()
	for _, n := range lost {
		n.PowerOff()
		n.missFounding(view.Cluster)
	}
	w.Run(w.Between(time.Second, 10*time.Second))
	pick(w.Rand, left...).Recover()
	w.crashDuring(left, view.Cluster)
	w.AddNode(true)
	l.acceptLoss()
	for _, n := range lost {
		w.After(w.Between(0, 5*time.Second), n.Start)
	}
	w.Run(w.Between(5*time.Second, 20*time.Second))
	var kept []verdict.Verdict
	for _, n := range lost {
		if n.Core != nil {
			n.PowerOff()
		}
		verdicts, undecided := n.Salvage()
		kept = slices.Concat(kept, verdicts, undecided)
	}
	for _, n := range lost {
		n.startEmpty()
	}
	w.RunUntil(time.Minute, w.Healthy)
	listed, _ := w.ReadAll()
	for _, v := range published {
		if !slices.Contains(listed, v) && !slices.Contains(kept, v) {
			w.Failf("a verdict is neither listed nor salvaged: %+v", v)
		}
	}
}

// recoverInVain has an operator recover one or two nodes behind a cut, or while the others are down. Those must go on with all their rules.
func (l *Workload) recoverInVain() {
	w := l.world
	w.Run(w.Between(0, faultSpan))
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(5) })
	identity, nodes := w.View().Cluster, shuffled(w.Rand, w.running())
	few := 1 + w.Rand.IntN(2)
	apart, others := nodes[:few], nodes[few:]
	l.forsakeAll()
	w.LeavesRulesUnconfirmed = true
	w.Net.Blocked = func(from, to *Node, _ []byte) bool { return slices.Contains(apart, from) != slices.Contains(apart, to) }
	for _, n := range others {
		n.missed = identity
	}
	for _, n := range apart {
		n.Exited = func(error) {}
	}
	w.Run(5 * time.Second)
	apart[0].Recover()
	w.crashDuring(apart, identity)
	w.Run(5 * time.Second)
	stored := false
	others[0].Do(func(c *core.Core) {
		c.Control().PutRules(Rules+"# put beside a recovery\n", func(_ uint64, err error) { stored = err == nil })
	})
	w.Run(5 * time.Second)
	w.Net.Blocked = nil
	for _, n := range shuffled(w.Rand, nodes)[:w.Rand.IntN(3)] {
		n.PowerOff()
		w.After(w.Between(0, 3*time.Second), n.Start)
	}
	w.Run(20 * time.Second)
	for _, n := range others {
		if n.missed = 0; !n.Ready() || n.Core.Control().Leader() == 0 || stored && !strings.Contains(n.Core.View().Rules[len(n.Core.View().Rules)-1], "beside") {
			w.Failf("%s has lost its leader or its rules: %s", n.Name, w.describe())
		}
	}
	for _, n := range apart {
		if n.Exited = nil; n.Core == nil || n.Core.Control().Cluster() != identity {
			n.startEmpty()
		}
	}
	w.LeavesRulesUnconfirmed = false
	if !w.RunUntil(time.Minute, w.Healthy) {
		l.acceptLoss()
	}
}

// forsakeAll is due before a loss that may concern any key.
func (l *Workload) forsakeAll() {
	for _, k := range l.keys {
		k.fate = forsaken
	}
	l.lostLogs = true
}
