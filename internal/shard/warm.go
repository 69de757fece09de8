package shard

import (
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/wire"
)

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (s *Set) Warm(messages [][]byte) {
	s.warming = s.warming[:0]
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
		if h := st.home; h != nil {
			s.warmSum += uint64(len(h.waiters)+len(h.timers.due)) + uint64(s.placement(st).ResetAt) + st.replica.TouchTail()
			for i := range h.members {
				s.warmSum += h.members[i].acked
			}
		}
	}
	s.disk.WarmExpected()
}
