package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// prefetching is the memory of Prefetch.
type prefetching struct {
	asked  []asked
	seats  []*seat // each once
	groups []*replication.Group
}

// asked is a monitor that a message is about.
type asked struct {
	seat *seat
	key  string
}

// Prefetch brings what some messages will need into the processor's cache. It changes nothing.
func (s *Set) Prefetch(messages [][]byte) {
	p := &s.prefetching
	var seen [cluster.MaxShards / 64]uint64
	for _, message := range messages {
		if message[0] != peerproto.KindAcquire && message[0] != peerproto.KindCommit {
			continue
		}
		r := codec.NewReader(message[1:])
		shard := peerproto.ReadRoute(&r).Shard
		if shard >= len(s.seats) || s.seats[shard] == nil {
			continue
		}
		st, key := s.seats[shard], r.View()
		if p.asked = append(p.asked, asked{st, key}); seen[shard/64]&(1<<(shard%64)) == 0 {
			seen[shard/64] |= 1 << (shard % 64)
			p.seats = append(p.seats, st)
			prefetch.Value(st)
		}
	}
	for _, st := range p.seats {
		if p.groups = append(p.groups, st.log); st.home != nil {
			prefetch.Value(st.placement)
			prefetch.Value(st.home)
			prefetch.Value(&st.timers.lead)
			st.replica.PrefetchTail()
		}
	}
	replication.PrefetchGroups(p.groups)
	for _, a := range p.asked {
		if a.seat.replica.ExpectRead(a.key); a.seat.home != nil {
			a.seat.home.waitQueues.index.Prefetch(uint32(replica.HashKey(a.key)))
			prefetch.Next(a.seat.home.waiters)
		}
	}
	s.disk.Prefetch()
	clear(p.asked)
	p.asked, p.seats, p.groups = p.asked[:0], p.seats[:0], p.groups[:0]
}

// prefetchEntries is for groups whose committed entries are about to be applied.
func (s *Set) prefetchEntries(groups []*replication.Group) {
	for _, g := range groups {
		if st := s.seats[g.Shard()]; st != nil {
			prefetch.Value(st)
			prefetch.Value(&st.replica)
		}
	}
	for _, g := range groups {
		if st := s.seats[g.Shard()]; st != nil && st.home != nil {
			prefetch.Slice(st.home.waiters)
			prefetch.Value(st.timers)
		}
	}
	for _, g := range groups {
		if st := s.seats[g.Shard()]; st != nil {
			st.replica.ExpectApply()
		}
	}
	s.disk.Prefetch()
}
