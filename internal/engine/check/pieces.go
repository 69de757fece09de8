package check

import (
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
)

// withPieces begins what the attic has of a monitor with pieces. No state begins with it.
const withPieces = 0

// pack returns all that the attic needs of a monitor that has been in memory since before its first piece.
func pack(m *monitor.Monitor) []byte {
	state, _ := m.State()
	if m.PieceCount() == 0 {
		return state
	}
	b := codec.Bytes([]byte{withPieces}, state)
	_, pieces := m.NewPieces()
	for _, piece := range pieces {
		b = codec.Bytes(b, piece)
	}
	return b
}

// unpack gives s what pack returned.
func (s *slot) unpack(packed []byte) error {
	if len(packed) == 0 || packed[0] != withPieces {
		s.data = append(s.data, packed...)
		return nil
	}
	r := codec.NewReader(packed[1:])
	s.own = new(monitor.Monitor)
	if err := s.own.Load(s.rules, s.key(), r.Bytes()); err != nil {
		return fmt.Errorf("loading the monitor of %s %q: %w", s.rules.Name, s.key(), err)
	}
	for number := 0; r.Len() > 0 && r.Err() == nil; number++ {
		s.own.PieceCache().Put(number, r.Bytes())
	}
	return r.Err()
}
