package placement

import "testing"

func TestNodesWithoutShardsCallUpNoReserveThatWouldCopy(t *testing.T) {
	f := largeFleet(t, 15, 0)
	f.v.Rules = []string{"rules"}
	for range 13 {
		f.join()
		f.v.Nodes[len(f.v.Nodes)-1].Holds = false
	}
	if copies := f.settle(true); copies > 0 {
		t.Errorf("they caused %d copies", copies)
	}
	f.join()
	f.settle(true)
	if got, _ := f.holders(); got != leastHolders+1 {
		t.Errorf("with one more that may hold shards, %d do", got)
	}
}
