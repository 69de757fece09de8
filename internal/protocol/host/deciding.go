package host

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
)

// deciding is the event types that can give a verdict under one set of rules.
type deciding struct {
	rules *rules.Set
	types []string
}

func (d *deciding) has(eventType string) bool {
	_, found := slices.BinarySearch(d.types, eventType)
	return found
}

// mayDecide guesses whether an operation's events will give a verdict. A wrong guess costs only time or a frame.
func (h *Host) mayDecide(s *resident) bool {
	d := &h.deciding
	if set := h.env.Rules(h.env.NewestRules()); set != d.rules {
		*d = deciding{set, set.DecidingTypes()}
	}
	return d.has(clientproto.EveryType) || slices.ContainsFunc(s.events, func(w waiting) bool { return d.has(w.event().Type) })
}
