package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// noteEpoch tells the logs since when a new disk is in use. If no shard still has to hear from
// an earlier process of this node, the disk replaces none that matters, and counts as the node's first.
func (s *Set) noteEpoch() {
	view, earlier := s.env.View, cluster.Acceptor{Node: s.env.Self(), Restarted: true}
	for i := range view.Shards {
		for _, past := range view.Shards[i].Past {
			if slices.Contains(past.Acceptors, earlier) {
				s.logs.NoteEpoch(view.Index)
				return
			}
		}
	}
	s.logs.NoteEpoch(1)
}
