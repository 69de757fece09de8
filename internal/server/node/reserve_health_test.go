package node

import (
	"testing"

	"rove.example/rove/internal/model/cluster"
)

func TestAReserveIsNotReadyWithoutTheNodesThatStore(t *testing.T) {
	t.Parallel()
	const storing, reserves = 12, 15
	view := ringView(storing)
	for id := range cluster.NodeID(reserves) {
		view.Nodes = append(view.Nodes, cluster.Node{ID: storing + 1 + id, Holds: true, Reserve: true})
	}
	for _, self := range view.Nodes[storing:] {
		var h health
		for range silentRounds + 1 {
			for _, peer := range h.round(symptoms{view: view, self: self.ID}) {
				if peer > storing {
					h.answered(peer, 0)
				}
			}
		}
		if h.trouble == "" {
			t.Errorf("node %d sees no trouble", self.ID)
		}
	}
}
