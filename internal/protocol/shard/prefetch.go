package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// prefetching is the memory of Prefetch.
type prefetching struct {
	seats  []*seat
	keys   []string // for each of the seats, or ""
	groups []*replication.Group
}

// Prefetch brings what some messages will need into the processor's cache. It changes nothing.
func (s *Set) Prefetch(messages [][]byte) {
	p := &s.prefetching
	for _, message := range messages {
		switch message[0] {
		case peerproto.KindAcquire, peerproto.KindCommit:
			r := codec.NewReader(message[1:])
			shard := peerproto.ReadRoute(&r).Shard
			s.expect(shard, r.View())
		}
	}
	for i, st := range p.seats {
		p.groups = append(p.groups, st.log)
		if p.keys[i] != "" {
			st.replica.ExpectRead(p.keys[i])
			prefetch.Value(st.placement)
		}
		if st.home != nil {
			prefetch.Value(st.home)
			st.replica.PrefetchTail()
		}
	}
	replication.PrefetchGroups(p.groups)
	s.disk.Prefetch()
	for i, st := range p.seats {
		if h := st.home; h != nil && p.keys[i] != "" {
			h.waitQueues.index.Prefetch(uint32(replica.HashKey(p.keys[i])))
			prefetch.Next(h.waiters)
		}
	}
	clear(p.keys)
	p.seats, p.keys, p.groups = p.seats[:0], p.keys[:0], p.groups[:0]
}

func (s *Set) expect(shard int, key string) {
	if shard < len(s.seats) && s.seats[shard] != nil {
		prefetch.Value(s.seats[shard])
		s.prefetching.seats, s.prefetching.keys = append(s.prefetching.seats, s.seats[shard]), append(s.prefetching.keys, key)
	}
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
