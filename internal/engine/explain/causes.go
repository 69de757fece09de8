package explain

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// seekMatch builds the nearest thing to a match in the trigger's past, and blames each step that fails.
// If none does, only "where" can have stood in the way.
func (q *inquiry) seekMatch() {
	if chains := q.rule.Pattern.Chains; q.pickMatch(chains) {
		for _, p := range q.picks {
			q.mark(p.vertex, schema.AsStep)
		}
	} else {
		for _, chain := range chains {
			q.walkBack(chain)
		}
	}
	if len(q.finding.Causes) == 0 && q.rule.Pattern.Concurrent {
		q.seekRace()
	}
	if len(q.finding.Causes) == 0 {
		q.seekBarrier()
	}
	switch {
	case q.spent():
		q.finding.Causes = q.finding.Causes[:0]
		q.blame(schema.Undetermined, "This key has too many combinations of events to look into.")
	case len(q.finding.Causes) > 0:
	case q.rule.Where != nil:
		q.blameWhere()
	default:
		q.blame(schema.Undetermined, "The events shown have a match, so they are not those that the monitor checked.")
	}
}

// walkBack gives each step of a chain an event, from the last step to the first.
func (q *inquiry) walkBack(chain rules.Chain) {
	target := q.trigger
	for k, step := range slices.Backward(chain) {
		candidates, reaches := q.spareFor(step.Term), in(q.clearBefore(target, step.Not))
		v := cmp.Or(q.latest(candidates, reaches, q.prefix(chain[:k+1])), q.latest(candidates, reaches))
		switch {
		case v == nil:
			v = q.blameStep(step, candidates, target)
		case q.trigger.before(v): // it leads to a later step that is itself too late
			q.blameLateness(v)
			q.mark(v, schema.AsOffender)
		default:
			q.mark(v, schema.AsStep)
		}
		if v != nil {
			q.picks, target = append(q.picks, pick{step.Term, v}), v
		}
	}
}

// seekBarrier looks between the picks, of which each step has one, for an event of a "not" term that reads them.
func (q *inquiry) seekBarrier() {
	bound, picked := map[string][]byte{q.rule.When.Name: rules.AttrsOf(q.trigger.event)}, map[*rules.Term]*vertex{}
	for _, p := range q.picks {
		bound[p.term.Name], picked[p.term] = rules.AttrsOf(p.event), p.vertex
	}
	for _, chain := range q.rule.Pattern.Chains {
		to := q.trigger
		for _, step := range slices.Backward(chain) {
			from := picked[step.Term]
			if step.Not.Tied() && from != nil {
				q.blameBarrier(step.Not, from, to, bound)
			}
			to = cmp.Or(from, to)
		}
	}
}

func (q *inquiry) blameBarrier(not *rules.Term, from, to *vertex, bound map[string][]byte) {
	for _, x := range q.eventsOf(not).possible {
		q.evaluator.Work++
		if !from.before(x) || !x.before(to) {
			continue
		}
		switch truth := q.guardWithTies(not, x, bound); {
		case truth == rules.True:
			q.blame(schema.Intervened, "%v came between %v and %v.", x, from, to)
		case truth == rules.Unknown && q.finding.Reason == verdict.RuleError.String():
			q.blame(schema.GuardFailed, "%s can't be evaluated for %v, which came between %v and %v.", not.Label, x, from, to)
		default:
			continue
		}
		q.mark(x, schema.AsOffender)
		return
	}
}

// blameStep says why no event of a step leads to target, and returns the one that comes nearest, if any.
func (q *inquiry) blameStep(step rules.Step, candidates []*vertex, target *vertex) *vertex {
	if v := q.latest(candidates, in(target.past())); v != nil {
		x := q.eventsOf(step.Not).sure
		between := x[slices.IndexFunc(x, func(x *vertex) bool { return v.before(x) && x.before(target) })]
		q.mark(v, schema.AsStep)
		q.mark(between, schema.AsOffender)
		q.blame(schema.Intervened, "%v came between %v and %v.", between, v, target)
		return v
	}
	if q.latest(candidates, q.inTriggersPast) == nil && q.blameHidden(step.Term) {
		return nil
	}
	unlinked := func(v *vertex) bool { return v != q.trigger && !v.hazy && !target.hazy && !target.before(v) }
	v := cmp.Or(
		q.latest(candidates, q.inTriggersPast, unlinked), q.earliest(candidates, q.inTriggersPast),
		q.latest(candidates, unlinked), q.earliest(candidates, target.before), q.latest(candidates, q.notTrigger))
	switch {
	case v == nil:
		q.blameAbsence(step.Term, q.inTriggersPast, target, nil)
		return nil
	case q.trigger.before(v):
		q.blameLateness(v)
	case target.before(v):
		q.blame(schema.WrongOrder, "%v happened after %v, and the rule wants it before.", v, target).Link = &schema.Link{From: v.index, To: target.index}
	default:
		q.blameLink(v, target)
	}
	q.mark(v, schema.AsOffender)
	return v
}

