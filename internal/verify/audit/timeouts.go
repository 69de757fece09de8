package audit

import (
	"time"

	"rove.example/rove/internal/model/verdict"
)

// BoundLateness says how late the key's timeouts may fire, which only whoever causes the faults knows. Other keys' are only measured.
func (h *History) BoundLateness(limit time.Duration) { h.change(func() { h.mayBeLate = limit }) }

// dueBy returns the latest time at which the timeout behind a verdict can have been due, or never if the record shows none.
func (h *History) dueBy(r *reading, e *expectation) time.Duration {
	from, wait := e.readyBy, time.Duration(0)
	switch r.reason {
	case verdict.Overdue:
		wait = h.record.rules.within[r.Rule]
	case verdict.MissingEvent:
		from, wait = e.ackAt, h.record.pendingTimeout
	case verdict.NoMatch, verdict.Unordered:
		wait = h.record.rules.unlinked[r.Rule]
	default:
	}
	if e.Trigger.Seq == 0 || from == never || wait == 0 {
		return never
	}
	return from + wait
}

// checkTimeout measures when a timeout was first seen. It is judged by the last complete read that lacked it, so a slow reader breaks no promise.
// A timeout may wait for an event that is under way, so the longest wait for an acknowledgement is allowed too.
func (h *History) checkTimeout(r *reading, e *expectation) {
	record, due := h.record, h.dueBy(r, e)
	if due == never {
		return
	}
	record.timeoutWaits.Add(max(0, r.firstAt-due))
	if h.mayBeLate > 0 {
		late := min(r.missedAt, r.firstAt) - due
		record.Assert(Prompt, late <= h.mayBeLate+record.ackWaits.Longest(), "%s, which is at least %s late", h.describe(r), late)
	}
}

// AwaitTimeouts waits a patient while until the keys with a bound on their lateness have all their verdicts. They must get no more events.
func (a *Audit) AwaitTimeouts() {
	a.awaitAll(a.config.Patience, func(h *History) bool {
		var bounded bool
		h.change(func() { bounded = h.mayBeLate > 0 })
		return bounded && h.awaited(never)
	})
}
