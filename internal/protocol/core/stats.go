package core

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// Stats returns a copy of the node's counts. It begins a meeting.
func (c *Core) Stats() request.Stats {
	c.meet()
	stats := c.env.Snapshot()
	stats.Commits, stats.EventsAcked, stats.HopsFrom = 0, 0, map[cluster.NodeID]uint64{}
	c.router.Describe(&stats.Internals)
	stats.EventsWaiting += uint64(c.held.events)
	stats.BeatStep, stats.ClockError = c.beat.Step(), c.control.ClockError()
	for _, l := range c.lanes {
		own := l.env.Snapshot()
		l.shards.Describe(&own.Internals)
		addCounts(reflect.ValueOf(&stats).Elem(), reflect.ValueOf(own))
	}
	slices.SortFunc(stats.Lags, func(a, b request.Lag) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(b.Owed, a.Owed)) })
	stats.Lags = slices.CompactFunc(stats.Lags, func(a, b request.Lag) bool { return a.Node == b.Node })
	if stats.Lanes = uint64(len(c.lanes)); c.spread {
		stats.SpreadLanes = stats.Lanes
	}
	return stats
}

// addCounts adds each number in more to the same one in sum, and joins their lists.
func addCounts(sum, more reflect.Value) {
	switch sum.Kind() {
	case reflect.Struct:
		for i := range sum.NumField() {
			addCounts(sum.Field(i), more.Field(i))
		}
	case reflect.Array:
		for i := range sum.Len() {
			addCounts(sum.Index(i), more.Index(i))
		}
	case reflect.Slice:
		sum.Set(reflect.AppendSlice(sum, more))
	case reflect.Map:
		for key, count := range more.Seq2() {
			if old := sum.MapIndex(key); old.IsValid() {
				count = reflect.ValueOf(old.Uint() + count.Uint())
			}
			sum.SetMapIndex(key, count)
		}
	case reflect.Float64:
		sum.SetFloat(sum.Float() + more.Float())
	case reflect.Int64:
		sum.SetInt(sum.Int() + more.Int())
	default:
		sum.SetUint(sum.Uint() + more.Uint())
	}
}

// EventsAcked is that of Stats, as of the last tick.
func (c *Core) EventsAcked() uint64 { return c.env.Stats.EventsAcked }

// shareTraffic tells the loop and each lane of the traffic of all. It needs a meeting.
func (c *Core) shareTraffic() {
	all := &c.env.Stats
	all.Commits, all.EventsAcked = 0, 0
	for _, l := range c.lanes {
		all.Commits, all.EventsAcked = all.Commits+l.env.Stats.Commits, all.EventsAcked+l.env.Stats.EventsAcked
	}
	for _, l := range c.lanes {
		l.env.OthersTraffic += c.env.Traffic() - l.env.Traffic()
	}
}

// noteOwed tells the control group how long each peer has owed any lane an answer. It needs a meeting.
func (c *Core) noteOwed() {
	if c.owed == nil {
		c.owed = map[cluster.NodeID]time.Duration{}
	}
	clear(c.owed)
	c.owing = c.owing[:0]
	for _, l := range c.lanes {
		for peer := range l.shards.Logs().Peers() {
			longest, known := c.owed[peer.Node]
			if c.owed[peer.Node] = max(longest, peer.Owed); !known {
				c.owing = append(c.owing, peer.Node)
			}
		}
	}
	for _, node := range c.owing {
		c.control.NoteOwed(node, c.owed[node])
	}
}

// StopHosts has this node store no more events: see host.Host.Stop. It begins a meeting.
func (c *Core) StopHosts() {
	for l := range c.visit() {
		l.host.Stop()
	}
}

// TraceSent is as in host.Host. It begins a meeting.
func (c *Core) TraceSent(key string) {
	for l := range c.visit() {
		l.host.TraceSent(key)
	}
}

// Untraced returns how long ago the oldest event arrived that the trace log may yet get. It begins a meeting.
func (c *Core) Untraced() time.Duration {
	oldest := c.heldSince()
	for l := range c.visit() {
		oldest = min(oldest, l.host.Untraced())
	}
	return c.env.Now - oldest
}

// Busy reports whether any event is still on its way to a commit. It begins a meeting.
func (c *Core) Busy() bool {
	c.meet()
	return len(c.notices)+c.held.events > 0 || slices.ContainsFunc(c.lanes, func(l *lane) bool { return l.env.Stats.EventsWaiting+l.env.Stats.EventsKept > 0 })
}