func (q *inquiry) blameLateness(v *vertex) {
	q.blame(schema.Afterwards, "%v happened afterwards: it follows %v.", v, q.trigger)
}

// blameLink is for two events that the graph does not order, where from should precede to.
func (q *inquiry) blameLink(from, to *vertex) {
	if from.hazy || to.hazy {
		q.blame(schema.Undetermined, "%v and %v both happened, but their order is not known: part of their past is absent.", from, to)
		return
	}
	q.blame(schema.Unlinked, "%v and %v both happened, but no context links them. The link is missing from %s to %s.",
		from, to, from.source(), to.source()).Link = &schema.Link{From: from.index, To: to.index}
}

// blameAbsence is for a term with no event to spare. Of those that fail its guard, it prefers one that is well placed.
// The rule wants it just before one event, or else after one.
func (q *inquiry) blameAbsence(term *rules.Term, wellPlaced func(*vertex) bool, before, after *vertex) {
	events := q.eventsOf(term)
	name := term.Label
	if len(events.possible) > 0 {
		name = "another " + name
	}
	switch v := cmp.Or(q.latest(events.refused, wellPlaced), q.latest(events.refused, q.notTrigger)); {
	case v != nil:
		q.mark(v, schema.AsOffender)
		q.blame(schema.GuardFailed, "%v happened, but it is not %s: %s.", v, term.Label, guardValues(term, v))
	case q.finding.Outcome == schema.Pending:
	case q.whole:
		cause := q.blame(schema.NeverHappened, "%s never happened: the key has no such event so far.", name)
		if cause.Step = name; before != nil {
			cause.Before = new(before.index)
		} else {
			cause.After = new(after.index)
		}
	default:
		q.blame(schema.Undetermined, "%s is not among the events shown. It may be one of those that are absent.", name)
	}
}

// seekRace looks for two concurrent events for "a || b", given a pick for each.
func (q *inquiry) seekRace() {
	a, b := q.picks[0], q.picks[1]
	q.picks = q.picks[:0]
	for _, first := range slices.Backward(q.eventsOf(a.term).possible) {
		if !q.inTriggersPast(first) || q.spent() {
			continue
		}
		races := func(v *vertex) bool { return v != first && !v.before(first) && !first.before(v) }
		if second := q.latest(q.eventsOf(b.term).possible, q.inTriggersPast, races); second != nil {
			q.picks, q.finding.Marks = append(q.picks, pick{a.term, first}, pick{b.term, second}), q.finding.Marks[:1]
			return
		}
	}
	if b.before(a.vertex) {
		a, b = b, a
	}
	q.mark(a.vertex, schema.AsOffender)
	q.mark(b.vertex, schema.AsOffender)
	q.blame(schema.WrongOrder, "%v happened before %v, and the rule wants them concurrent.", a.vertex, b.vertex)
}

// blameWhere shows what "where" read of the picks.
func (q *inquiry) blameWhere() {
	var read []string
	picks := append(slices.Clone(q.picks), pick{q.rule.When, q.trigger})
	slices.SortFunc(picks, func(a, b pick) int { return a.index - b.index })
	for _, p := range picks {
		if len(p.term.Paths) > 0 {
			read = append(read, strings.Join(values(p.term.Name, p.term.Paths, p.vertex), " and ")+" in "+p.String())
			if p.vertex != q.trigger {
				q.mark(p.vertex, schema.AsOffender)
			}
		}
	}
	result := "does not hold"
	if q.finding.Reason == verdict.RuleError.String() {
		result = "is false or can't be evaluated"
	}
	right := "The order is right"
	if q.rule.AnyOrder {
		right = "Both happened"
	}
	q.blame(schema.WhereFailed, "%s, but %s %s: %s.", right,
		clip(q.rule.Where.Source, maxQuoted), result, cmp.Or(strings.Join(read, "; "), "it reads no attribute"))
}
