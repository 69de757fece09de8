package explain

import (
	"cmp"
	"fmt"
	"strings"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// maxMarked bounds the events that are marked for one total.
const maxMarked = 100

// showTotals gives the values that an assertion read, which no verdict's message holds.
func (q *inquiry) showTotals() {
	var read []string
	for _, total := range q.rule.Assertion.Totals {
		read = append(read, clip(total.Source, maxQuoted)+" is "+q.describeTotal(total))
	}
	q.blameAssertion(read)
}

// blameAssertion takes the values of the totals.
func (q *inquiry) blameAssertion(read []string) {
	read = append(read, values(q.rule.When.Name, q.rule.When.Paths, q.trigger)...)
	result := "does not hold"
	if q.finding.Reason == verdict.RuleError.String() {
		result = "can't be evaluated"
	}
	demand := clip(q.rule.Assertion.Source, maxQuoted)
	if q.rule.Where != nil {
		demand += " where " + clip(q.rule.Where.Source, maxQuoted)
	}
	q.blame(schema.AssertFailed, "%s %s for %v: %s.",
		demand, result, q.trigger, cmp.Or(strings.Join(read, "; "), "it reads nothing"))
}

// describeTotal works a total out over the trigger and its past, and marks those events.
func (q *inquiry) describeTotal(total *rules.Total) string {
	var subtotal rules.Subtotal
	bound := map[string][]byte{q.rule.When.Name: rules.AttrsOf(q.trigger.event)}
	for _, v := range q.eventsOf(total.Term).possible {
		q.evaluator.Work++
		if v != q.trigger && !v.before(q.trigger) || q.spent() {
			continue
		}
		guard := q.guardWithTies(total.Term, v, bound)
		if guard == rules.False {
			continue
		}
		if total.Element != nil {
			q.loadArgs(total.Element, pick{total.Term, v})
		}
		q.evaluator.Add(total, &subtotal, guard)
		if subtotal.Unknown() {
			q.mark(v, schema.AsOffender)
			paths := append(total.Term.Guard.Paths(), total.Term.Paths...)
			return fmt.Sprintf("unknown because of %v, in which %s", v, cmp.Or(strings.Join(values("attrs", paths, v), " and "), "it reads no attribute"))
		}
		if v != q.trigger && subtotal.Events() <= maxMarked {
			q.mark(v, schema.AsStep)
		}
	}
	q.cut = q.cut || q.spent()
	return describeResult(total, &subtotal) + q.rule.ScopeText()
}

func describeResult(total *rules.Total, subtotal *rules.Subtotal) string {
	result, noun := total.Result(subtotal), "events"
	if subtotal.Events() == 1 {
		noun = "event"
	}
	return fmt.Sprintf("%s, over %d %s", clip(result.String(), maxName), subtotal.Events(), noun)
}
