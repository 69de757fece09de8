package shard

import (
	"bytes"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// coldMessages are acquisitions and commits that wait while their monitors are read from the
// disk, so that other keys need not. To the protocol, they are only slow in the network.
type coldMessages struct {
	waiting map[disk.Read][]parkedMessage
	bytes   int
}

// readInMemory reads the monitor that a message is about. If that or its tombstone is on the disk, it puts the message aside and reports false.
func (h *home) readInMemory(from cluster.NodeID, message []byte, m *monitorAt) bool {
	m.hash = replica.HashKey(m.key)
	if h.set.awaitsDisk(h.replica.Fetch(m.key), from, message) {
		return false
	}
	h.replica.ReadLatest(m.key, m.hash, &m.Record)
	return m.Version != 0 || !h.set.awaitsDisk(h.replica.FetchTombstone(m.key), from, message)
}

// awaitsDisk reports whether a message has been put aside until a read ends.
func (s *Set) awaitsDisk(read disk.Read, from cluster.NodeID, message []byte) bool {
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
