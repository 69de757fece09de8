package host

import (
	"slices"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

func includes(types []string, eventType string) bool {
	const few = 16 // most of which differ in length
	if len(types) <= few {
		return slices.ContainsFunc(types, func(t string) bool { return t == eventType || t == clientproto.EveryType })
	}
	_, found := slices.BinarySearch(types, eventType)
	_, all := slices.BinarySearch(types, clientproto.EveryType)
	return found || all
}

func (h *Host) mayAnswer(e *event.Event) bool {
	types := h.env.AnswerTypes()
	return types == nil || includes(*types, e.Type)
}
