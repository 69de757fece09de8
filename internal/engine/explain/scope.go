package explain

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
)

// sight says what a rule's "window" and "since" hide from the trigger in hand.
type sight struct {
	end   time.Time // of the window
	timed bool
	// unmarked has the events of its past that no sure marker there follows.
	unmarked bitSet
	// hidden has each term's latest event of that past that is out of sight.
	hidden map[*rules.Term]*vertex
}

func (q *inquiry) timeOf(term *rules.Term, v *vertex) (time.Time, bool) {
	q.loadArgs(term.By, pick{term, v})
	return q.evaluator.Instant(term.By)
}

// narrow leaves the rule's terms only the events that are in sight of the trigger, until widen is called.
func (q *inquiry) narrow() (widen func()) {
	if q.rule == nil || q.trigger == nil || q.trigger.event == nil || !q.rule.Scoped() || q.spent() {
		return func() {}
	}
	q.sight = sight{unmarked: q.clearBefore(q.trigger, q.rule.Since), hidden: map[*rules.Term]*vertex{}}
	if q.rule.Window != nil {
		q.sight.end, q.sight.timed = q.timeOf(q.rule.When, q.trigger)
	}
	whole := map[*rules.Term]*termEvents{}
	for _, term := range q.rule.Demanded() {
		all := q.eventsOf(term)
		seen := func(list []*vertex) []*vertex {
			return slices.DeleteFunc(slices.Clone(list), func(v *vertex) bool { return q.hides(term, v) })
		}
		whole[term], q.terms[term] = all, &termEvents{sure: seen(all.sure), unknown: seen(all.unknown), refused: all.refused, possible: seen(all.possible)}
	}
	return func() {
		for term, all := range whole {
			q.terms[term], q.prefixes[term] = all, nil
		}
		q.sight = sight{}
	}
}

// hides reports whether an event of the trigger's past is out of its sight, and notes it if so.
func (q *inquiry) hides(term *rules.Term, v *vertex) bool {
	q.evaluator.Work += 4
	if !v.before(q.trigger) || in(q.sight.unmarked)(v) && !q.isTooOld(term, v) {
		return false
	}
	q.sight.hidden[term] = v
	return true
}

func (q *inquiry) isTooOld(term *rules.Term, v *vertex) bool {
	if !q.sight.timed {
		return false
	}
	at, known := q.timeOf(term, v)
	return known && q.rule.Window.Shows(q.sight.end, at) == rules.False
}

// markerAfter returns the latest of some markers that lies between an event and the trigger, or nil.
func (q *inquiry) markerAfter(v *vertex, markers []*vertex) *vertex {
	for _, x := range slices.Backward(markers) {
		if q.evaluator.Work++; v.before(x) && x.before(q.trigger) {
			return x
		}
	}
	return nil
}

// blameHidden reports whether a term has an event in the trigger's past that the rule does not see, and says so.
func (q *inquiry) blameHidden(term *rules.Term) bool {
	v := q.sight.hidden[term]
	switch {
	case v == nil:
		return false
	case in(q.sight.unmarked)(v):
		at, _ := q.timeOf(term, v)
		q.blame(schema.OutOfSight, "%v happened %v before %v by %s, and the rule sees only the last %v.",
			v, q.sight.end.Sub(at), q.trigger, clip(q.rule.Window.Source, maxQuoted), q.rule.Window.Last)
	default:
		marker := q.markerAfter(v, q.eventsOf(q.rule.Since).sure)
		q.mark(marker, schema.AsStep)
		q.blame(schema.OutOfSight, "%v happened before %v, and the rule sees only what has happened since.", v, marker)
	}
	q.mark(v, schema.AsOffender)
	return true
}

// blameUnknownSight reports whether it is unknown for some event of the trigger's past if the rule sees it, and says why.
func (q *inquiry) blameUnknownSight() bool {
	if q.sight.unmarked == nil {
		return false
	}
	for _, term := range q.rule.Demanded() {
		for _, v := range slices.Backward(q.eventsOf(term).possible) {
			if v.before(q.trigger) && !q.spent() && (q.blameUntimed(q.rule.When, q.trigger) || q.blameUntimed(term, v) || q.blameUnknownMarker(v)) {
				return true
			}
		}
	}
	return false
}

func (q *inquiry) blameUntimed(term *rules.Term, v *vertex) bool {
	if term.By == nil {
		return false
	}
	at, known := q.timeOf(term, v)
	if known && v != q.trigger && q.rule.Window.Shows(q.sight.end, at) == rules.Unknown {
		q.mark(v, schema.AsOffender)
		q.blame(schema.GuardFailed, "%v may or may not be in the window of %v, since a date has no time of day.", v, q.trigger)
		return true
	}
	if !known {
		if v != q.trigger {
			q.mark(v, schema.AsOffender)
		}
		q.blame(schema.GuardFailed, "%v has no time for the window: %s gives neither a timestamp nor seconds.", v, clip(q.rule.Window.Source, maxQuoted))
	}
	return !known
}

func (q *inquiry) blameUnknownMarker(v *vertex) bool {
	if q.rule.Since == nil {
		return false
	}
	x := q.markerAfter(v, q.eventsOf(q.rule.Since).unknown)
	if x != nil {
		q.mark(x, schema.AsOffender)
		q.blame(schema.GuardFailed, "%s can't be evaluated for %v, which came after %v: %s.", q.rule.Since.Label, x, v, guardValues(q.rule.Since, x))
	}
	return x != nil
}
