package monitor

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// An event is unstarted if its entity has "starts", and it neither is nor follows such an event. Until the first start
// is ready all are, with no record. From then on the state has each source's last unstarted seq, if it has one.
// See journal/starts.md.

// isUnstarted is for a ready event, or for seq 0.
func (m *Monitor) isUnstarted(at place) bool {
	return len(m.rules.Starts) > 0 && (at.seq == 0 || m.flags&started == 0 || at.seq <= m.history.sources[at.source].unstartedTo)
}

// weighStart works out whether the current event, which is ready, is unstarted.
func (m *Monitor) weighStart() {
	c, h := &m.current, &m.history
	isStart := c.typ != nil && c.typ.Starts
	c.unstarted = !isStart && m.isUnstarted(place{c.at.source, c.at.seq - 1}) &&
		!slices.ContainsFunc(c.edges, func(edge place) bool { return !m.isUnstarted(edge) })
	switch {
	case isStart && m.flags&started == 0:
		for i := range h.sources {
			if ready := h.sources[i].ready; ready > 0 {
				m.commit(appendPlace(m.begin(tagUnstarted), place{i, ready}))
			}
		}
		m.raise(started)
	case c.unstarted && m.flags&started != 0:
		c.at.source = m.intern(c.id.Source)
		m.commit(appendPlace(m.begin(tagUnstarted), c.at))
	}
}

// keepsStarts reports whether each event that counts as started would do so under the new rules.
func (a *adoption) keepsStarts() bool {
	was, now := a.Old.Starts, a.New.Starts
	return len(now) == 0 || len(was) > 0 && !slices.ContainsFunc(was, func(name string) bool { return !slices.Contains(now, name) })
}

// findStarts otherwise has just those count as started that follow a start among the facts.
func (a *adoption) findStarts() {
	if a.keepsStarts() {
		return
	}
	h := &a.history
	switch {
	case !a.cut.retired:
	case a.format4:
		a.mark(verdict.NoStart, "the entity's starts came to this key after its first events, some of which may follow none")
	default:
		a.flags |= restarted
		a.cut.lineup++
	}
	a.flags &^= started
	for i := range h.sources {
		h.sources[i].unstartedTo = h.sources[i].ready
	}
	var steps, facts set
	for i := 1; i < len(h.steps); i++ {
		s, l := &h.steps[i], h.linksOf(int32(i))
		follows := slices.ContainsFunc(l.steps, func(parent int32) bool { return steps.has(int(parent)) })
		for block, word := range l.spelled {
			follows = follows || word&facts.word(block) != 0
		}
		if s.fact != none && a.isStart(int(s.fact)) {
			facts.add(int(s.fact))
		} else if !follows {
			continue
		}
		steps.add(i)
		if a.flags |= started; !s.detached {
			from := &h.sources[s.source]
			from.unstartedTo = min(from.unstartedTo, s.seq-1)
		}
	}
}

// isStart reports whether a fact is one for the new rules. One that matches no term may have got any type in an earlier adoption.
func (a *adoption) isStart(f int) bool {
	typ := a.typeOf(f)
	return slices.Contains(a.New.Starts, typ.Name) &&
		slices.ContainsFunc(a.format.keptOf(typ).Roles, func(r *rules.Role) bool { return a.markOf(f, r.Index) != 0 })
}

func (m *Monitor) decodeUnstarted(r *codec.Reader) {
	h, start := &m.history, m.offset(r)-1
	if source, seq := index(r, len(h.sources)), r.Uint(); source != none {
		if h.sources[source].unstartedTo != 0 {
			m.garbage += int(m.offset(r) - start)
		}
		h.sources[source].unstartedTo = seq
	}
}

func (m *Monitor) compactUnstarted() {
	for i, s := range m.history.sources {
		if s.unstartedTo != 0 {
			m.log = appendPlace(m.begin(tagUnstarted), place{i, s.unstartedTo})
		}
	}
}

func (m *Monitor) sayNoStart(rule *rules.Rule) {
	if m.isLate(rule) {
		m.out.say(CameLate)
		return
	}
	separator := "it follows no "
	for _, name := range m.rules.Starts {
		m.out.say(separator, clip(m.rules.Type(name).Label))
		separator = " or "
	}
	m.out.say(", so the key may be older than its record")
}
