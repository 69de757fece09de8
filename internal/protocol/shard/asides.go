package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// Tables that are aside go in one of two ways. If their shard has been reset since, they are handed over.
// Otherwise they are an older copy, which is deleted once the shard is whole again.

// reviewAsides deletes the tables that are no longer needed, and begins to hand over those that may have what their shard lacks.
func (s *Set) reviewAsides() {
	if shards := s.disk.NewAsides(); shards != nil {
		s.asides = slices.DeleteFunc(shards, func(shard int) bool { return s.handoverOf(shard) >= 0 })
	}
	s.asides = slices.DeleteFunc(s.asides, func(shard int) bool {
		switch a := s.disk.Aside(shard); {
		case s.isStray(shard, a):
			s.handovers = append(s.handovers, &handover{shard: shard, tables: a, id: s.env.NewVersion()})
		case s.hasNewerCopy(shard):
			a.Delete()
		default:
			return false
		}
		return true
	})
}

// HeedUsage adds the older copies to a disk's usage, and notes whether new ones have to wait for room.
func (s *Set) HeedUsage(u *cluster.Usage) {
	u.Aside += s.disk.AsideBytes()
	s.pulls.awaitsRoom, s.pulls.room = u.AwaitsErasure(), u.Room(cluster.Ample)
	if s.pulls.room == cluster.Packed && 100*s.bytesReplaced() > u.Capacity {
		s.pulls.awaitsRoom = true
	}
}

// bytesReplaced is the size of the older copies that wait beside whole newer ones.
func (s *Set) bytesReplaced() (size uint64) {
	for _, shard := range s.asides {
		if st := s.seats[shard]; st != nil && st.replica.Has != cluster.Nothing {
			size += s.disk.AsideBytesOf(shard)
		}
	}
	return size
}

func (s *Set) isStray(shard int, a *replica.Aside) bool {
	if a.Epoch < s.env.View.PreparedBefore { // the shard has gone on from the same copy
		return false
	}
	p := &s.env.View.Shards[shard]
	return a.Epoch == 0 || a.Epoch < p.ResetEpoch || s.env.View.GaveUp(a.Epoch) || p.Resets > 0 && replication.MissedJump(p, a.Extent().End)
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

// salvages reports whether the home of a shard that a reset has left blank is yet to hand over what it has aside.
// No second holder is verified until then, so the shard answers nobody else: a key would be judged anew, and lose its published verdicts.
func (st *seat) salvages() bool {
	isStray := func(a *replica.Aside) bool { return st.set.isStray(st.Shard, a) }
	return st.placement.OneCopy && st.log.BeganBlank() && slices.ContainsFunc(st.set.disk.Asides(st.Shard), isStray)
}
