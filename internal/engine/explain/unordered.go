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
		q.blame(schema.Undetermined, "The events that the verdict names have expired or are unreachable, so only the monitor's message is known.")
		return
	}
	q.mark(triggers[0], schema.AsTrigger)
	for _, v := range named {
		if v.before(triggers[0]) {
			q.mark(v, schema.AsStep)
			continue
		}
		q.mark(v, schema.AsOffender)
		q.blameLink(v, triggers[0])
	}
}
