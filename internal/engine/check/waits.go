package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// A cluster may wait for a missing event past the pending timeout. Whatever its cause was, it says so when it gives up.
// So a wait whose end would have given a verdict there lasts until that verdict. No cutoff moves, so a late answer stays late.
// See journal/bugs/backtest-gives-up-before-the-cluster.md.

// GaveUpType is that of an event which stands for the cluster's verdict missing_event. It has any trigger as its After.
const GaveUpType = "\x00gave up"

// givingUp has the time of the first such verdict on each trigger, and under the zero ID on the key.
type givingUp map[event.ID]time.Duration

func (g givingUp) add(e *event.Event, at time.Duration) {
	for _, id := range append([]event.ID{{}}, e.After...) {
		if _, known := g[id]; !known {
			g[id] = at
		}
	}
}

func (g givingUp) forget(before time.Duration) {
	maps.DeleteFunc(g, func(id event.ID, at time.Duration) bool { return id.Seq > 0 && at < before })
}

// forgetAll also forgets the key's own.
func (g givingUp) forgetAll(before time.Duration) {
	maps.DeleteFunc(g, func(_ event.ID, at time.Duration) bool { return at < before })
}

// waitAsCluster is due before a deadline fires. With no verdict in sight, an event waits for all those that are. The cluster may
// have had other rules then, so that is renewed only for as long as a backlog can prolong a wait.
func (h *History) waitAsCluster(j *judge) {
	j.unweighed = monitor.Forever
	theirs, summary := h.theirs, j.monitor.Summary()
	if theirs == nil || !summary.Waiting {
		return
	}
	j.monitor.ExtendEachWait(func(w monitor.Wait) time.Duration {
		var about event.ID
		if isTrigger(theirs.Type(w.Trigger)) {
			about = w.ID
		} else if summary.Marked { // a key has only one "*" verdict
			return 0
		}
		until := h.horizon
		if at, known := h.gaveUp[about]; known {
			until = at - timeoutLag
		} else if w.Extended >= (limits.BacklogTimeouts-1)*h.Timeouts.Pending {
			return 0
		}
		if w.Trigger != "" && until > w.Deadline && w.Deadline-w.Extended-h.Timeouts.Pending < clockOf(h.Since) {
			j.early[event.ID{Source: strings.Clone(w.ID.Source), Seq: w.ID.Seq}] = true
		}
		return until
	})
}

func isTrigger(typ *rules.Type) bool {
	return typ != nil && slices.ContainsFunc(typ.Roles, func(r *rules.Role) bool { return r.Use == rules.AsTrigger })
}
