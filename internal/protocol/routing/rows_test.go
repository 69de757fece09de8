package routing

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

func TestEveryNodeOfARowCarriesAtEveryPace(t *testing.T) {
	t.Parallel()
	var carriers row
	for id := range cluster.NodeID(40) {
		carriers = append(carriers, id+1)
		for p := quickestPace; p <= patientPace; p++ {
			l, seen := link{row: &carriers}, map[cluster.NodeID]bool{}
			for round := range turn(patientShift * (len(carriers) + 1) * (len(carriers) + 1)) {
				now, next := l.carrierOf(round*p.turns(), p), l.carrierOf(p.after(round*p.turns()), p)
				if seen[now] = true; now == next && p != patientPace && len(carriers) > 2 {
					t.Fatalf("among %d at pace %d, node %d would carry both copies of a crate", len(carriers), p, now)
				}
			}
			if len(seen) < len(carriers)-1 {
				t.Errorf("at pace %d, only %d of %d nodes carry", p, len(seen), len(carriers))
			}
		}
	}
}

func TestRowsLieWithinZones(t *testing.T) {
	t.Parallel()
	for _, zones := range []int{1, 3, 400} {
		nodes := make([]cluster.Node, 400)
		for i := range nodes {
			nodes[i] = cluster.Node{ID: cluster.NodeID(i + 1), Zone: fmt.Sprint(i % zones)}
		}
		nodes[7].Slow, nodes[8].State = cluster.SlowLink, cluster.Down
		rows := map[*row]string{}
		dealRows(nodes, func(id cluster.NodeID, own *row) { rows[own] = nodes[id-1].Zone })
		if delete(rows, nil); len(rows) < 20 || len(rows) > 21 {
			t.Errorf("400 nodes in %d zones have %d rows", zones, len(rows))
		}
		for carriers, zone := range rows {
			for _, id := range *carriers {
				if n := &nodes[id-1]; !n.Prompt() || n.Zone != zone && zones < 400 {
					t.Errorf("%+v carries for zone %s", n, zone)
				}
			}
		}
	}
}

func TestANodeThatIsDownRidesInARow(t *testing.T) {
	t.Parallel()
	nodes := []cluster.Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "b"}, {ID: 3, Zone: "b", State: cluster.Down}, {ID: 4, Zone: "c", State: cluster.Down}}
	rows := map[cluster.NodeID]*row{}
	dealRows(nodes, func(id cluster.NodeID, own *row) { rows[id] = own })
	if rows[3] != rows[2] || rows[4] != rows[1] || len(*rows[1])+len(*rows[2]) != 2 {
		t.Errorf("they ride with %v and %v", rows[3], rows[4])
	}
}
