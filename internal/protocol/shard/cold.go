package shard

import (
	"bytes"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// coldMessages are acquisitions and commits that wait while their monitors are read from the
// disk, so that other keys need not. To the protocol, they are only slow in the network.
type coldMessages struct {
	waiting map[disk.Read][]parkedMessage
	bytes   int
}

// awaitsDisk reports whether a message for a home has been put aside. rest is what follows its route.
func (s *Set) awaitsDisk(h *home, from cluster.NodeID, message []byte, rest codec.Reader) bool {
	if kind := message[0]; kind != peerproto.KindAcquire && kind != peerproto.KindCommit {
		return false
	}
	read := h.replica.FetchOrTombstone(rest.View())
	if read == 0 || s.cold.bytes+len(message) > maxParked {
		return false
	}
	if s.cold.waiting == nil {
		s.cold.waiting = map[disk.Read][]parkedMessage{}
	}
	s.cold.waiting[read] = append(s.cold.waiting[read], parkedMessage{from, bytes.Clone(message)})
	s.cold.bytes += len(message)
	return true
}

// ResumeFetched handles the messages whose monitors have been read. It is due in each iteration.
func (s *Set) ResumeFetched() {
	for _, read := range s.disk.Fetched() {
		waiting := s.cold.waiting[read]
		delete(s.cold.waiting, read)
		for _, p := range waiting {
			s.cold.bytes -= len(p.message)
			_ = s.Receive(p.from, p.message) // a malformed one changes nothing
		}
	}
}
