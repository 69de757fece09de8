package monitor

import (
	"slices"

	"rove.example/rove/internal/model/event"
)

// HasPast reports whether the events that e names as its direct predecessors are ready. With pieces it may wrongly say no.
func (m *Monitor) HasPast(e *event.Event) bool {
	lacks := func(id event.ID) bool { return !m.history.isReady(place{m.history.find(id.Source), id.Seq}) }
	after, _ := pastOfEvent(e)
	return !m.HasPieces() && !e.IsAnswer() && !lacks(event.ID{Source: e.Source, Seq: e.Seq - 1}) && !slices.ContainsFunc(after, lacks)
}
