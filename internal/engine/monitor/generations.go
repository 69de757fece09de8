package monitor

import (
	"iter"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// earlierGenerations appends the last known event of each earlier generation of a PROCESS#GENERATION source.
func (h *history) earlierGenerations(edges []place, name string) []place {
	process := processOf(name)
	for i := range h.generationsOf(process) {
		s := &h.sources[i]
		if s.top > 0 && isEarlier(s.name, name) {
			edges = append(edges, place{i, s.top})
		}
	}
	return edges
}

// earlierGenerations is that of the history, without the events that the first of another earlier generation waits for.
// Behind a gap, each would otherwise store an edge to all before it.
func (m *Monitor) earlierGenerations(edges []place, name string) []place {
	h, named := &m.history, len(edges)
	if edges = h.earlierGenerations(edges, name); m.waiting.count == 0 {
		return edges
	}
	var implied bitset.Set
	for _, generation := range edges[named:] {
		i := m.waiting.find(place{generation.source, 1})
		if i == none {
			continue
		}
		its := m.waiting.waiters[i].edges
		for edge, ok := its.next(m); ok; edge, ok = its.next(m) {
			if s := &h.sources[edge.source]; edge.seq >= s.top && isEarlier(s.name, h.sources[generation.source].name) {
				implied.Add(edge.source)
			}
		}
	}
	needed := slices.DeleteFunc(edges[named:], func(edge place) bool { return implied.Has(edge.source) })
	return edges[:named+len(needed)]
}

// doubtIfBehind returns a new event, or an unsure copy of it if its log went back, or if it takes an old key for new.
func (m *Monitor) doubtIfBehind(e *event.Event) *event.Event {
	if e.Unsure || !m.startsAgain(e) && (!e.Resumes || !m.logWentBack(e.Source, m.readRow(m.rowOf(processRows, processOf(e.Source))))) {
		return e
	}
	unsure := *e
	unsure.Unsure = true
	return &unsure
}

// startsAgain reports whether an event is the gate before a key's first record since a break, although the key has had one from that log.
// Its connector has only the record's type to tell a start by.
func (m *Monitor) startsAgain(e *event.Event) bool {
	if e.Type != event.JoinType {
		return false
	}
	process := processOf(e.Source)
	if !strings.HasPrefix(e.Source[len(process):], event.BreakGate) {
		return false
	}
	for i := range m.history.generationsOf(process) {
		if m.history.sources[i].top > 0 {
			return true
		}
	}
	return len(m.rowOf(processRows, process)) > 0
}

// logWentBack reports whether a new record comes after one with a higher offset. A connector sends a key's records in their order,
// so the broker has lost that one, or it was read under another mapping. Either way the offsets no longer give the key's order.
func (m *Monitor) logWentBack(source string, retired retiree) bool {
	later := isHigher(retired.heir, source)
	for i := range m.history.generationsOf(processOf(source)) {
		s := &m.history.sources[i]
		later = later || s.top > 0 && isHigher(s.name, source)
	}
	if !later {
		return false
	}
	topic, _ := rulebook.ConnectedBy(source)
	return topic != ""
}

// isEarlier reports whether a generation that is known, or else none, comes before another of its process.
func isEarlier(known, other string) bool {
	return known != other && (event.IsUnnumbered(other) || event.CompareGenerations(known, other) < 0)
}

// isHigher reports whether two generations have numbers, and the first has the higher.
func isHigher(a, b string) bool { return !event.IsUnnumbered(b) && event.CompareGenerations(a, b) > 0 }

// processOf returns a source's name up to its last "#", or nothing.
func processOf(name string) string { return name[:strings.LastIndexByte(name, '#')+1] }

// generationsOf yields the sources of a process.
func (h *history) generationsOf(process string) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !h.group() {
			for i := range h.sources {
				if name := h.sources[i].name; strings.HasPrefix(name, process) && processOf(name) == process && !yield(i) {
					return
				}
			}
			return
		}
		slices.Values(h.byProcess[process])(yield)
	}
}

// group brings byProcess up to date, and reports whether there are enough sources to keep that.
func (h *history) group() bool {
	if h.byName == nil {
		return false
	}
	if h.byProcess == nil {
		h.byProcess = map[string][]int{}
	}
	for ; h.grouped < len(h.sources); h.grouped++ {
		p := processOf(h.sources[h.grouped].name)
		h.byProcess[p] = append(h.byProcess[p], h.grouped)
	}
	return true
}
