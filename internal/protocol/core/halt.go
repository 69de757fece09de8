package core

import (
	"bytes"

	"rove.example/rove/internal/base/limits"
)

// halt has the frames that came while the node was halted. They are those that have waited longest through a pause.
// If they were dropped, nodes that pause again and again would lose the same repeats each time.
type halt struct {
	frames [][]byte
	bytes  int
}

// halted reports whether all but the control group stands still, as if a pause of the process went on, since its time may be wrong.
func (c *Core) halted() bool { return c.control.DoubtsTime() }

func (h *halt) keep(frame []byte) {
	if h.bytes < limits.PeerQueueBytes {
		h.frames, h.bytes = append(h.frames, bytes.Clone(frame)), h.bytes+len(frame)
	}
}

// endHalt takes in the frames of a halt that is over.
func (c *Core) endHalt() {
	if len(c.halt.frames) == 0 || c.halted() {
		return
	}
	frames := c.halt.frames
	c.halt = halt{}
	for _, frame := range frames {
		_ = c.receive(frame) // a bad one is counted
	}
}
