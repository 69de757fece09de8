package watermark

import (
	"math"
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// oneRow is the most nodes that one of them hears by itself.
const oneRow = 16

// tree is the ways of the words. The working nodes are dealt to √n rows. In each round, one node of
// each row is its carrier, and one carrier is the root. They take turns, so a dead node or a cut link costs only some rounds.
type tree struct {
	view  *cluster.View
	nodes []cluster.NodeID // node i is in row i % rows
	rows  int
}

func (t *tree) study(view *cluster.View) {
	if t.view == view {
		return
	}
	t.view, t.nodes, t.rows = view, t.nodes[:0], 1
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Working() {
			t.nodes = append(t.nodes, n.ID)
		}
	}
	if len(t.nodes) > oneRow {
		t.rows = int(math.Sqrt(float64(len(t.nodes))))
	}
}

// carrier returns the place of a row's.
func (t *tree) carrier(row, turn int) int {
	length := (len(t.nodes) - row + t.rows - 1) / t.rows
	return row + turn%length*t.rows
}

// links returns the node to which one sends its word in a turn, which is itself for the root, and those that send theirs to it.
// A node that is down may still take events, so it speaks to the root.
func (t *tree) links(self cluster.NodeID, turn int) (parent cluster.NodeID, children []cluster.NodeID) {
	if len(t.nodes) == 0 {
		return self, nil
	}
	root := t.carrier(turn%t.rows, turn)
	place, works := slices.BinarySearch(t.nodes, self)
	if !works {
		return t.nodes[root], nil
	}
	row := place % t.rows
	if carrier := t.carrier(row, turn); carrier != place {
		return t.nodes[carrier], nil
	}
	for i := row; i < len(t.nodes); i += t.rows {
		if i != place {
			children = append(children, t.nodes[i])
		}
	}
	for other := 0; place == root && other < t.rows; other++ {
		if other != row {
			children = append(children, t.nodes[t.carrier(other, turn)])
		}
	}
	return t.nodes[root], children
}
