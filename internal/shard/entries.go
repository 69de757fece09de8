package shard

import (
	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
	"rove.example/rove/internal/wire"
)

// wholeOnceFrom is the size from which a home remembers that it has sent a member a state.
const wholeOnceFrom = 64 << 10

// needsWhole reports whether the member may lack the state that an entry builds on.
func (m *member) needsWhole() bool { return m.wants == cluster.States && m.has < cluster.States }

// owed returns the head of a message with all that the member has not acknowledged: the start, if it owes that.
func (h *home) owed(m *member) wire.Append {
	r := &h.replica
	a := wire.Append{Prev: max(r.Applied, m.acked), Commit: r.Applied}
	if !m.started {
		a.Wants, a.PrevEpoch = m.wants, r.AppliedEpoch
	}
	return a
}

// sendTail does nothing if the tail is bulk that has to wait.
func (h *home) sendTail(m *member) {
	if h.sendEntries(m, h.owed(m)) {
		m.sentAt, m.withheld = h.env.Now, false
	}
}

// sendEntries sends the tail from a.Prev on, and reports false if it is bulk that has to wait.
func (h *home) sendEntries(m *member, a wire.Append) bool {
	r := &h.replica
	cargo, bytes, largest := machine.Cargo{Kind: wire.KindAppend, Route: h.Route}, 0, 0
	for i := int(a.Prev - r.Applied); i < r.TailLen(); i++ {
		size := len(r.Encoded(i)) + h.lacks(m, i)
		if bytes += size; size > largest {
			largest, cargo.ID = size, r.Applied+uint64(i)
		}
	}
	if !h.env.Admits(m.node, cargo, bytes) {
		return false
	}
	h.set.sendBundle(m.contact)
	h.env.Ship(m.node, cargo, bytes, func(b []byte) []byte { return h.appendEntries(a.Append(b, h.Route), m, a.Prev) })
	return true
}

// appendEntries encodes the tail after an index, for a member.
func (h *home) appendEntries(b []byte, m *member, prev uint64) []byte {
	r := &h.replica
	for i := int(prev - r.Applied); i < r.TailLen(); i++ {
		if h.lacks(m, i) > 0 {
			b = r.AppendWhole(b, i)
		} else {
			b = append(b, r.Encoded(i)...)
		}
	}
	return b
}

// lacks returns how many bytes of older state must go to a member with the tail's entry at a position.
// A member takes entries only in order, so those that follow a whole state can build on it. That does not
// hold for an entry of an earlier epoch, which the member skips if it has committed it as a witness.
func (h *home) lacks(m *member, position int) int {
	if !m.needsWhole() || m.node == h.env.Self() {
		return 0
	}
	e, index := h.replica.Entry(position), h.replica.Applied+uint64(position)+1
	switch at, sent := m.wholeAt[e.Key]; {
	case sent && at < index:
		return 0
	case !sent && e.Epoch == h.Epoch && e.Keep+len(e.Data) >= wholeOnceFrom:
		if m.wholeAt == nil {
			m.wholeAt = map[string]uint64{}
		}
		m.wholeAt[own(e.Key)] = index
	}
	return e.Keep
}
