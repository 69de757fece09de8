package logmodel

import (
	"math/rand/v2"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// Coverage is what a run came to.
type Coverage struct{ Commits, Elections, Recoveries, Resets int }

// Random runs so many commands that a seed draws, and then heals. Each seed has its own cluster and its own mix of faults.
// With losses, it also restores any number of disks from their backups. With twins, two shards share the rounds.
func Random(seed uint64, length int, losses, twins bool) (Coverage, *Counterexample) {
	r, w := rand.New(rand.NewPCG(seed, 0)), new(World)
	var mix []string
	for _, verb := range []string{"write", "run", "talk", "deliver"} {
		mix = append(mix, slices.Repeat([]string{verb}, 2+r.IntN(6))...)
	}
	for _, verb := range []string{
		"defer", "campaign", "appeal", "watermark", "learn", "report", "wait", "wait", "repeat", "lose", "cut", "stall", "sync", "checkpoint",
		"backup", "restart", "restart-old", "restart-empty", "down", "up", "lagging", "rebalance",
	} {
		mix = append(mix, slices.Repeat([]string{verb}, []int{0, 0, 1, 1, 2, 5}[r.IntN(6)])...)
	}
	if losses {
		mix = append(mix, "restore", "recover")
	}
	founding := "cluster"
	if twins {
		founding, mix = "twins", append(mix, "choose", "choose", "choose", "lose", "stall", "sync-one", "sync-one")
	}
	commands := []Command{{Verb: founding, N: []int{2, 3, 4, 5, 5, 5, 6, 7}[r.IntN(8)]}}
	padding := []int{0, 0, 5000, 40_000}[r.IntN(4)] // enough for pages, and for several messages and fetches
	for {
		if err := w.Run(commands[len(commands)-1]); err != nil {
			return Coverage{}, &Counterexample{Commands: commands, Broken: err}
		}
		switch {
		case len(commands) > length:
			return Coverage{len(w.shards[0].commits), len(w.shards[0].elections), int(w.origins), int(w.view.Shards[0].Resets)}, nil
		case len(commands) == length:
			commands = append(commands, Command{Verb: "heal"})
		default:
			commands = append(commands, w.draw(r, mix[r.IntN(len(mix))], padding))
		}
	}
}

func (w *World) draw(r *rand.Rand, verb string, padding int) Command {
	c := Command{Verb: verb, Nodes: []cluster.NodeID{cluster.NodeID(1 + r.IntN(len(w.processes)))}}
	switch verb {
	case "write", "defer":
		c.Nodes, c.N = nil, padding*r.IntN(2)
	case "run", "talk":
		c.Nodes, c.N = w.drawMost(r), r.IntN(5)
	case "wait":
		c.Nodes, c.N = nil, []int{5, 250, 600, 3200}[r.IntN(4)]
	case "deliver", "repeat", "lose":
		if len(w.network) > 0 {
			m := w.network[r.IntN(len(w.network))]
			c.Nodes, c.N = []cluster.NodeID{m.from, m.to}, r.IntN(3)*r.IntN(2)
		}
	case "campaign", "appeal":
		s := &w.view.Shards[w.chosen>>1]
		holders := append(s.Holders(), s.Home())
		c.Nodes[0] = holders[r.IntN(len(holders))]
	case "restart", "restore", "up", "sync", "sync-one", "checkpoint":
		if r.IntN(2) == 0 {
			c.Nodes = w.drawMost(r)
		}
	case "choose":
		c.Nodes, c.N = nil, 1+r.IntN(3)
	case "rebalance", "recover":
		c.Nodes = nil
	}
	return c
}

func (w *World) drawMost(r *rand.Rand) (nodes []cluster.NodeID) {
	for _, p := range w.processes {
		if r.IntN(4) > 0 {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}
