package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

// IsIdle reports whether the last tick found no work, all shards are in order, and no deadline is due within some time.
func (s *Set) IsIdle(within time.Duration) bool {
	return s.env.Clock.Led && !s.chores.pending && s.unspent() >= s.granted && len(s.handovers)+len(s.asides)+len(s.exports) == 0 &&
		s.NextDeadline() > s.env.Now+within && !slices.ContainsFunc(s.homes, (*home).hasWork) && s.inOrder
}

func (h *home) hasWork() bool { return h.applied != h.replica.End() }

// isInOrder reports whether nobody has anything to do for a shard's membership.
func isInOrder(p *cluster.Shard) bool {
	return p.Mode == cluster.Normal && !p.Lost && !p.Comparing() && len(p.Past)+len(p.Former) == 0 &&
		!slices.ContainsFunc(p.Members, func(m cluster.Member) bool { return m.Away || isIncomplete(m) })
}

// SkipTick takes the place of a Tick, so that the next is not taken for late.
func (s *Set) SkipTick() {
	s.renewedAt += env.TickEvery
	s.skipped += env.TickEvery
}
