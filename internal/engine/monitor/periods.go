package monitor

import (
	"math"
	"time"

	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/search"
)

// In a file or a replay, an instance stays open long after its time has run out in the log. Periods keep each
// event from being tried against all of those.

// period is some seconds since 1970, with both ends.
type period struct{ from, to int64 }

var allTime, noTime = period{math.MinInt64, math.MaxInt64}, period{math.MaxInt64, math.MinInt64}

// periodOf covers an event's own time. One that has none counts at any.
func periodOf(t time.Time) period {
	if t.IsZero() {
		return allTime
	}
	return period{t.Unix(), t.Unix()}
}

// allowed covers the times that an instance does not exclude. A connector's backlog may bring a trigger long after its answer.
func (m *Monitor) allowed(in instance.Instance) period {
	p := allTime
	if in.Time().IsZero() {
		return p
	}
	if p.to = in.Time().Add(in.Within()).Add(in.Lead()).Unix(); in.Rule().AnyOrder && m.instances.WallClock() == 0 && !m.rules.MayHaveBacklog() {
		p.from = in.Time().Add(-in.Within()).Unix()
	}
	return p
}

// periods has one for each block, which covers those of its facts.
type periods []period

func (all *periods) add(f int, p period) {
	for len(*all) <= f>>6 {
		*all = append(*all, noTime)
	}
	block := &(*all)[f>>6]
	*block = period{min(block.from, p.from), max(block.to, p.to)}
}

// skips reports whether no fact in the block of f, which an iterator has just given, meets a period. The iterator then leaves that block.
func (all periods) skips(c *search.Iterator, f int, p period) bool {
	if f>>6 >= len(all) || all[f>>6].from <= p.to && p.from <= all[f>>6].to {
		return false
	}
	c.TakeBlock(0)
	return true
}
