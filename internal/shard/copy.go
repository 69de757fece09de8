package shard

import "time"

const (
	// copyBytesPerTick keeps copying, over all of a node's shards, near 25 MB/s.
	copyBytesPerTick = 512 << 10
	copyStretch      = 64 << 10
	// copyOverhead is what opening the tables costs, in the same unit.
	copyOverhead = 4 << 10
	copyResend   = 500 * time.Millisecond
)

// sendCopy sends the next stretch of older data to a member that lacks it. New
// commits reach that member all the while.
func (h *home) sendCopy(m *member) {
	if h.set.copyBudget <= 0 {
		return
	}
	stretch := h.replica.ReadCopy(m.cursor, m.has, m.wants, copyStretch)
	h.env.Out.Send(m.node, stretch.Append(h.env.Out.Scratch(), h.Route))
	h.set.copyBudget -= copyOverhead + len(stretch.Items)
	m.copyAt = h.env.Now + copyResend
}
