package shard

import (
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// answerCensus says how many monitors each entity has under each version of the rules: all of them, or else the live ones.
func (h *home) answerCensus(a asker, all bool) {
	if !h.replica.Indexed() { // it is asked again
		return
	}
	answer := peerproto.Surveyed{ID: a.id, Shards: []int{h.Shard}}
	for _, count := range h.replica.Counts() {
		m := peerproto.MonitorCount{EntityVersion: request.EntityVersion{Entity: count.Entity, Version: count.Rules}, N: count.Live()}
		if all {
			m.N = count.All()
		}
		if m.N > 0 {
			answer.Monitors = append(answer.Monitors, m)
		}
	}
	h.env.Out.Send(a.node, answer.Append(h.env.Out.Scratch()))
}
