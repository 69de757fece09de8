package shard

import (
	"bytes"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/wire"
)

// coldMessages are summonses and commits that wait while their monitors are read from the
// disk, so that other keys need not. To the protocol, they are only slow in the network.
type coldMessages struct {
	waiting []parkedMessage
	bytes   int
}

// awaitsDisk reports whether a message for a home has been put aside. rest is what follows its route.
func (s *Set) awaitsDisk(h *home, from cluster.NodeID, message []byte, rest codec.Reader) bool {
	if kind := message[0]; kind != wire.KindSummon && kind != wire.KindCommit {
		return false
	}
	if h.replica.Fetch(rest.View()) || s.cold.bytes+len(message) > maxParked {
		return false
	}
	s.cold.waiting = append(s.cold.waiting, parkedMessage{from, bytes.Clone(message)})
	s.cold.bytes += len(message)
	return true
}

// ResumeFetched handles the messages whose monitors have been read. It is due in each turn.
func (s *Set) ResumeFetched() {
	waiting := s.cold.waiting
	s.cold.waiting = nil
	for _, p := range waiting {
		r := codec.NewReader(p.message[1:])
		if shard := wire.ReadRoute(&r).Shard; s.seats[shard] != nil && !s.seats[shard].replica.Fetch(r.View()) {
			s.cold.waiting = append(s.cold.waiting, p)
			continue
		}
		s.cold.bytes -= len(p.message)
		_ = s.Receive(p.from, p.message) // a malformed one changes nothing
	}
}
