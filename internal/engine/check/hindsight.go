package check

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// Whether a doubt could settle depends on who was heard, which only the cluster's later verdicts on the key tell.
// Events of these types stand for those. Each comes as long before its verdict as its Age, and has any trigger as its After.
const (
	// SettledType says that a doubt settled.
	SettledType = "\x00settled"
	// UnheardType says that somebody was not heard in time.
	UnheardType = "\x00unheard"
	// UnsettledType says that a doubt did not settle for another cause.
	UnsettledType = "\x00unsettled"
	// DecidedType says that the rule which its Attrs name was satisfied or violated. It is needed only near the history's end.
	DecidedType = "\x00decided"
)

// HeldType is that of an event which comes when a later one was emitted, and says by its Age how long the sender held that.
const HeldType = "\x00held"

// holds has the times in which senders held an event, in order of their starts and of their ends.
type holds []cluster.Span

func (h *holds) add(held cluster.Span) {
	if len(*h) == 0 || held.To > (*h)[len(*h)-1].To {
		*h = append(*h, held)
	}
}

// heardAt returns the earliest emit of an event that is still held at a time, or Forever. Times must not go back.
func (h *holds) heardAt(at time.Duration) time.Duration {
	for ; len(*h) > 0; *h = (*h)[1:] {
		if (*h)[0].To >= at {
			return (*h)[0].From
		}
	}
	return monitor.Forever
}

func isHindsight(e *event.Event) bool {
	return e.Type == SettledType || e.Type == UnheardType || e.Type == UnsettledType || e.Type == GaveUpType || e.Type == ExpiredType
}

// hindsight has the verdicts that are yet to come, in order.
type hindsight []ending

type ending struct {
	typ        string
	hasTrigger bool
	// from is when its trigger arrives, if that is still to come.
	from, at time.Duration
}

// add takes the first of some events, which have these arrivals.
func (h *hindsight) add(events []event.Event, arrivals []time.Duration) {
	e := &events[0]
	end := ending{typ: e.Type, hasTrigger: len(e.After) > 0, at: arrivals[0] + e.Age}
	if end.hasTrigger {
		if i := slices.IndexFunc(events, func(later event.Event) bool { return later.ID == e.After[0] }); i >= 0 {
			end.from = arrivals[i]
		}
	}
	for len(*h) > 0 && (*h)[0].at < arrivals[0]-timeoutLag-clockSlack {
		*h = (*h)[1:]
	}
	*h = append(*h, end)
}

// hindrance returns the type of what keeps a doubt from settling at a time, or "", and whether some doubt has settled since.
// A verdict says nothing of a doubt from before its trigger. With no trigger, it says nothing of one that has settled since,
// or that is older than a trigger which brought it.
func (h hindsight) hindrance(due time.Duration) (typ string, settled bool) {
	for _, end := range h {
		switch {
		case end.typ == SettledType:
			settled = settled || due <= end.at
		case end.from > due, !end.hasTrigger && (settled || h.cameWithTrigger(end.at, due)):
		case end.typ == UnsettledType && due <= end.at:
			return UnsettledType, settled
		case end.typ == UnheardType && due <= end.at+clockSlack: // the backtest must give up too
			typ = UnheardType
		}
	}
	return typ, settled
}

// cameWithTrigger reports whether the verdicts of a time were given as a trigger arrived, which it did after another time.
func (h hindsight) cameWithTrigger(at, after time.Duration) bool {
	return slices.ContainsFunc(h, func(end ending) bool { return end.at == at && end.from > max(after, at-timeoutLag) })
}
