// Package search tries every run of some shape on a model of a protocol.
package search

import (
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/cluster"
)

// MaxSteps ends a run among nodes that would go on asking each other for ever.
const MaxSteps = 64

// World is a model. It knows the verbs "cluster", which begins every run, "heal", which ends it, and "run", which is n Steps.
type World interface {
	// Run does some commands. It returns the first broken invariant, and the world is then of no more use.
	Run(...Command) error
	// Step lets some nodes do the next thing among themselves, and reports whether there was any.
	Step(among Set) bool
}

// Search tries every run of one shape. A run is a series of rounds. Each round is one event on any node, and then any
// number of steps among any set of nodes. What the others were sent stays in the network, and may arrive in a later round.
// Every state that is reached must also heal.
type Search struct {
	Nodes int
	// Rounds has the kind of each round's event. That is a verb, or one of these:
	//
	//	reboot     one node restarts with a whole, an old or an empty disk
	//	power-cut  all restart together, and at most one disk is old or empty
	//	nothing    only the steps
	//
	// A round that begins with "=" has no choice: it is that command.
	Rounds  []string
	Workers int
	New     func() World
	Hasher  *Hasher
}

type searcher struct {
	Search
	mu     sync.Mutex
	seen   map[uint64]bool
	next   [][]Command
	failed atomic.Pointer[Counterexample]
}

// Run returns the number of different states at the ends of rounds, and a counterexample if there is one.
func (s Search) Run() (states int, _ *Counterexample) {
	sr := &searcher{Search: s}
	paths := [][]Command{{{Verb: "cluster", N: s.Nodes}}}
	for _, round := range s.Rounds {
		if line, fixed := strings.CutPrefix(round, "="); fixed {
			c, err := Parse(line)
			if err != nil {
				return 0, &Counterexample{Broken: err}
			}
			for i := range paths {
				paths[i] = append(slices.Clip(paths[i]), c)
			}
			continue
		}
		sr.seen, sr.next = map[uint64]bool{}, nil
		sr.inParallel(paths, func(path []Command) { sr.expand(path, round) })
		paths, states = sr.next, states+len(sr.next)
	}
	sr.inParallel(paths, func(path []Command) { sr.replay(append(slices.Clip(path), Command{Verb: "heal"})) })
	return states, sr.failed.Load()
}

func (s *searcher) inParallel(paths [][]Command, visit func([]Command)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range s.Workers {
		workers.Go(func() {
			for i := taken.Add(1); int(i) <= len(paths) && s.failed.Load() == nil; i = taken.Add(1) {
				visit(paths[i-1])
			}
		})
	}
	workers.Wait()
}

// replay returns the world after a path, or nil if that breaks an invariant. The real code's state cannot be copied.
func (s *searcher) replay(path []Command) World {
	w := s.New()
	if err := w.Run(path...); err != nil {
		s.failed.CompareAndSwap(nil, &Counterexample{path, err})
		return nil
	}
	return w
}

func (s *searcher) expand(path []Command, round string) {
	tried := map[uint64]bool{}
	for _, event := range s.events(round) {
		begun := slices.Concat(path, event)
		w := s.replay(begun)
		if w == nil {
			return
		}
		state := s.Hasher.fingerprint(w)
		if tried[state] {
			continue
		}
		tried[state] = true
		s.note(state, begun)
		for among := Set(2); among <= All(s.Nodes); among += 2 {
			if bits.OnesCount16(uint16(among)) >= 2 {
				s.stepAmong(begun, among)
			}
		}
	}
}

func (s *searcher) stepAmong(path []Command, among Set) {
	w, run := s.replay(path), Command{Verb: "run"}
	for id := cluster.NodeID(1); int(id) <= s.Nodes; id++ {
		if among.Has(id) {
			run.Nodes = append(run.Nodes, id)
		}
	}
	for run.N = 1; run.N <= MaxSteps; run.N++ {
		moved, longer := false, append(slices.Clip(path), run)
		if err := Attempt(func() { moved = w.Step(among) }); err != nil {
			s.failed.CompareAndSwap(nil, &Counterexample{longer, err})
		}
		if !moved {
			return
		}
		s.note(s.Hasher.fingerprint(w), longer)
	}
}

func (s *searcher) note(state uint64, path []Command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.seen[state] {
		s.seen[state], s.next = true, append(s.next, path)
	}
}

func (s *searcher) events(round string) (events [][]Command) {
	if round == "nothing" || round == "power-cut" {
		events = append(events, nil)
	}
	for id := range cluster.NodeID(s.Nodes) {
		on := func(verb string) []Command { return []Command{{Verb: verb, Nodes: []cluster.NodeID{id + 1}}} }
		switch round {
		case "nothing":
		case "reboot":
			events = append(events, on("restart"), on("restart-old"), on("restart-empty"))
		case "power-cut":
			events = append(events, on("restart-old"), on("restart-empty"))
		default:
			events = append(events, on(round))
		}
	}
	if round == "power-cut" {
		for i := range events {
			events[i] = append(events[i], Command{Verb: "restart"})
		}
	}
	return events
}
