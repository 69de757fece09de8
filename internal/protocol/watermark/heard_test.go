package watermark

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

func TestAnHeirsWordFromBeforeItsInheritanceDoesNotCount(t *testing.T) {
	const leaver, heir, other, unheardSince = 1, 2, 3, 5 * time.Second
	view := &cluster.View{Nodes: []cluster.Node{{ID: leaver}, {ID: heir}, {ID: other}}}
	view.Timeouts.Pending = time.Minute
	var h hearing
	result := func(round, heard time.Duration, nodes ...cluster.NodeID) {
		h.take(&Word{round: round, nodes: nodes, roll: roll{heard: heard}}, view)
	}
	result(10*time.Second, unheardSince, leaver, heir, other)
	result(11*time.Second, 11*time.Second, heir, other)
	view.Nodes[0].State, view.Nodes[0].GoneAt = cluster.Left, 12*time.Second
	result(12*time.Second, unheardSince, heir, other)
	later := 12*time.Second + limits.DeadlineGrace
	if result(later, later, other); h.through != unheardSince {
		t.Errorf("with no word from the heir, all are heard through %v", h.through)
	}
	if result(later+slowRound, later, heir, other); h.through != later {
		t.Errorf("with its word, all are heard only through %v", h.through)
	}
}
