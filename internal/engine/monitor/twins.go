package monitor

import (
	"slices"
	"strings"

	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// The source of a record with an id has its partition, which gives its order. Its identity does not, so it may come again under another source.

// twinOf returns the event that a record with the same id has given in another partition of its topic.
func (m *Monitor) twinOf(e *event.Event) (event.ID, bool) {
	if !hasRecordID(e.Source) || event.IsSilent(e.Type) {
		return event.ID{}, false
	}
	own := processOf(e.Source)
	for _, process := range m.history.processesIn(own[:strings.LastIndexByte(own, '/')+1]) {
		if twin := (event.ID{Source: process + e.Source[len(own):], Seq: e.Seq}); process != own {
			if at, retired := m.locate(twin); m.arrived(at) || retired.has(twin.Seq) {
				return twin, true
			}
		}
	}
	return event.ID{}, false
}

func hasRecordID(source string) bool {
	if !event.IsUnnumbered(source) {
		return false
	}
	topic, _ := rulebook.ConnectedBy(source)
	return topic != ""
}

func (m *Monitor) locate(id event.ID) (at place, retired retiree) {
	if at = (place{m.history.find(id.Source), id.Seq}); at.source == none && m.cut.retired {
		retired = m.readRow(m.rowOf(sourceRows, id.Source))
	}
	return at, retired
}

// standInFor returns a silent event that follows e's twin, for the partition's later records to follow. It marks the key if the two differ.
func (m *Monitor) standInFor(e *event.Event, twin event.ID) (_ *event.Event, same bool) {
	again := *e
	again.ID = twin
	if at, retired := m.locate(twin); m.conflicts(&again, at, &retired) {
		m.mark(verdict.Conflict, "event "+wording.Name(twin)+" arrived again as "+wording.Name(e.ID)+" with another type, after or attrs; the first one stands")
		return nil, false
	}
	again.ID, again.Type, again.After = e.ID, event.JoinType, event.JoinIDs(e.After, []event.ID{twin})
	return &again, true
}

// processesIn lists in order the processes of the sources whose names have a prefix.
func (h *history) processesIn(prefix string) []string {
	var found []string
	note := func(name string) {
		if strings.HasPrefix(name, prefix) && !slices.Contains(found, processOf(name)) {
			found = append(found, processOf(name))
		}
	}
	if h.group() {
		for process := range h.byProcess {
			note(process)
		}
	} else {
		for i := range h.sources {
			note(h.sources[i].name)
		}
	}
	slices.Sort(found)
	return found
}
