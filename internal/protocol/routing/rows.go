package routing

import (
	"maps"
	"math"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// A carrier of patient crates stays for so many rounds. TCP's acknowledgements of one round then ride on the frames of the next.
const patientShift = 4

// row is the nodes that may carry for some others, and for themselves.
type row []cluster.NodeID

// carrier returns the node that has a turn. Turns go round an odd number of nodes, so that those a power of two apart also reach each in turn.
func (carriers row) carrier(t turn) cluster.NodeID { return carriers[t%turn((len(carriers)-1)|1)] }

// dealRows puts each of n working nodes in one of about √n rows. A row lies within a zone, unless that is far too small for one.
// So a lost zone takes no other's carriers, and a message crosses between zones only once.
// A node that does not work rides in some row too. It may be a hub that fell behind, and direct frames would keep it down.
func dealRows(nodes []cluster.Node, put func(cluster.NodeID, *row)) {
	sizes, working := map[string]int{}, 0
	for i := range nodes {
		if n := &nodes[i]; n.Working() {
			sizes[n.Zone]++
			working++
		}
	}
	length := math.Sqrt(float64(working))
	var riders []*cluster.Node
	groups, dealt := map[string][]*cluster.Node{}, map[string][]row{}
	for i := range nodes {
		switch n := &nodes[i]; {
		case !n.Working():
			put(n.ID, nil)
			riders = append(riders, n)
		case 2*float64(sizes[n.Zone]) < length:
			groups[""] = append(groups[""], n)
		default:
			groups[n.Zone] = append(groups[n.Zone], n)
		}
	}
	for zone, group := range groups {
		rows := make([]row, max(1, int(math.Round(float64(len(group))/length))))
		for i, n := range group {
			own := &rows[i%len(rows)]
			if put(n.ID, own); n.Prompt() && n.State == cluster.Up && !n.Restarting {
				*own = append(*own, n.ID)
			}
		}
		dealt[zone] = rows
	}
	zones := slices.Sorted(maps.Keys(dealt))
	for i := 0; i < len(riders) && len(zones) > 0; i++ {
		rows := dealt[zones[max(0, slices.Index(zones, riders[i].Zone))]]
		put(riders[i].ID, &rows[int(riders[i].ID)%len(rows)])
	}
}

// carrierOf returns the node that carries for another in a turn. One whose row has none carries for itself.
func (l *link) carrierOf(t turn, p pace) cluster.NodeID {
	if l.row == nil || len(*l.row) == 0 {
		return l.id
	}
	if p == patientPace {
		t /= p.turns() * patientShift
	}
	return l.row.carrier(t)
}
