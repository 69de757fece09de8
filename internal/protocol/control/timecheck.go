package control

import (
	"slices"
	"time"
)

// Once leastAnswers are in and only one voter owes its own, that one has lastAnswerWait more, or twice as long as they took.
const leastAnswers, lastAnswerWait = 3, 30 * ms

// timeCheck is a question to the other voters. Each answer was sent after it, so once all are in, this clock has made up for any standstill before it.
// One failed voter of five must not hold up verdicts until the view shows it. Leaving it out errs only if the other four have stood still together.
type timeCheck struct {
	stamp, asOf time.Duration // of the question, by the process's clock and by the cluster's
	owing       []string
	answers     int
	endsAt      time.Duration // without the last answer, or 0
	silent      string        // the voter that was left out, until it answers again
	checked     time.Duration
}

// CheckTime asks, unless a question is under way.
func (c *Control) CheckTime(now time.Duration) {
	k := &c.clock.check
	if c.advance(now); len(k.owing) > 0 && c.now-k.stamp < beat {
		return
	}
	k.stamp, k.asOf, k.owing, k.answers, k.endsAt = c.now, c.Now(c.now), k.owing[:0], 0, 0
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
	switch k.owing, k.answers = slices.Delete(k.owing, i, i+1), k.answers+1; {
	case len(k.owing) > 1, len(k.owing) == 1 && k.answers < leastAnswers:
	case len(k.owing) == 0, k.owing[0] == k.silent:
		k.end()
	default:
		k.endsAt = c.now + max(lastAnswerWait, 2*(c.now-k.stamp))
	}
}

func (k *timeCheck) end() { k.checked, k.owing, k.endsAt = k.asOf, k.owing[:0], 0 }

func (k *timeCheck) tick(now time.Duration) {
	if k.endsAt != 0 && now >= k.endsAt {
		k.silent = k.owing[0]
		k.end()
	}
}

// hear is due for any answer, however late. One whose time is later than this node's must not be left out.
func (k *timeCheck) hear(from string) {
	if from == k.silent {
		k.silent = ""
	}
	if len(k.owing) == 1 && from == k.owing[0] {
		k.endsAt = 0
	}
}

// TimeChecked is the cluster time before which no standstill of this clock has gone unnoticed.
func (c *Control) TimeChecked() time.Duration { return c.clock.check.checked }
