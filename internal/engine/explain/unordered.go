package explain

import (
	"regexp"
	"strings"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
)

var oneEvent = regexp.MustCompile(`(?s)^` + eventInMessage + `$`)

// showUnordered marks the events that the verdict's message names, and the links that they lack.
func (q *inquiry) showUnordered() {
	events, trigger, _ := strings.Cut(q.finding.Message, monitor.UnlinkedTo)
	form := oneEvent
	if q.rule.Kind == rules.Forbid {
		form = q.matchMessage()
	}
	_, triggers := q.readEvents(oneEvent, trigger)
	_, named := q.readEvents(form, events)
	if len(triggers) == 0 || len(named) == 0 {
		q.blame(schema.Undetermined, namedAreGone)
		return
	}
	q.mark(triggers[0], schema.AsTrigger)
	for _, v := range named {
		q.showLink(v, triggers[0])
	}
}

// showMissingLinks does the same for the trigger of a rule with "unlinked".
func (q *inquiry) showMissingLinks() {
	names, named := q.readEvents(q.matchMessage(), strings.TrimSuffix(q.finding.Message, monitor.ButForLinks))
	if q.trigger == nil || len(named) < max(len(names), 1) {
		q.blame(schema.Undetermined, namedAreGone)
		return
	}
	for _, chain := range q.rule.Pattern.Chains {
		for k, v := range named[:len(chain)] {
			next := q.trigger
			if k+1 < len(chain) {
				next = named[k+1]
			}
			q.showLink(v, next)
		}
		named = named[len(chain):]
	}
}

const namedAreGone = "The events that the verdict names have expired or are unreachable, so only the monitor's message is known."

// showLink marks an event by whether it leads to another.
func (q *inquiry) showLink(from, to *vertex) {
	if from.before(to) {
		q.mark(from, schema.AsStep)
		return
	}
	q.mark(from, schema.AsOffender)
	q.blameLink(from, to)
}
