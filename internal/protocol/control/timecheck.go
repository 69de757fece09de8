package control

import (
	"slices"
	"time"
)

// timeCheck is a question to the other voters. Each answer was sent after it, so once all are in, this clock has made up for any standstill before it.
type timeCheck struct {
	stamp, asOf time.Duration // of the question, by the process's clock and by the cluster's
	owing       []string
	checked     time.Duration
}

// CheckTime asks, unless a question is under way.
func (c *Control) CheckTime(now time.Duration) {
	k := &c.clock.check
	if c.advance(now); len(k.owing) > 0 && c.now-k.stamp < beat {
		return
	}
	k.stamp, k.asOf, k.owing = c.now, c.Now(c.now), k.owing[:0]
	for i := range c.state.Nodes {
		if n := &c.state.Nodes[i]; n.Voter && n.Working() && n.Incarnation != c.incarnation {
			k.owing = append(k.owing, n.Addr)
			c.send(kindClock, clockCheck{Asker: c.incarnation, Stamp: c.now}, n.Addr)
		}
	}
}

// noteChecked follows hearTime. An answer whose later time was not taken settles nothing.
func (c *Control) noteChecked(m *message) {
	k := &c.clock.check
	i := slices.Index(k.owing, m.From)
	if i < 0 || m.Standing != working || m.Time > c.agreedTime(c.now) {
		return
	}
	if k.owing = slices.Delete(k.owing, i, i+1); len(k.owing) == 0 {
		k.checked = k.asOf
	}
}

// TimeChecked is the cluster time before which no standstill of this clock has gone unnoticed.
func (c *Control) TimeChecked() time.Duration { return c.clock.check.checked }
