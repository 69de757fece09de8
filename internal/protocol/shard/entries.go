package shard

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// wholeOnceFrom is the size from which a home remembers that it has sent a member a state.
const wholeOnceFrom = 64 << 10

// needsWhole reports whether the member may lack the state that an entry builds on.
func (m *member) needsWhole() bool { return m.wants == cluster.States && m.has < cluster.States }

// owed returns the head of a message with all that the member has not acknowledged: the start, if it owes that.
func (h *home) owed(m *member) peerproto.Append {
	r := &h.replica
	a := peerproto.Append{Prev: max(r.Applied, m.acked), Commit: r.Applied}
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
func (h *home) sendEntries(m *member, a peerproto.Append) bool {
	r := &h.replica
	cargo, bytes, largest := env.Cargo{Kind: peerproto.KindAppend, Route: h.Route}, 0, 0
	first := int(a.Prev - r.Applied)
	older := h.allotOlder(m, first)
	for i := first; i < r.TailLen(); i++ {
		size := len(r.Encoded(i)) + older[i]
		if bytes += size; size > largest {
			largest, cargo.ID = size, r.Applied+uint64(i)
		}
	}
	if !h.env.Admits(m.node, cargo, bytes) {
		return false
	}
	h.set.sendBundle(m.contact)
	h.env.Ship(m.node, cargo, bytes, func(b []byte) []byte { return h.appendEntries(a.Append(b, h.Route), first, older) })
	return true
}

// appendEntries encodes the tail from a position on, with whole states where older has bytes.
func (h *home) appendEntries(b []byte, first int, older map[int]int) []byte {
	r := &h.replica
	for i := first; i < r.TailLen(); i++ {
		if older[i] > 0 {
			b = r.AppendWhole(b, i)
		} else {
			b = append(b, r.Encoded(i)...)
		}
	}
	return b
}

// allotOlder decides how many bytes of older state go to a member with the tail's entries, by position
// and from first on. It records in the member which entry carries each large state.
// A member takes entries only in order, so those that follow a whole state can build on it. That does not
// hold for an entry of an earlier epoch, which the member skips if it has committed it as a witness.
func (h *home) allotOlder(m *member, first int) map[int]int {
	if !m.needsWhole() {
		return nil
	}
	older := map[int]int{}
	for i := first; i < h.replica.TailLen(); i++ {
		e, index := h.replica.Entry(i), h.replica.Applied+uint64(i)+1
		at, sent := m.wholeAt[e.Key]
		if !sent && e.Epoch == h.Epoch && e.Keep+len(e.Data) >= wholeOnceFrom {
			if m.wholeAt == nil {
				m.wholeAt = map[string]uint64{}
			}
			m.wholeAt[own(e.Key)] = index
		}
		if e.Keep > 0 && (!sent || at >= index) {
			older[i] = e.Keep
		}
	}
	return older
}
