package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// Tables that are aside go in one of two ways. If their shard has been reset since, they are handed over.
// Otherwise they are an older copy, which is deleted once the shard is whole again.

// reviewAsides deletes the tables that are no longer needed, and begins to hand over those that may have what their shard lacks.
func (s *Set) reviewAsides() {
	if shards := s.disk.NewAsides(); shards != nil {
		s.asides = slices.DeleteFunc(shards, func(shard int) bool { return s.handoverOf(shard) >= 0 })
	}
	view := s.env.View
	s.asides = slices.DeleteFunc(s.asides, func(shard int) bool {
		switch a := s.disk.Aside(shard); {
		case a.Epoch == 0 || a.Epoch < view.Shards[shard].ResetEpoch || view.GaveUp(a.Epoch):
			s.handovers = append(s.handovers, &handover{shard: shard, tables: a, id: s.env.NewVersion()})
		case s.hasNewerCopy(shard):
			a.Delete()
		default:
			return false
		}
		return true
	})
}

// hasNewerCopy reports whether a shard has all the copies that it can have, and one of them here if this node is a keeper.
func (s *Set) hasNewerCopy(shard int) bool {
	view := s.env.View
	p := &view.Shards[shard]
	if p.Mode != cluster.Normal || view.RestoredSince(p.History) {
		return false
	}
	self := p.Member(s.env.Self())
	if self == nil || self.Wants == cluster.Nothing {
		return view.FullyCopied(p)
	}
	return s.seats[shard].replica.Has >= self.Wants && (view.FullyCopied(p) || !slices.ContainsFunc(p.Members, isIncomplete))
}

func isIncomplete(m cluster.Member) bool { return m.Stale || m.Has < m.Wants }

// awaitsOwnTables reports whether a request must wait until a shard that began blank has taken what this node has aside.
// A key would otherwise be judged anew, and the verdicts that it has been given would be left out.
func (st *seat) awaitsOwnTables(kind peerproto.Kind) bool {
	if len(st.set.handovers) == 0 || kind == peerproto.KindStrays {
		return false
	}
	return st.log.BeganBlank() && st.set.handoverOf(st.Shard) >= 0
}
