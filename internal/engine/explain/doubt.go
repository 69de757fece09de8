package explain

import (
	"strings"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

// firstUnsure returns the event that makes the trigger unsure, or the key if there is no trigger. That is the one with the
// cause which the verdict names, if the graph shows it.
func (q *inquiry) firstUnsure() (first *vertex) {
	candidates := q.order
	if q.trigger != nil {
		candidates = q.order[:q.trigger.index+1]
	}
	q.evaluator.Work += int64(len(candidates))
	for _, v := range candidates {
		switch {
		case !v.Unsure || q.trigger != nil && v != q.trigger && !v.before(q.trigger):
		case v.Doubt != "" && strings.HasSuffix(q.finding.Message, monitor.BeganAt+v.Doubt):
			return v
		case first == nil:
			first = v
		}
	}
	return first
}

// showDoubt names the event at which some past may have been lost, and why that doubt has not settled.
func (q *inquiry) showDoubt() {
	message := q.finding.Message
	if _, name, found := strings.Cut(message, monitor.UnnamedEvent); found {
		q.blame(schema.Undetermined, "The rule looks for events of the connector %s, and %v may follow one without naming it. "+
			"No program can name a span. For a topic, have every program follow the records that it reads or writes, and then set followed: true. "+
			"Or give the entity a settle time that is longer than the connector's producers can lag.", name, q.trigger)
		return
	}
	if _, name, found := strings.Cut(message, monitor.UnorderedRow); found {
		q.blame(schema.Undetermined, "%v is a row of the connector %s, and the rule looks for a type that its rows are not known to give. A row names no other source's event. "+
			"If rows do give that type, list it in its item's types. Otherwise use expect with order: any, or give the entity a settle time.", q.trigger, name)
		return
	}
	v := q.firstUnsure()
	_, cause, named := strings.Cut(message, monitor.BeganAt)
	if v != nil && v != q.trigger {
		q.mark(v, schema.AsAwaited)
	}
	switch {
	case v != nil && event.IsOfDatabase(v.Doubt):
		q.blame(schema.Undetermined, "%v may follow events of a transaction that its library could not seal (%s). Such doubt settles only if the entity has a settle time.", v, v.Doubt)
	case v != nil && v.Doubt == event.NoFlow:
		q.blame(schema.Undetermined, "%v may follow events that it does not name, since SQL wrote it with no flow. Write it in a transaction that a library commits, or give rove.emit a token.", v)
	case v != nil && v.Doubt != "":
		q.blame(schema.Undetermined, "%v may follow events that it does not name, since the call %s "+cameBackBare, v, v.Doubt)
	case named:
		q.blame(schema.Undetermined, "An event may have more past than is recorded. That doubt began at %s.", cause)
	case v == nil:
		q.blame(schema.Undetermined, "An event may have more past than is recorded.")
	case v.event != nil && v.event.Unsure:
		q.blame(schema.Undetermined, "%v may follow events that it does not name: its sender says that it is unsure. "+
			"Such doubt settles only if the entity has a settle time.", v)
	default:
		q.blame(schema.Undetermined, "%v may follow events that it does not name, and its library gave no cause. Look at what %s and its callers did before it: "+
			"an answer may have come with no token, a sender may have emitted after its last write or been killed, a relay or a connector may have been down, or a token was damaged or cut short.", v, process(v.source()))
	}
	if strings.Contains(message, monitor.NotAllHeard) {
		q.blame(schema.Late, "The doubt did not settle, since %s.", monitor.NotAllHeard)
	}
}

const cameBackBare = "was answered with no token. If that host emits nothing, list it in ROVE_UNINSTRUMENTED. " +
	"Otherwise give it rove's middleware, or have the proxy before it pass rove's headers both ways. A proxy's own error, such as a 502, needs no change."

// showStray marks the event that keeps a trigger's doubt from settling.
func (q *inquiry) showStray() {
	message, _, _ := strings.Cut(q.finding.Message, monitor.BeganAt)
	_, stray, _ := strings.Cut(message, monitor.NothingOrders)
	if _, named := q.readEvents(oneEvent, stray); len(named) > 0 {
		q.showLink(named[0], q.trigger)
	}
	q.showDoubt()
}
