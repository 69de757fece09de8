package host

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// deciding is the event types that can give a verdict under one set of rules.
type deciding struct {
	rules *rules.Set
	types []string
}

func includes(types []string, eventType string) bool {
	_, found := slices.BinarySearch(types, eventType)
	_, all := slices.BinarySearch(types, clientproto.EveryType)
	return found || all
}

func (h *Host) decidingTypes() *deciding {
	if set := h.env.Rules(h.env.NewestRules()); set != h.deciding.rules {
		h.deciding = deciding{set, set.DecidingTypes()}
	}
	return &h.deciding
}

func (h *Host) mayAnswer(e *event.Event) bool {
	types := h.env.AnswerTypes()
	return types == nil || includes(*types, e.Type)
}

// mayDecide guesses whether an operation's events will give a verdict. A wrong guess costs only time or a frame.
func (h *Host) mayDecide(s *resident) bool {
	types := h.decidingTypes().types
	return slices.ContainsFunc(s.events, func(w waiting) bool { return includes(types, w.event().Type) })
}
