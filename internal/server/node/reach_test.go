package node

import (
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// With no leader, nodes that are gone stay up in the view.
func TestAShardIsInReachWhileAHolderAndAQuorumAre(t *testing.T) {
	view := ringView(5)
	shard := &view.Shards[0]
	shard.Members[2].Wants, shard.Members[2].Has = cluster.Keys, cluster.Keys
	shard.Members = append(shard.Members, cluster.Member{Node: 4}, cluster.Member{Node: 5})
	for silent, want := range map[[3]cluster.NodeID]bool{{4, 5}: true, {2, 3}: true, {1}: true, {1, 2}: false, {3, 4, 5}: false} {
		h := health{unanswered: map[cluster.NodeID]int{}}
		for _, id := range silent {
			h.unanswered[id] = silentRounds
		}
		if h.reaches(view, shard) != want {
			t.Errorf("with %v silent, the shard is in reach: %v", silent, !want)
		}
	}
}
