package monitor

import (
	"math/bits"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// "window" and "since" hide some facts from a trigger. Which those are is worked out for each trigger, a block at
// a time, so it costs about as much as the facts in sight. See journal/windows-and-markers.md.

// timeline has the times, by a rule's window, of the facts that may match one of its terms.
type timeline struct {
	at      []time.Time // by fact
	untimed set
	// latest has for each block the latest time in it or before it.
	latest []time.Time
}

// dawn lies before any window.
var dawn = time.Time{}.Add(-Forever).Add(-Forever)

func (t *timeline) reset() { t.at, t.untimed, t.latest = t.at[:0], t.untimed[:0], t.latest[:0] }

// timeOr returns that of a fact, or another if it has none.
func (t *timeline) timeOr(f int, otherwise time.Time) time.Time {
	if t.untimed.has(f) {
		return otherwise
	}
	return t.at[f]
}

// timeOf returns the time of a pick for a term that has one.
func (m *Monitor) timeOf(term *rules.Term, p *pick) (at time.Time, known bool) {
	ev := &m.search.evaluator
	ev.Args = ev.Args[:0]
	for _, arg := range term.By.Args {
		ev.Args = append(ev.Args, p.value(arg.Path))
	}
	return ev.Instant(term.By)
}

// timelineOf brings a term's timeline up to date. It means nothing if the supervisor stops the work.
func (m *Monitor) timelineOf(term *rules.Term) *timeline {
	s, members := &m.search, m.matching(term, guardLayer, false)
	t := &s.notesOn(term, guardLayer, false).timeline
	defer s.excuse(s.evaluator.Work)
	for f := len(t.at); f < len(m.history.facts); f++ {
		if f == 0 {
			t.latest = append(t.latest, dawn)
		} else if f%blockSize == 0 {
			t.latest = append(t.latest, t.latest[f>>6-1])
		}
		at, known := dawn, true
		if members.facts.has(f) && !s.stopped() {
			var p pick
			m.pickFact(&p, term, f)
			at, known = m.timeOf(term, &p)
		}
		if t.at = append(t.at, at); !known {
			t.untimed.add(f)
		} else if at.After(t.latest[f>>6]) {
			t.latest[f>>6] = at
		}
	}
	return t
}

// windowStart returns the earliest time that the search's trigger sees, or dawn if that is not known.
func (m *Monitor) windowStart(rule *rules.Rule) (start time.Time, known bool) {
	at, known := m.timeOf(rule.When, &m.search.trigger)
	if !known {
		return dawn, false
	}
	return rule.Window.Start(at), true
}

// inWindow reports whether the search counts a pick as in sight of its trigger, as far as any window goes.
func (m *Monitor) inWindow(term *rules.Term, p *pick) bool {
	s := &m.search
	if term.By == nil {
		return true
	}
	end, endKnown := m.timeOf(s.plan.Scope.When, &s.trigger)
	if at, known := m.timeOf(term, p); known && endKnown {
		if shown := s.plan.Scope.Window.Shows(end, at); shown != rules.Unknown {
			return shown == rules.True
		}
	}
	s.unsure = true
	return !s.sure
}

// hide adds to a set the facts of a term that are out of sight of the search's trigger. With sure, it also
// adds those that may be. No fact below floor is left.
func (m *Monitor) hide(hidden *set, rule *rules.Rule, term *rules.Term, sure bool) (floor int) {
	s, blocks := &m.search, blocksFor(len(m.history.facts))
	*hidden = append(*hidden, make(set, max(0, blocks-len(*hidden)))...)
	s.evaluator.Work += int64(blocks)
	if rule.Window != nil {
		m.hideOld(*hidden, rule, term, sure)
	}
	if rule.Since != nil {
		m.hideFollowed(*hidden, m.matching(rule.Since, guardLayer, !sure))
	}
	members := m.matching(term, guardLayer, false).facts
	for floor < blocks && members[floor]&^(*hidden)[floor] == 0 {
		floor++
	}
	return floor * blockSize
}

func (m *Monitor) hideOld(hidden set, rule *rules.Rule, term *rules.Term, sure bool) {
	t, members := m.timelineOf(term), m.matching(term, guardLayer, false).facts
	end, known := m.timeOf(rule.When, &m.search.trigger)
	start := dawn
	if known {
		start = rule.Window.Start(end)
	}
	m.search.unsure = m.search.unsure || !known || len(t.untimed) > 0
	reached := known || !sure
	for block := len(members) - 1; block >= 0; block-- {
		var seen uint64
		if !sure {
			seen = t.untimed.word(block)
		}
		reached = reached && !t.latest[block].Before(start)
		for word := members[block] &^ t.untimed.word(block); reached && word != 0; word &= word - 1 {
			i, shown := bits.TrailingZeros64(word), rules.Unknown
			if known {
				shown = rule.Window.Shows(end, t.at[block<<6+i])
			}
			if m.search.unsure = m.search.unsure || shown == rules.Unknown; shown == rules.True || shown == rules.Unknown && !sure {
				seen |= 1 << i
			}
		}
		hidden[block] |= ^seen
	}
}

// hideFollowed adds the facts that some marker in the past of the search's trigger follows.
func (m *Monitor) hideFollowed(hidden set, markers *selection) {
	h, trigger := &m.history, m.search.trigger.fact
	switch {
	case markers.newest == none:
	case !h.large():
		hidden[0] |= m.smallPastOf(trigger) &^ m.orderedInSmall(&cursor{anchor: trigger, not: markers, apart: none})
	default:
		for band := 0; band*bandSize < int(markers.newest); band++ {
			var followed row
			h.gather(&followed, h.column(band, markers), m.linksTo(trigger))
			followed.include(new(hidden.row(band)))
			copy(hidden[band*bandBlocks:], followed[:])
		}
	}
}

// narrowTo makes a cursor over a term's facts leave out those that are surely out of sight. It returns those that may be.
func (m *Monitor) narrowTo(c *cursor, rule *rules.Rule, term *rules.Term) (doubtful set) {
	s := &m.search
	s.hidden, s.doubtful, s.unsure = s.hidden[:0], s.doubtful[:0], false
	c.floor = max(c.floor, m.hide(&s.hidden, rule, term, false))
	if c.skip, c.walks = s.hidden, 0; s.unsure {
		m.hide(&s.doubtful, rule, term, true)
	}
	return s.doubtful
}
