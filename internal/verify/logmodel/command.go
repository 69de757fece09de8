package logmodel

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/verify/search"
)

var verbs = map[string]func(w *World, c Command, nodes nodeSet){
	// Every script begins with a cluster of n nodes, which with twins has two shards. It may end with heal.
	"cluster": func(w *World, c Command, _ nodeSet) { w.found(c.N, 1) },
	"twins":   func(w *World, c Command, _ nodeSet) { w.found(c.N, 2) },
	"heal": func(w *World, _ Command, _ nodeSet) {
		for _, s := range w.shards {
			s.heal()
		}
	},
	// The later commands about a shard are for those whose bits are set in n. At first they are for all.
	"choose": func(w *World, c Command, _ nodeSet) { w.chosen = c.N },
	"status": onSeats((*seat).showStatus),

	// What a member's caller does. An entry gets n bytes of padding, and with defer it may wait for others.
	"write":     onWrite(false),
	"defer":     onWrite(true),
	"campaign":  onSeats(campaign),
	"appeal":    onSeats(appeal),
	"watermark": onEach(raiseWatermark),
	"report":    func(w *World, _ Command, nodes nodeSet) { w.report(nodes) }, // as of the view that it has
	"learn":     onEach((*process).learn),

	// The nodes take n steps among themselves, or as many as they can. With talk, they don't reach the control group.
	"run":  func(w *World, c Command, nodes nodeSet) { w.run(nodes, stepsOf(c), true) },
	"talk": func(w *World, c Command, nodes nodeSet) { w.run(nodes, stepsOf(c), false) },
	"wait": func(w *World, c Command, nodes nodeSet) { w.wait(nodes, c.N) }, // for n ms

	// These are about the message from the first node to the second that has n others before it.
	"deliver": func(w *World, c Command, _ nodeSet) { w.pick(c, true, true) },
	"repeat":  func(w *World, c Command, _ nodeSet) { w.pick(c, true, false) },
	"lose":    func(w *World, c Command, _ nodeSet) { w.pick(c, false, true) },
	// cut loses all that is on its way to or from the nodes.
	"cut": func(w *World, _ Command, nodes nodeSet) {
		w.take(func(m message) bool { return nodes.Has(m.from) || nodes.Has(m.to) })
	},

	// A disk syncs after each iteration, except between stall and sync. An old one is as at its last backup, or at the founding.
	"stall":         onEach(func(p *process) { p.stalled = true }),
	"sync":          onEach(func(p *process) { p.stalled = false }),
	"sync-one":      onEach(func(p *process) { p.syncSome(1) }), // record
	"checkpoint":    onEach((*process).checkpoint),
	"backup":        onEach(backUp),
	"restart":       func(w *World, _ Command, nodes nodeSet) { w.restart(nodes, 0, nil) },
	"restart-old":   onBadDisk(false, func(p *process) image { return p.backup }),
	"restart-empty": onBadDisk(true, func(*process) image { return image{} }),

	// After a restore, several disks may be old, and commits lost. With recover, an operator accepts that.
	"restore": func(w *World, _ Command, nodes nodeSet) { w.restore(nodes) },
	"recover": func(w *World, _ Command, _ nodeSet) { w.acceptLoss() },

	// What the control group decides, rightly or not. A node that it takes for down goes on running.
	"down":      func(w *World, _ Command, nodes nodeSet) { w.changeView(nodes, cluster.Down) },
	"up":        func(w *World, _ Command, nodes nodeSet) { w.changeView(nodes, cluster.Up) },
	"lagging":   onSeats(reportLagging),
	"rebalance": func(w *World, _ Command, _ nodeSet) { w.plan(true, func(*cluster.View) {}) },
}

func onEach(act func(*process)) func(*World, Command, nodeSet) {
	return func(w *World, _ Command, nodes nodeSet) { w.each(nodes, act) }
}

// onSeats lets each node act on the chosen shards, all in one iteration.
func onSeats(act func(*seat)) func(*World, Command, nodeSet) {
	return func(w *World, _ Command, nodes nodeSet) {
		w.each(nodes, func(p *process) {
			for number, s := range p.seats {
				if w.chosen>>number&1 != 0 {
					act(s)
				}
			}
		})
	}
}

func onWrite(deferrable bool) func(*World, Command, nodeSet) {
	return func(w *World, c Command, nodes nodeSet) {
		onSeats(func(s *seat) { s.write(c.N, deferrable) })(w, c, nodes)
	}
}

// onBadDisk keeps to what the protocol promises to bear: one bad disk, and no other until the shard is whole again.
func onBadDisk(shows bool, from func(*process) image) func(*World, Command, nodeSet) {
	return func(w *World, c Command, nodes nodeSet) {
		var replaced nodeSet
		if shows {
			replaced = nodes
		}
		if !slices.ContainsFunc(w.shards, func(s *shard) bool { return !s.whole() }) && len(c.Nodes) == 1 {
			w.restart(nodes, replaced, from)
		}
	}
}

func stepsOf(c Command) int {
	if c.N == 0 {
		return maxSteps
	}
	return c.N
}

func backUp(p *process) { p.backup = p.disk.durable }

func campaign(p *seat) {
	if p.group != nil {
		p.group.Campaign()
	}
}

func appeal(p *seat) {
	if p.group != nil {
		p.group.Appeal()
	}
}

// reportLagging is the word of a leader that has kept too many entries for a keeper.
func reportLagging(p *seat) {
	w := p.world
	if m := w.newest().Member(p.id); m != nil && m.Wants != cluster.Nothing && w.leader() != nil && w.leader() != p {
		r := cluster.Report{Shard: w.number, Kind: cluster.Lagging, Epoch: w.leader().placement().Epoch, Node: p.id}
		w.plan(false, func(v *cluster.View) { placement.Apply(v, r, w.now) })
	}
}

func raiseWatermark(p *process) {
	w := p.seats[0].world
	w.watermark++
	p.node.RaiseWatermark(w.watermark)
}

func (w *World) pick(c Command, deliver, remove bool) {
	before := c.N
	for i, m := range w.network {
		if !slices.Equal(c.Nodes, []cluster.NodeID{m.from, m.to}) {
			continue
		}
		if before > 0 {
			before--
			continue
		}
		if remove {
			w.network = slices.Delete(w.network, i, i+1)
		}
		if deliver {
			w.deliver(m)
		} else if w.Trace != nil {
			w.tracef("lost: %d>%d %s", m.from, m.to, w.Describe(m.body))
		}
		return
	}
}

// Run does some commands. It returns the first broken invariant, or panic of the code under test. The world is then of no more use.
func (w *World) Run(commands ...Command) error {
	return search.Attempt(func() {
		for _, c := range commands {
			check(verbs[c.Verb] != nil, "script", "%q is not a verb", c.Verb)
			verbs[c.Verb](w, c, c.Among(len(w.processes)))
		}
	})
}
