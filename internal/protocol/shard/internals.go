package shard

import "rove.example/rove/internal/model/request"

// Describe fills in what the shards and their logs are doing.
func (s *Set) Describe(in *request.Internals) {
	logs := s.logs.Stats
	in.Elections, in.Takeovers, in.SpareEntries, in.CatchUpBytes = logs.Elections, logs.Takeovers, logs.SpareEntries, logs.CatchUpBytes
	in.ParkedBytes = uint64(s.parkedBytes + s.early.bytes + s.cold.bytes)
	for _, h := range s.homes {
		in.Uncommitted += uint64(h.replica.TailLen())
		for m := range h.log.Members() {
			if m.Answered && m.Level < m.Role {
				in.Copies++
			}
		}
	}
	for p := range s.logs.Peers() {
		in.Lags = append(in.Lags, request.Lag{Node: p.Node, Owed: p.Owed})
	}
}
