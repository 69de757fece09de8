package monitor

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/event"
)

// The most events that Needs lists from one source, and from all.
const (
	maxNeedsOfSource = 64
	maxNeeds         = 4096
)

// Needs lists the missing events that the monitor waits for, sorted. Of a gap of more than
// 64 events it gives the start and the end. The result is the caller's to keep, and means nothing if m then Lacks a piece.
func (m *Monitor) Needs() []event.ID {
	if m.waiting.count == 0 || !m.findNames() {
		return nil
	}
	highest := make([]uint64, len(m.history.sources))
	for _, w := range m.waiting.waiters {
		if w.left {
			continue
		}
		highest[w.at.source] = max(highest[w.at.source], w.at.seq-1)
		for edge, ok := w.edges.next(m); ok; edge, ok = w.edges.next(m) {
			highest[edge.source] = max(highest[edge.source], edge.seq)
		}
	}
	var needs []event.ID
	for i, s := range m.history.sources {
		listed := 0
		for seq := s.ready; seq < highest[i] && len(needs) < maxNeeds; {
			if seq++; listed == maxNeedsOfSource-1 {
				seq = highest[i]
			}
			if !m.arrived(place{i, seq}) {
				needs, listed = append(needs, event.ID{Source: strings.Clone(s.name), Seq: seq}), listed+1
			}
		}
	}
	slices.SortStableFunc(needs, func(a, b event.ID) int { return cmp.Compare(a.Source, b.Source) })
	return needs
}
