package explain

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
)

// within returns the time that the rule allows the trigger.
func (q *inquiry) within() time.Duration {
	if q.rule.Stated == nil {
		return q.rule.Within
	}
	q.loadArgs(&q.rule.Stated.Check, pick{})
	within, _ := q.evaluator.Within(q.rule)
	return within
}

func (q *inquiry) withinText() string { return rules.FormatDuration(q.within()) }

// blameWithin is for a trigger that fails to state its time.
func (q *inquiry) blameWithin() {
	read := values(cmp.Or(q.rule.When.Name, "attrs"), q.rule.When.Paths, q.trigger)
	q.blame(schema.GuardFailed, "%v has no deadline, since %s is not a positive time of at most %s: %s.", q.trigger,
		clip(q.rule.Stated.Source, maxQuoted), rules.FormatDuration(q.rule.Within), cmp.Or(strings.Join(read, " and "), "it reads no attribute"))
}

// outOfTime reports whether an event's own time keeps it from counting for the trigger.
func (q *inquiry) outOfTime(v *vertex) bool {
	const parseWork = 100
	q.evaluator.Work += parseWork
	return q.trigger.event.Replayed && v.event.Replayed && q.rule.OutOfTime(q.trigger.event.Instant(), v.event.Instant(), q.within())
}

// seekAnswer says why nothing has answered the trigger of an expect rule.
func (q *inquiry) seekAnswer() {
	term, wanted := q.rule.Pattern.Chains[0][0].Term, "to follow it"
	if q.rule.AnyOrder {
		wanted = "to come"
	}
	if q.finding.Outcome == schema.Pending {
		cause := q.blame(schema.Awaiting, "%v waits for %s %s within %s.", q.trigger, term.Label, wanted, q.withinText())
		cause.Step, cause.After, cause.Within = term.Label, new(q.trigger.index), q.withinText()
	}
	v := q.nearestAnswer(term)
	if v == nil {
		q.blameAbsence(term, q.trigger.before, nil, q.trigger)
		return
	}
	q.mark(v, schema.AsOffender)
	switch {
	case slices.Contains(q.eventsOf(term).unknown, v):
		q.blame(schema.GuardFailed, "%v happened, but %s can't be evaluated for it: %s.", v, term.Label, guardValues(term, v))
	case !q.rule.AnyOrder && v.before(q.trigger):
		q.blame(schema.WrongOrder, "%v happened before %v, and the rule wants it after.", v, q.trigger).Link = &schema.Link{From: q.trigger.index, To: v.index}
	case !q.rule.AnyOrder && !q.trigger.before(v):
		q.blameLink(q.trigger, v)
	case v.stuck:
		q.blame(schema.Awaiting, "%v %s, but does not count until its own past has arrived.", v, q.placed())
	case !q.answers(v):
		q.picks = append(q.picks, pick{term, v})
		q.blameWhere()
	default:
		q.blameTime(v)
	}
}

// nearestAnswer returns the event that comes nearest to answering the trigger, or nil.
func (q *inquiry) nearestAnswer(term *rules.Term) *vertex {
	events := q.eventsOf(term)
	if q.rule.AnyOrder {
		return cmp.Or(q.latest(events.sure, q.notTrigger, q.answers), q.latest(events.sure, q.notTrigger), q.latest(events.unknown, q.notTrigger))
	}
	unlinked := func(v *vertex) bool { return !v.before(q.trigger) }
	return cmp.Or(q.earliest(events.sure, q.trigger.before), q.earliest(events.unknown, q.trigger.before),
		q.latest(events.possible, q.notTrigger, unlinked), q.latest(events.possible, q.notTrigger))
}

// placed says that an event is where the rule wants it.
func (q *inquiry) placed() string {
	if q.rule.AnyOrder {
		return "matches"
	}
	return "follows it"
}

// blameTime is for an event that nothing else keeps from counting.
func (q *inquiry) blameTime(v *vertex) {
	apart, side := v.event.Instant().Sub(q.trigger.event.Instant()), "later"
	if apart < 0 {
		side = "earlier"
	}
	switch {
	case q.outOfTime(v):
		q.blame(schema.Late, "%v %s, but its time is %v %s, which is not within %s.", v, q.placed(), apart.Abs(), side, q.withinText())
	case q.finding.Outcome != schema.Pending:
		q.blame(schema.Late, "%v %s, but was not ready within %s.", v, q.placed(), q.withinText())
	}
}

// answers reports whether an expect rule's "where" holds for its trigger and v.
func (q *inquiry) answers(v *vertex) bool {
	level := q.rule.Plans[0].Levels[0]
	return q.holds(level.Checks, pick{level.Term, v})
}

// holds reports whether checks that read only the trigger, totals and one other event are all true.
func (q *inquiry) holds(checks []rules.Check, other pick) bool {
	return !slices.ContainsFunc(checks, func(check rules.Check) bool {
		q.loadArgs(&check, other)
		return q.evaluator.Test(check.Condition) != rules.True
	})
}

// showCompletion marks the event with which an until rule became true.
func (q *inquiry) showCompletion() {
	_, last, _ := strings.Cut(q.finding.Message, monitor.BecameTrueWith)
	if _, named := q.readEvents(oneEvent, last); len(named) > 0 {
		q.mark(named[0], schema.AsStep)
	}
}

// showProgress says how far the totals of an until rule have come, and names an event that does not count.
func (q *inquiry) showProgress() {
	var read []string
	var last, late, unlinked *vertex
	q.totals = q.totals[:0]
	bound := map[string][]byte{q.rule.When.Name: rules.AttrsOf(q.trigger.event)}
	for _, total := range q.rule.Assertion.Totals {
		var subtotal rules.Subtotal
		for _, v := range q.eventsOf(total.Term).sure {
			q.evaluator.Work++
			switch {
			case v == q.trigger || v.stuck || v.before(q.trigger) || q.spent() || q.guardWithTies(total.Term, v, bound) != rules.True:
			case !q.trigger.before(v):
				unlinked = v
			case q.outOfTime(v):
				late = cmp.Or(late, v)
			case q.addKnown(total, &subtotal, v) && (last == nil || !v.At.Before(last.At)):
				last = v
			}
		}
		q.totals = append(q.totals, total.Result(&subtotal))
		read = append(read, clip(total.Source, maxQuoted)+" is "+describeResult(total, &subtotal))
	}
	q.cut = q.cut || q.spent()
	if q.finding.Outcome == schema.Pending {
		q.blame(schema.Awaiting, "%v waits for more events to follow it within %s.", q.trigger, q.withinText())
	}
	if last != nil && q.holds(q.rule.Assertion.Checks, pick{}) {
		q.blameTime(last)
		return
	}
	q.blameAssertion(read)
	if late != nil {
		q.mark(late, schema.AsOffender)
		q.blameTime(late)
	}
	if unlinked != nil {
		q.mark(unlinked, schema.AsOffender)
		q.blameLink(q.trigger, unlinked)
	}
}

// addKnown adds an event to a total of an until rule and marks it, and reports whether it counts.
func (q *inquiry) addKnown(total *rules.Total, subtotal *rules.Subtotal, v *vertex) bool {
	before := subtotal.Events()
	if total.Element != nil {
		q.loadArgs(total.Element, pick{total.Term, v})
	}
	q.evaluator.AddKnown(total, subtotal)
	if subtotal.Events() > before && before < maxMarked {
		q.mark(v, schema.AsStep)
	}
	return subtotal.Events() > before
}
