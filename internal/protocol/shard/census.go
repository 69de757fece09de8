package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

type asker struct {
	node cluster.NodeID
	id   uint64
}

// mostCounters bounds the questions that wait in a shard. The others are asked again.
const mostCounters = 64

// counter has asked how many monitors each version of the rules has. It waits until the tables hold the log through an index.
type counter struct {
	asker
	after uint64
	all   bool // or else only the live ones, by entity
}

// askCensus counts the live monitors.
func (h *home) askCensus(a asker) { h.addCounter(counter{asker: a}) }

// askUsage counts all monitors, for an asker that means to free versions before newest. One that can't be answered yet asks again.
//
// It begins with a barrier. Once that is committed, the tables have every monitor that was born before, and
// no leader of the shard will take a birth under a version older than the newest that this home had then.
func (h *home) askUsage(a asker, newest uint64) {
	if newest <= h.env.NewestRules() && h.addCounter(counter{a, h.replica.End() + 1, true}) {
		h.propose(&replica.Entry{Op: replica.Barrier})
	}
}

func (h *home) addCounter(c counter) (added bool) {
	if len(h.counters) == mostCounters || slices.ContainsFunc(h.counters, func(other counter) bool { return other.asker == c.asker }) {
		return false
	}
	h.counters = append(h.counters, c)
	return true
}

// answerCounters is due in each tick.
func (h *home) answerCounters() {
	if len(h.counters) == 0 || !h.log.AppliedInherited() || !h.replica.Indexed() {
		return
	}
	h.counters = slices.DeleteFunc(h.counters, func(c counter) bool {
		if h.replica.Applied() < c.after {
			return false
		}
		answer := peerproto.Surveyed{ID: c.id, Shards: []int{h.Shard}}
		for _, count := range h.replica.Counts() {
			m := peerproto.MonitorCount{EntityVersion: request.EntityVersion{Entity: count.Entity, Version: count.Rules}, N: count.Live()}
			if c.all {
				m.Entity, m.N = "", count.All()
			}
			if m.N > 0 {
				answer.Monitors = append(answer.Monitors, m)
			}
		}
		h.env.Out.Send(c.node, answer.Append(h.env.Out.Scratch()))
		return true
	})
}
