package monitor

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
)

// An event is unstarted if its entity has "starts", and it neither is nor follows such an event. Until the first start
// is ready all are, with no record. From then on the state has each source's last unstarted seq, if it has one.
// See journal/starts.md.

// isUnstarted is for a ready event, or for seq 0.
func (m *Monitor) isUnstarted(at place) bool {
	return len(m.rules.Starts) > 0 && (at.seq == 0 || m.flags&started == 0 || at.seq <= m.history.sources[at.source].unstartedTo)
}

// weighStart works out whether the current event, which is ready, is unstarted.
func (m *Monitor) weighStart() {
	c, h := &m.current, &m.history
	isStart := c.typ != nil && c.typ.Starts
	c.unstarted = !isStart && m.isUnstarted(place{c.at.source, c.at.seq - 1}) &&
		!slices.ContainsFunc(c.edges, func(edge place) bool { return !m.isUnstarted(edge) })
	switch {
	case isStart && m.flags&started == 0:
		for i := range h.sources {
			if ready := h.sources[i].ready; ready > 0 {
				m.commit(appendPlace(m.begin(tagUnstarted), place{i, ready}))
			}
		}
		m.raise(started)
	case c.unstarted && m.flags&started != 0:
		c.at.source = m.intern(c.id.Source)
		m.commit(appendPlace(m.begin(tagUnstarted), c.at))
	}
}

func (m *Monitor) decodeUnstarted(r *codec.Reader) {
	h, start := &m.history, m.offset(r)-1
	if source, seq := index(r, len(h.sources)), r.Uint(); source != none {
		if h.sources[source].unstartedTo != 0 {
			m.garbage += int(m.offset(r) - start)
		}
		h.sources[source].unstartedTo = seq
	}
}

func (m *Monitor) compactUnstarted() {
	for i, s := range m.history.sources {
		if s.unstartedTo != 0 {
			m.log = appendPlace(m.begin(tagUnstarted), place{i, s.unstartedTo})
		}
	}
}

func (m *Monitor) sayNoStart(rule *rules.Rule) {
	if m.isLate(rule) {
		m.out.Say(CameLate)
		return
	}
	separator := "it follows no "
	for _, name := range m.rules.Starts {
		m.out.Say(separator, wording.Clip(m.rules.Type(name).Label))
		separator = " or "
	}
	m.out.Say(", so the key may be older than its record")
}
