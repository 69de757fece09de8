package shard

import (
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/prefetch"
	"rove.example/rove/internal/wire"
)

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (s *Set) Warm(messages [][]byte) {
	for _, message := range messages {
		kind := message[0]
		if kind != wire.KindCommit && kind != wire.KindSummon && kind != wire.KindAppend && kind != wire.KindAck {
			continue
		}
		r := codec.NewReader(message[1:])
		shard := wire.ReadRoute(&r).Shard
		if shard >= len(s.seats) || s.seats[shard] == nil {
			continue
		}
		st := s.seats[shard]
		prefetch.Value(st)
		switch s.warming = append(s.warming, st); kind {
		case wire.KindAppend:
			var m wire.Append
			m.Read(&r)
			s.disk.ExpectCommit(&st.replica, m.Commit)
		case wire.KindCommit, wire.KindSummon:
			s.disk.ExpectRead(shard, r.View())
		}
	}
	for _, st := range s.warming {
		if st.home != nil {
			prefetch.Value(st.home)
			prefetch.Value(s.placement(st))
			st.replica.PrefetchTail()
		}
	}
	for _, st := range s.warming {
		if h := st.home; h != nil {
			prefetch.Value(h.timers)
			prefetch.Slice(h.members)
			prefetch.Slice(h.waiters)
			prefetch.Next(h.waiters)
		}
	}
	s.warming = s.warming[:0]
	s.disk.WarmExpected()
}
