package host

import (
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
)

// unsettledFor is how long after a change of a shard's members all hosts are taken to wait for it alike.
const unsettledFor = limits.Answer

// unsettled knows the shards whose members have lately changed.
type unsettled struct {
	shards      []lastChange
	reassuredAt time.Duration
}

type lastChange struct {
	epoch uint64
	until time.Duration
}

func (u *unsettled) viewChanged(leaders []env.Leader, now time.Duration) {
	known := len(u.shards) == len(leaders)
	if !known {
		u.shards = make([]lastChange, len(leaders))
	}
	for i := range leaders {
		s := &u.shards[i]
		if known && s.epoch != leaders[i].Epoch {
			s.until = now + unsettledFor
		}
		s.epoch = leaders[i].Epoch
	}
}

// Reassure keeps the senders whose events wait for a shard that is failing over. No other node would serve them sooner, and hundreds
// that each went to a new one every second would keep its new leader behind. It is due in the ticks of a node that is not cut off.
func (h *Host) Reassure() {
	u, now := &h.unsettled, h.env.Now
	if now-u.reassuredAt < limits.StreamKeepAlive {
		return
	}
	for _, b := range h.residents.busy {
		s := b.resident
		if now-b.since < limits.StreamKeepAlive || now >= u.shards[s.shard].until {
			continue
		}
		u.reassuredAt = now
		for i := range s.events {
			if sink, ok := s.events[i].batch.Sink.(request.Reassurer); ok {
				sink.Reassure()
			}
		}
	}
}
