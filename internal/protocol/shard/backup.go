package shard

import (
	"bufio"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

// BackUp begins to read a shard that this node leads, with all that was acknowledged before the call. It reports whether it does lead it.
// If the node loses the lead meanwhile, done may never be called.
func (s *Set) BackUp(shard int, done func(head []byte, rows disk.Export)) bool {
	if shard >= len(s.seats) || s.seats[shard] == nil || s.seats[shard].home == nil {
		return false
	}
	st := s.seats[shard]
	if st.home.full() || st.placement.OneCopy {
		return false
	}
	st.home.afterBarrier(s.env.Self(), func() { done(st.replica.Export(cluster.States)) })
	s.Settle()
	return true
}

// Restore is that of the shard's replica.
func (s *Set) Restore(shard int, head []byte, rows *bufio.Reader, stored func() error) error {
	return s.seat(shard).replica.Restore(head, rows, stored)
}
