package monitor

import (
	"cmp"
	"math"
	"time"

	"rove.example/rove/internal/engine/rules"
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

// allowed covers the times that the group does not exclude for a rule.
func (m *Monitor) allowed(g *instanceGroup, rule *rules.Rule) period {
	p, within := allTime, cmp.Or(g.stated, rule.Within)
	if g.triggered.IsZero() {
		return p
	}
	if p.to = g.triggered.Add(within).Unix(); rule.AnyOrder && m.wallClock == 0 && !m.expectsBacklog() {
		p.from = g.triggered.Add(-within).Unix()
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

// skips reports whether no fact in the block of f, which a cursor has just given, meets a period. The cursor then leaves that block.
func (all periods) skips(c *search.Cursor, f int, p period) bool {
	if f>>6 >= len(all) || all[f>>6].from <= p.to && p.from <= all[f>>6].to {
		return false
	}
	c.TakeBlock(0)
	return true
}
