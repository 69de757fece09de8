package placement

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A keeper that is down keeps its seats for a grace. If it returns by then, it gets only what it missed.
const (
	// MinGrace is the least of the usual one, which is as long as copying the node would take.
	MinGrace = limits.MinGrace
	// MaxGrace is the most, and what a lost zone gets.
	MaxGrace = limits.MaxGrace
	// RestartGrace is for a node that said that it would be back.
	RestartGrace = limits.RestartGrace
	// A zone is shaken while it awaits more than one node for so many that work.
	shakenShare = 16
	// copyRate is how many stored bytes a second are copied beside live traffic.
	copyRate = 32 << 20
)

// CopyTime rounds to a power of two, so that the view seldom changes for it.
func CopyTime(storedBytes uint64) time.Duration {
	t := MinGrace
	for t < MaxGrace && t < time.Duration(storedBytes/copyRate)*time.Second {
		t *= 2
	}
	return min(t, MaxGrace)
}

// absences is what a planner knows of the nodes that are not working.
type absences struct {
	down    map[cluster.NodeID]absence
	awaited map[cluster.NodeID]bool // their grace has not ended
	// shaken has the zones of which many nodes are awaited. The rest may be about to go too, or be the first few that are back.
	shaken map[int]bool
}

type absence struct {
	since time.Duration
	// withZone stays set while the zone's other nodes come back.
	withZone bool
}

func (a *absences) update(v *cluster.View, z zones, now time.Duration) {
	if a.down == nil {
		a.down, a.awaited = map[cluster.NodeID]absence{}, map[cluster.NodeID]bool{}
	}
	clear(a.awaited)
	maps.DeleteFunc(a.down, func(id cluster.NodeID, _ absence) bool { return v.Node(id) == nil || v.Node(id).Working() })
	// A departure needs whole shards, and does not wait as long as the longer graces if the others can make them so.
	departure := stayingHolders(v) >= Keepers && slices.ContainsFunc(v.Nodes, func(n cluster.Node) bool { return n.State == cluster.Leaving && seated(v, n.ID) })
	heads, awaited := z.count(v), map[int]int{}
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if n.State != cluster.Down {
			continue
		}
		absent, known := a.down[n.ID]
		if !known {
			absent.since = now
		}
		absent.withZone = absent.withZone || heads[z.of(n.ID)].lost()
		a.down[n.ID] = absent
		grace := max(MinGrace, n.CopyTime)
		switch {
		case n.Removed:
			grace = 0
		case departure:
		case n.Restarting:
			grace = RestartGrace
		case absent.withZone:
			grace = MaxGrace
		}
		if now-absent.since < grace {
			a.awaited[n.ID] = true
			awaited[z.of(n.ID)]++
		}
	}
	a.shaken = map[int]bool{}
	for zone, nodes := range awaited {
		a.shaken[zone] = nodes > max(maxPerZone, heads[zone].working/shakenShare)
	}
}

func seated(v *cluster.View, id cluster.NodeID) bool {
	return slices.ContainsFunc(v.Shards, func(s cluster.Shard) bool { return s.Member(id) != nil })
}

func stayingHolders(v *cluster.View) (holders int) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Holds && n.State == cluster.Up {
			holders++
		}
	}
	return holders
}
