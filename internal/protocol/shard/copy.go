package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// copyBytesPerTick keeps copying, over all of a node's shards, near 25 MB/s.
	copyBytesPerTick = 512 << 10
	copyStretch      = 64 << 10
	// Among pieces a stretch may double this often, since one key can make a shard a thousand times the others.
	maxDoublings = 3
	// copyOverhead is what opening the tables costs, in the same unit.
	copyOverhead = 4 << 10
	copyResend   = 500 * time.Millisecond
)

// copyPlaces holds the members on one node that have a stretch on its way. A node that
// stores them more slowly than the budget sends them would otherwise fall seconds behind.
type copyPlaces [4]*member

// placeFor returns m's place, or else a free one, or -1.
func (p *copyPlaces) placeFor(m *member, now time.Duration) int {
	if i := slices.Index(p[:], m); i >= 0 {
		return i
	}
	return slices.IndexFunc(p[:], func(other *member) bool { return other == nil || now >= other.copyAt })
}

// fitStretch follows the answer that brings a copy to cursor. A quick one doubles the next stretch, and a slow one halves it.
func (m *member) fitStretch(cursor string, now time.Duration) {
	switch sentAt := m.copyAt - copyResend; {
	case !replica.AmongPieces(cursor):
		m.doublings = 0
	case now-sentAt < env.QuickAnswer:
		m.doublings = min(m.doublings+1, maxDoublings)
	default:
		m.doublings = max(m.doublings-1, 0)
	}
}

// sendCopy sends the next stretch of older data to a member that lacks it. New
// commits reach that member all the while.
func (h *home) sendCopy(m *member) {
	places := h.set.copying[m.node]
	place := places.placeFor(m, h.env.Now)
	cargo := env.Cargo{Kind: peerproto.KindCopy, Route: h.Route, ID: xxhash.Sum64String(m.cursor)}
	if h.set.copyBudget <= 0 || place < 0 || !h.env.Admits(m.node, cargo, m.stretchBytes) {
		return
	}
	if m.copyAt != 0 { // the last one got no answer
		m.doublings = 0
	}
	stretch := h.replica.ReadCopy(m.cursor, m.has, m.wants, max(copyStretch, min(copyStretch<<m.doublings, h.set.copyBudget)))
	h.set.copyBudget -= copyOverhead + len(stretch.Items)
	if m.stretchBytes = len(stretch.Items); !h.env.Admits(m.node, cargo, m.stretchBytes) {
		return
	}
	h.env.Ship(m.node, cargo, m.stretchBytes, func(b []byte) []byte { return stretch.Append(b, h.Route) })
	m.copyAt = h.env.Now + copyResend
	if len(stretch.Items) >= copyOverhead {
		places[place] = m
		h.set.copying[m.node] = places
	}
}
