package placement

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// promote ends Force: the node with the newest disk becomes the home, and first takes any later entries that the other
// members have. Those keep their tables, but count for nothing until the home has found that their logs are its own.
func (s shard) promote(id cluster.NodeID, has cluster.Level, now time.Duration) {
	if s.Member(id) == nil && !slices.Contains(s.Former, id) {
		return
	}
	s.give(id, has)
	s.lead(slices.IndexFunc(s.Members, func(m cluster.Member) bool { return m.Node == id }))
	for i := range s.Members {
		s.Members[i].Has = cluster.Nothing
	}
	s.Members[0].Has, s.Members[0].Stale = has, false
	s.Mode, s.Resumed, s.Seal, s.OneCopy = cluster.Normal, cluster.Resumption{}, cluster.Seal{}, true
	s.Past = []cluster.Epoch{{Acceptors: s.Present().Acceptors, Quorum: cluster.AskAll}}
	NoteReset(s.Shard, s.view.Index, now)
}

// NoteReset records that the leaders of a shard may, from an epoch on, lack earlier commits.
func NoteReset(s *cluster.Shard, epoch uint64, now time.Duration) {
	s.Resets, s.ResetAt, s.ResetEpoch = s.Resets+1, now, epoch
}

// excuseFromReset takes a member that has failed since a reset as if it had failed just before, so that the operator need not
// speak twice. The home is awaited, since it has the best disk. It may come back with another, so the disks are then compared again.
func (s shard) excuseFromReset() {
	if !s.Resetting() {
		return
	}
	var asked []cluster.Acceptor
	for _, a := range s.Past[0].Acceptors {
		if a.Node == s.Home() && a.Restarted {
			s.Mode = cluster.Force
		}
		if a.Node == s.Home() || s.view.Node(a.Node).Working() {
			asked = append(asked, cluster.Acceptor{Node: a.Node})
		}
	}
	s.Past = slices.Concat([]cluster.Epoch{{Acceptors: asked, Quorum: cluster.AskAll}}, s.Past[1:])
}

// StartFromCopies places all shards of a draft anew, and resets each on one of the nodes that have its copy from a backup.
func StartFromCopies(v *cluster.View, now time.Duration, having func(shard int) []cluster.NodeID) {
	for i, s := range v.Shards {
		v.Shards[i] = cluster.Shard{Mode: cluster.Fresh, Resets: s.Resets, History: uint64(len(v.Histories))}
	}
	new(Planner).Plan(v, now, true)
	for i := range v.Shards {
		edit(v, i, func(s shard) {
			nodes := having(i)
			home := nodes[i/len(nodes)%len(nodes)]
			if seated := slices.IndexFunc(s.Members, func(m cluster.Member) bool { return slices.Contains(nodes, m.Node) }); seated >= 0 {
				home = s.Members[seated].Node
			}
			s.give(home, cluster.States)
			s.promote(home, cluster.States, now)
		})
	}
}
