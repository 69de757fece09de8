package monitor

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/model/event"
)

// fewSources is how many a frontier names even if some of them add nothing.
const fewSources = 32

// Frontier returns events, sorted by source, such that one which follows them has the past of one that follows all ready events.
// It has event.Lost too unless it is sure to follow every event of the key, since later rules may read any. The result is the caller's to keep.
func (m *Monitor) Frontier() (events []event.ID) {
	h := &m.history
	m.findNames()
	newestFirst := slices.SortedStableFunc(slices.Values(h.sources), func(a, b source) int { return cmp.Compare(b.last, a.last) })
	reached := make([]bitset.Row, (len(h.facts)+bitset.BandSize-1)/bitset.BandSize)
	hasStart := false // a start need not be a fact
	_, lacks := m.loss()
	leavesOut := lacks || m.cut.retired
	for _, s := range newestFirst {
		// To name an event that is not ready would keep its follower from ever being judged.
		if leavesOut = leavesOut || s.top > s.ready; s.ready == 0 || strings.HasPrefix(s.name, forebears) {
			continue
		}
		needed := len(h.sources) <= fewSources || s.unsureFrom != 0 || len(m.old.UncertaintyOf(s.last)) > 0 || h.blind
		if !hasStart && !m.isUnstarted(place{h.find(s.name), s.ready}) {
			hasStart, needed = true, true
		}
		for band := range reached {
			past := h.Through(s.last, band)
			needed = needed || !reached[band].Covers(&past)
			reached[band].Include(&past)
		}
		if needed || len(events) == 0 {
			events = append(events, event.ID{Source: strings.Clone(s.name), Seq: s.ready})
		} else {
			leavesOut = true
		}
	}
	for f := 0; f < len(h.facts) && !leavesOut; f++ {
		leavesOut = !bitset.Set(reached[f/bitset.BandSize][:]).Has(f % bitset.BandSize)
	}
	if leavesOut {
		events = append(events, event.Lost)
	}
	slices.SortFunc(events, func(a, b event.ID) int { return cmp.Compare(a.Source, b.Source) })
	return events
}

// Awaits reports whether some event is not ready, and has neither timed out nor been found to follow a dropped one.
func (m *Monitor) Awaits() bool { return m.waiting.count > m.waiting.closed }
