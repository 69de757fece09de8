package search

import (
	"math"
	"math/bits"
	"time"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// "window" and "since" hide some facts from a trigger. Which those are is worked out for each trigger, a block at
// a time, so it costs about as much as the facts in sight. See journal/windows-and-markers.md.

// Timeline has the times, by a rule's window, of the facts that may match one of its terms.
type Timeline struct {
	at      []time.Time // by fact
	untimed bitset.Set
	// latest has for each block the latest time in it or before it.
	latest []time.Time
}

// Dawn lies before any window.
var Dawn = time.Time{}.Add(-math.MaxInt64).Add(-math.MaxInt64)

func (t *Timeline) reset() { t.at, t.untimed, t.latest = t.at[:0], t.untimed[:0], t.latest[:0] }

// TimeOr returns that of a fact, or another if it has none.
func (t *Timeline) TimeOr(f int, otherwise time.Time) time.Time {
	if t.untimed.Has(f) {
		return otherwise
	}
	return t.at[f]
}

// MayReach reports whether a fact below limit may have no time, or none before start.
func (t *Timeline) MayReach(start time.Time, limit int) bool {
	return len(t.untimed) > 0 || !t.latest[(limit-1)>>6].Before(start)
}

// timeOf returns the time of a pick for a term that has one.
func (s *Search) timeOf(term *rules.Term, p *pick) (at time.Time, known bool) {
	ev := &s.Evaluator
	ev.Args = ev.Args[:0]
	for _, arg := range term.By.Args {
		ev.Args = append(ev.Args, p.value(arg.Path))
	}
	return ev.Instant(term.By)
}

// TimelineOf brings a term's timeline up to date. It means nothing if the supervisor stops the work.
func (s *Search) TimelineOf(term *rules.Term) *Timeline {
	members := s.Possible(term)
	t := &s.notesOn(term, Guard, false).timeline
	defer s.Excuse(s.Charged())
	for f := len(t.at); f < s.g.Facts(); f++ {
		if f == 0 {
			t.latest = append(t.latest, Dawn)
		} else if f%bitset.BlockSize == 0 {
			t.latest = append(t.latest, t.latest[f>>6-1])
		}
		at, known := Dawn, true
		if members.Facts().Has(f) && !s.Stopped() {
			var p pick
			s.pickFact(&p, term, f)
			at, known = s.timeOf(term, &p)
		}
		if t.at = append(t.at, at); !known {
			t.untimed.Add(f)
		} else if at.After(t.latest[f>>6]) {
			t.latest[f>>6] = at
		}
	}
	return t
}

// WindowStart returns the earliest time that the search's trigger sees, or Dawn if that is not known.
func (s *Search) WindowStart(rule *rules.Rule) (start time.Time, known bool) {
	at, known := s.timeOf(rule.When, &s.trigger)
	if !known {
		return Dawn, false
	}
	return rule.Window.Start(at), true
}

// inWindow reports whether the search counts a pick as in sight of its trigger, as far as any window goes.
func (s *Search) inWindow(term *rules.Term, p *pick) bool {
	if term.By == nil {
		return true
	}
	end, endKnown := s.timeOf(s.plan.Scope.When, &s.trigger)
	if at, known := s.timeOf(term, p); known && endKnown {
		if shown := s.plan.Scope.Window.Shows(end, at); shown != rules.Unknown {
			return shown == rules.True
		}
	}
	s.unsure = true
	return !s.sure
}

// hide adds to a set the facts of a term that are out of sight of the search's trigger. With sure, it also
// adds those that may be. No fact below floor is left.
func (s *Search) hide(hidden *bitset.Set, rule *rules.Rule, term *rules.Term, sure bool) (floor int) {
	blocks := bitset.BlocksFor(s.g.Facts())
	*hidden = append(*hidden, make(bitset.Set, max(0, blocks-len(*hidden)))...)
	s.Charge(blocks)
	if rule.Window != nil {
		s.hideOld(*hidden, rule, term, sure)
	}
	if rule.Since != nil {
		s.g.AddFollowed(*hidden, s.trigger.fact, s.Matching(rule.Since, Guard, !sure))
	}
	members := s.Possible(term).Facts()
	for floor < blocks && members[floor]&^(*hidden)[floor] == 0 {
		floor++
	}
	return floor * bitset.BlockSize
}

func (s *Search) hideOld(hidden bitset.Set, rule *rules.Rule, term *rules.Term, sure bool) {
	t, members := s.TimelineOf(term), s.Possible(term).Facts()
	end, known := s.timeOf(rule.When, &s.trigger)
	start := Dawn
	if known {
		start = rule.Window.Start(end)
	}
	s.unsure = s.unsure || !known || len(t.untimed) > 0
	reached := known || !sure
	for block := len(members) - 1; block >= 0; block-- {
		var seen uint64
		if !sure {
			seen = t.untimed.Word(block)
		}
		reached = reached && !t.latest[block].Before(start)
		for word := members[block] &^ t.untimed.Word(block); reached && word != 0; word &= word - 1 {
			i, shown := bits.TrailingZeros64(word), rules.Unknown
			if known {
				shown = rule.Window.Shows(end, t.at[block<<6+i])
			}
			if s.unsure = s.unsure || shown == rules.Unknown; shown == rules.True || shown == rules.Unknown && !sure {
				seen |= 1 << i
			}
		}
		hidden[block] |= ^seen
	}
}

// narrowTo makes an iterator over a term's facts leave out those that are surely out of sight. It returns those that may be.
func (s *Search) narrowTo(c *Iterator, rule *rules.Rule, term *rules.Term) (doubtful bitset.Set) {
	s.hidden, s.doubtful, s.unsure = s.hidden[:0], s.doubtful[:0], false
	c.From(s.hide(&s.hidden, rule, term, false))
	c.Skip(s.hidden)
	if c.NoWalks(); s.unsure {
		s.hide(&s.doubtful, rule, term, true)
	}
	return s.doubtful
}
