package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// logWait is for how long a deadline waits at most for a connector that is down or behind. It outlasts the handover from a dead
// member of a Kafka group, and keeps a timeout under 10 s late.
const logWait = 9 * time.Second

// keyThrough is the time up to which a key's deadlines may fire, for a timer that is due.
// A timely answer may lie in a log that no connector is reading just now, so beside one they also wait for a roll call.
func (h *home) keyThrough(key string, due time.Duration) time.Duration {
	through, view := h.env.Watermarks.OfKey(key), h.env.View
	entity, _ := cluster.SplitKey(key)
	if view.Format < cluster.SixthFormat || !slices.ContainsFunc(view.Connectors, func(c rulebook.Connector) bool { return c.MayLog(entity) }) {
		return through
	}
	heard := max(h.env.Watermarks.SendersHeard(key), h.env.Now-logWait)
	if heard < due {
		h.env.Watermarks.WantHeard(due)
	}
	return min(through, heard)
}

// heard says who may still hold a key's events, or has lost them.
func (h *home) heard(key string) cluster.Heard {
	entity, _ := cluster.SplitKey(key)
	heard := h.env.Watermarks.Heard(key)
	heard.Proofs = h.env.View.Proofs(entity)
	return heard
}
