package shard

import (
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// sendFrontier names events whose past has all that is committed of a key.
func (h *home) sendFrontier(a asker, key string) {
	if !h.knowsSuspects(key) || !h.resolveDoubt(key) {
		return
	}
	rec, answer := h.replica.Latest(key), peerproto.Frontier{}
	switch m := &h.set.monitor; {
	case rec.Version == 0 && !h.remembersExpiry(key):
		answer.Refusal = request.UnknownKey
	case rec.Version == 0 || rec.Flags&peerproto.Expired != 0:
		answer.Refusal = request.ExpiredKey
	case !h.load(key, &rec):
		return
	case m.Awaits() || m.Summary().Settling:
		answer.Refusal = request.PendingKey
	case !h.guard(key, func() { answer.Events = m.Frontier() }) || m.Lacks() || len(answer.Events) == 0:
		answer.Events = []event.ID{event.Lost}
	}
	encoded := answer.Append(nil)
	h.propose(&replica.Entry{Op: replica.Barrier})
	h.finishErrand(a, func() []byte { return encoded })
}
