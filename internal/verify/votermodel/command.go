package votermodel

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/protocol/control/state"
	"rove.example/rove/internal/verify/search"
)

type command = search.Command

var verbs = map[string]func(w *World, c command, nodes search.Set){
	// Every run begins with n machines, of which some may be made guests. Then some found the cluster, and others may join.
	"cluster": func(w *World, c command, _ search.Set) { w.makeMachines(c.N) },
	"guest":   onEach(func(p *process) { p.holds = false }),
	"found":   func(w *World, _ command, nodes search.Set) { w.found(nodes) },
	"join": onEach(func(p *process) {
		if p.starts == 0 {
			p.world.start(p.machine)
		}
	}),
	"heal": func(w *World, _ command, _ search.Set) { w.heal() },

	// The nodes take n steps among themselves, or as many as they can. With expect, they must commit.
	"run": func(w *World, c command, nodes search.Set) {
		if c.N == 0 {
			c.N = 4 * search.MaxSteps
		}
		w.run(nodes, c.N)
	},
	"expect": func(w *World, _ command, nodes search.Set) { w.expectProgress(nodes) },
	"wait":   func(w *World, c command, _ search.Set) { w.now += time.Duration(c.N) * time.Second },
	"write":  func(w *World, _ command, _ search.Set) { w.wanted++ },

	"leave": onEach(func(p *process) { p.leaving = !p.ended }),
	"kill":  onEach(func(p *process) { p.ended = true }),
	// Node n stops as planned, with the nodes as its witnesses.
	"witness": func(w *World, c command, nodes search.Set) { w.processes[c.N-1].stopBefore(nodes) },
	// An old disk is as at its last backup. The group bears only one that is old or empty, so a run must have no more.
	"backup":        onEach(func(p *process) { p.backup = p.disk }),
	"restart":       onRestart(func(m *machine) image { return m.disk }),
	"restart-old":   onRestart(func(m *machine) image { return m.backup }),
	"restart-empty": onRestart(func(*machine) image { return image{} }),
}

func onEach(act func(*process)) func(*World, command, search.Set) {
	return func(w *World, _ command, nodes search.Set) {
		for _, p := range w.processes {
			if nodes.Has(p.id) {
				act(p)
			}
		}
	}
}

func onRestart(from func(*machine) image) func(*World, command, search.Set) {
	return onEach(func(p *process) {
		if p.starts == 0 || p.leaving && p.ended {
			return
		}
		if p.disk = from(p.machine); p.disk.state == nil {
			p.disk.state = &state.State{}
		}
		p.world.start(p.machine)
	})
}

// New returns a world before its first command.
func New() search.World { return new(World) }

// Run implements search.World.
func (w *World) Run(commands ...command) error {
	return search.Attempt(func() {
		for _, c := range commands {
			search.Check(verbs[c.Verb] != nil, "script", "%q is not a verb", c.Verb)
			w.note(c.Verb != "run")
			verbs[c.Verb](w, c, c.Among(len(w.processes)))
		}
	})
}

// The ignored fields are the protobuf library's own, and Raft's logs, counts, locks and unused timer.
var hasher = &search.Hasher{Ignores: func(f reflect.StructField) bool {
	return strings.Contains(f.Type.PkgPath(), "protobuf/") ||
		slices.Contains([]string{"sizeCache", "logger", "traceLogger", "callStats", "Mutex", "randomizedElectionTimeout"}, f.Name)
}}
