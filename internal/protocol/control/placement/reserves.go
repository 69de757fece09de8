package placement

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Hosts' messages share frames and syncs only if they go to few homes. So a large cluster stores its shards on some of the
// nodes that could, and the others are its reserves. Like a node that is avoided, a reserve gets only the seats that no other can take.
//
// Invariant: a node that keeps tables never becomes a reserve. So this choice causes no copy but those that add holders. See journal/few-holders.md.

const (
	// leastHolders is the size up to which a cluster has no reserves. A larger one has a holder for each nodesForAHolder.
	leastHolders, nodesForAHolder = 12, 8
	// The holders are burdened if their shards take busyPercent of their cores, which leaves room for a peak of ten times that load.
	// They are also if it would take fullCopyTime to copy one, which is about as much data as a node's usual memory suits.
	busyPercent, fullCopyTime = 15, time.Minute
	// After burdenedFor, half as many again are added.
	burdenedFor = 30 * time.Second
)

// chooseHolders sets each node's Reserve in a draft.
func (p *Planner) chooseHolders(v *cluster.View) {
	if v.Format < cluster.SixthFormat {
		return
	}
	keepers := keepersOf(v)
	var free []*cluster.Node
	holders, able, hosts, inZone, zones := 0, 0, 0, map[int]int{}, map[int]bool{}
	for i := range v.Nodes {
		n := &v.Nodes[i]
		n.Reserve = n.Reserve && n.Holds && !n.Stays
		switch zone := p.zones[n.ID]; {
		case !n.Holds && n.Working():
			hosts++
		case !n.Holds || n.State != cluster.Up && !p.absences.awaited[n.ID]:
		case n.Stays || !n.Reserve && keepers[n.ID]:
			if able, zones[zone] = able+1, true; !n.Avoided && !n.Cramped {
				holders, inZone[zone] = holders+1, inZone[zone]+1
			}
		case n.State == cluster.Up:
			able, free, zones[zone] = able+1, append(free, n), true
		}
	}
	least, share := max(cmp.Or(p.LeastHolders, leastHolders), v.Holders), (able+nodesForAHolder-1)/nodesForAHolder
	for len(free) > 0 {
		best := slices.MinFunc(free, func(a, b *cluster.Node) int {
			return cmp.Or(cmp.Compare(inZone[p.zones[a.ID]], inZone[p.zones[b.ID]]), cmp.Compare(unfitness(a), unfitness(b)), cmp.Compare(a.ID, b.ID))
		})
		// An operator who has started nodes with no shards has made the choice already. Those come and go, so they call up no reserve once there may be data to copy.
		zone, wanted := p.zones[best.ID], max(least, share+hosts)
		if best.Reserve && len(v.Rules) > 0 {
			wanted = max(least, share)
		}
		if holders >= wanted && inZone[zone] >= wanted/len(zones) {
			break
		}
		best.Reserve, free = false, slices.DeleteFunc(free, func(n *cluster.Node) bool { return n == best })
		holders, inZone[zone] = holders+1, inZone[zone]+1
	}
	for _, n := range free {
		n.Reserve = true
	}
}

// unfitness is least for a well node that was chosen before.
func unfitness(n *cluster.Node) int {
	switch {
	case !n.Prompt() || n.Room != cluster.Ample:
		return 2
	case n.Reserve:
		return 1
	}
	return 0
}

// keepersOf returns the nodes that have tables of some shard.
func keepersOf(v *cluster.View) map[cluster.NodeID]bool {
	keepers := map[cluster.NodeID]bool{}
	for i := range v.Shards {
		for _, m := range v.Shards[i].Members {
			if m.Has != cluster.Nothing {
				keepers[m.Node] = true
			}
		}
	}
	return keepers
}

// HeedBurden asks in a draft for more holders, if most of them have been burdened for a while. Copies take time and room too,
// so that counts only once the last ones have ended. Plan must follow.
func (p *Planner) HeedBurden(v *cluster.View, now time.Duration, usage func(*cluster.Node) cluster.Usage) {
	var holders, reserves []*cluster.Node
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.State == cluster.Up && n.Stores() {
			holders = append(holders, n)
		} else if n.State == cluster.Up && n.Reserve {
			reserves = append(reserves, n)
		}
	}
	busy := func(n *cluster.Node) int { return int(usage(n).Busy) }
	burdened := len(holders) > 0 && len(reserves) > 0 && !p.isMoving(v, holders) &&
		(median(holders, busy)-median(reserves, busy) >= busyPercent || // all nodes are hosts
			median(holders, func(n *cluster.Node) int { return int(n.CopyTime / fullCopyTime) }) > 0 ||
			median(holders, func(n *cluster.Node) int { return int(n.Room) }) >= int(cluster.Low))
	switch {
	case !burdened:
		p.burdenedSince = 0
	case p.burdenedSince == 0:
		p.burdenedSince = now
	case now-p.burdenedSince >= burdenedFor:
		v.Holders, p.burdenedSince = len(holders)+(len(holders)+1)/2, 0
	}
}

// isMoving reports whether copies are under way, or a holder has yet to get its first.
func (p *Planner) isMoving(v *cluster.View, holders []*cluster.Node) bool {
	keepers := keepersOf(v)
	return slices.ContainsFunc(holders, func(n *cluster.Node) bool {
		return p.copying[n.ID] > 0 || !keepers[n.ID] && !n.Avoided && !n.Cramped && n.TakesCopies()
	})
}

func median(nodes []*cluster.Node, of func(*cluster.Node) int) int {
	values := make([]int, len(nodes))
	for i, n := range nodes {
		values[i] = of(n)
	}
	slices.Sort(values)
	return values[len(values)/2]
}
