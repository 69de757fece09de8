package explain

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/schema"
)

// showNoStart says how the key's start, if it has one, stands to the trigger.
func (q *inquiry) showNoStart() {
	if monitor.IsOfAdoption(q.finding.Message) {
		q.blame(schema.NoStart, "The key is older than this rule, and its monitor had not kept the events that the rule needs for %v.", q.trigger)
		return
	}
	isStart := func(v *vertex) bool { return v.event != nil && slices.Contains(q.starts, v.Type) }
	unlinked := func(v *vertex) bool { return !q.trigger.before(v) }
	q.blame(schema.NoStart, "%v follows no %s, so it may have more past than is recorded.", q.trigger, clip(strings.Join(q.starts, " or "), maxQuoted))
	v := cmp.Or(q.earliest(q.order, isStart, unlinked), q.earliest(q.order, isStart))
	switch {
	case v == nil:
		return
	case unlinked(v):
		q.blameLink(v, q.trigger)
	default:
		q.blameLateness(v)
	}
	q.mark(v, schema.AsOffender)
}
