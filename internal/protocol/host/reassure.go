package host

import (
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
)

// unsettledFor is how long after a change of a shard's members all hosts are taken to wait for it alike.
const unsettledFor = limits.Answer

// Reassure keeps the senders whose events wait for a shard that is failing over. No other node would serve them sooner, and hundreds
// that each went to a new one every second would keep its new leader behind. It is due in the ticks of a node that is not cut off.
func (h *Host) Reassure() {
	now := h.env.Now
	if now-h.reassuredAt < limits.StreamKeepAlive {
		return
	}
	for _, b := range h.residents.busy {
		s := b.resident
		if now-b.since < limits.StreamKeepAlive || now >= h.stalls.of(s.shard).unsettledUntil {
			continue
		}
		h.reassuredAt = now
		for i := range s.events {
			if sink, ok := s.events[i].batch.Sink.(request.Reassurer); ok {
				sink.Reassure()
			}
		}
	}
}
