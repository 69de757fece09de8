package machine

import (
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

// PortionBytes is about the most verdicts that go in one commit, so that one key cannot hold up a node or overflow a frame.
const PortionBytes = 1 << 20

// AppendVerdicts drains the monitor's new verdicts onto b.
func AppendVerdicts(b []byte, m *monitor.Monitor) []byte {
	verdicts := m.Verdicts()
	for i := range verdicts {
		b = verdict.AppendBinary(b, &verdicts[i])
	}
	return b
}

// Describe fills in what a commit says of the monitor's state. c.Data is valid
// until the next call on m.
func Describe(c *wire.Commit, m *monitor.Monitor) {
	s := m.Summary()
	c.Deadline = s.Deadline
	if s.Ended {
		c.Flags |= wire.Ended
	}
	if s.Open || s.Waiting {
		c.Flags |= wire.Open
	}
	if s.Marked {
		c.Flags |= wire.Marked
	}
	state, keep := m.State()
	c.Keep, c.Data = keep, state[keep:]
	first, made := m.NewPieces()
	for i, piece := range made {
		c.Pieces = append(c.Pieces, wire.Piece{Number: first + i, Bytes: piece})
	}
}
