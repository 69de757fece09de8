package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
)

// A "within" runs from its trigger's origin, which is when the last event of the trigger's past was stored. That is the present fold, unless the
// trigger has waited for a note. So while a question is open, the state keeps when events came. Whatever a question holds up has an origin
// no earlier than that question's, so older times are not needed. See journal/deadlines-count-from-stored-arrivals.md.

// originStep rounds those times down, so that a busy source needs few.
const originStep = limits.DeadlineSlack / 4

// origin says that an event, and its source's later ones, have no earlier origin than a time. It names the source by a hash, since a cut renumbers them.
type origin struct {
	source, seq uint64
	at          time.Duration
}

// origins has for each source a list in which both seq and time rise.
type origins map[uint64][]origin

// split returns how many of a source's entries are for events up to a seq.
func (o origins) split(source, seq uint64) int {
	i, found := slices.BinarySearchFunc(o[source], seq, func(x origin, seq uint64) int { return cmp.Compare(x.seq, seq) })
	if found {
		i++
	}
	return i
}

func (o origins) of(source, seq uint64) time.Duration {
	if i := o.split(source, seq); i > 0 {
		return o[source][i-1].at
	}
	return 0
}

func (o origins) add(x origin) {
	if o.of(x.source, x.seq) >= x.at {
		return
	}
	list, from := o[x.source], o.split(x.source, max(x.seq, 1)-1)
	to := from
	for to < len(list) && list[to].at <= x.at {
		to++
	}
	o[x.source] = slices.Replace(list, from, to, x)
}

// askingSince returns when the oldest question arose that is open or being answered. It is 0 if origins are not kept.
func (m *Monitor) askingSince() time.Duration {
	if !m.keepsOrigins() {
		return 0
	}
	return max(min(m.questions.oldest(), cmp.Or(m.current.answering.since, Forever)), 1)
}

func (m *Monitor) keepsOrigins() bool {
	return len(m.questions.open) > 0 || m.current.answering.since != 0
}

// came returns when the event would have been here, with all that it has waited for, if no connector had held it.
func (c *arrival) came() time.Duration {
	if c.waited || c.held == 0 {
		return c.now
	}
	return max(c.now-c.held, 1)
}

// findOrigin is due for the current event once it is ready.
func (m *Monitor) findOrigin() {
	c := &m.current
	if c.origin = c.came(); c.answering.since == 0 {
		m.noteOrigin(c.origin)
		return
	}
	c.origin = max(c.answering.since, m.origins.of(xxhash.Sum64String(c.id.Source), c.id.Seq))
	for _, edge := range c.edges {
		c.origin = max(c.origin, m.origins.of(xxhash.Sum64String(m.history.id(edge).Source), edge.seq))
	}
	c.origin = min(c.origin, c.now)
	m.noteOrigin(c.origin)
}

// noteOrigin records that the current event has no earlier origin than a time.
func (m *Monitor) noteOrigin(at time.Duration) {
	if !m.keepsOrigins() || !m.fits(recordOverhead) {
		return
	}
	x := origin{xxhash.Sum64String(m.current.id.Source), m.current.id.Seq, at.Truncate(originStep)}
	if x.at > m.origins.of(x.source, x.seq) {
		m.commit(x.append(m.begin(tagOrigin)))
	}
}

func (x origin) append(b []byte) []byte {
	return codec.Uint(codec.Uint(codec.Fixed64(b, x.source), x.seq), x.at)
}

func (m *Monitor) decodeOrigins(r *codec.Reader, count int) {
	if m.origins == nil {
		m.origins = origins{}
	}
	for range count {
		m.origins.add(origin{r.Fixed64(), r.Uint(), decodeDeadline(r)})
	}
}

// compactOrigins keeps those that a question may still need.
func (m *Monitor) compactOrigins() {
	var kept []origin
	since := cmp.Or(m.askingSince(), Forever)
	for _, list := range m.origins {
		if i := slices.IndexFunc(list, func(x origin) bool { return x.at > since }); i >= 0 {
			kept = append(kept, list[i:]...)
		}
	}
	if len(kept) > 0 {
		slices.SortFunc(kept, func(a, b origin) int { return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.seq, b.seq)) })
		m.log = codec.AppendList(m.begin(tagOrigins), kept, func(b []byte, x origin) []byte { return x.append(b) })
	}
}

// soonestUnopened returns the earliest deadline that a trigger can get which waits for a note, or Forever.
func (m *Monitor) soonestUnopened() time.Duration {
	if !m.keepsOrigins() || m.waiting.triggers == 0 {
		return Forever
	}
	shortest := Forever
	for _, rule := range m.rules.Rules {
		if rule.Stated != nil {
			shortest = 0
		} else if rule.Waits() && !rule.Unlinked {
			shortest = min(shortest, rule.Within)
		}
	}
	return later(m.askingSince(), shortest)
}
