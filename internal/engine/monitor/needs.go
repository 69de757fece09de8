package monitor

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// The most events that Needs lists from one source, and from all.
const (
	maxNeedsOfSource = 64
	maxNeeds         = 4096
)

// Needs lists the missing events that the monitor waits for, sorted. Of a gap of more than 64 events it
// gives the start and the end, and a Portion may leave more out. The result is the caller's to keep.
func (m *Monitor) Needs() []event.ID {
	if m.waiting.count == 0 {
		return nil
	}
	var needs []event.ID
	highest, room := m.highestNeeded(), cmp.Or(m.portion, math.MaxInt)
	for i, s := range m.history.sources {
		if first, _, found := m.history.lapsedBefore(place{i, highest[i]}); found { // later ones would be of no use
			highest[i] = first.seq - 1
		}
		listed := 0
		for seq := s.ready; seq < highest[i] && len(needs) < maxNeeds && room > 0; {
			seq++
			if listed == maxNeedsOfSource-1 {
				seq = highest[i]
			}
			if !m.arrived(place{i, seq}) {
				source := strings.Clone(m.history.id(place{i, seq}).Source)
				needs, listed, room = append(needs, event.ID{Source: source, Seq: seq}), listed+1, room-len(source)
			}
		}
	}
	slices.SortStableFunc(needs, func(a, b event.ID) int { return cmp.Compare(a.Source, b.Source) })
	return needs
}

// highestNeeded has for each source the highest seq that a waiter follows. Each source's next event comes first, since the others wait for that.
func (m *Monitor) highestNeeded() []uint64 {
	highest := make([]uint64, len(m.history.sources))
	for _, next := range [...]bool{true, false} {
		for _, w := range m.waiting.waiters {
			if w.left || next != (w.at.seq == m.history.readyCount(w.at.source)+1) {
				continue
			}
			highest[w.at.source] = max(highest[w.at.source], w.at.seq-1)
			if w.edges.piece != none && m.portionFull() {
				continue
			}
			for edge, ok := w.edges.next(m); ok; edge, ok = w.edges.next(m) {
				highest[edge.source] = max(highest[edge.source], edge.seq)
			}
		}
	}
	return highest
}
