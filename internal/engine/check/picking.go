package check

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Since, Against and the history's end pick the verdicts that are reported. See journal/what-a-backtest-may-hide.md.

func (h *History) noteEarly(j *judge, e *event.Event, now time.Duration) {
	ahead := clockOf(h.Since) - now
	if ahead <= 0 || j.rules.Type(e.Type) == nil {
		return
	}
	wait := h.Timeouts.Pending + max(j.rules.Settle, rules.DefaultSettle) + time.Minute
	if slices.ContainsFunc(j.rules.Type(e.Type).Roles, func(r *rules.Role) bool {
		return r.Use == rules.AsTrigger && ahead <= wait+h.Timeouts.Pending+r.Rule.Within
	}) {
		j.early[event.ID{Source: strings.Clone(e.Source), Seq: e.Seq}] = true
	}
}

func (h *History) give(j *judge, now time.Duration) {
	verdicts := j.monitor.Verdicts()
	for i := range verdicts {
		v := &verdicts[i]
		h.life.busyUntil = max(h.life.busyUntil, now)
		v.UnixMilli = epoch.Add(now).UnixMilli()
		if now < clockOf(h.Since) || j.early[v.Trigger] {
			if v.Rule == verdict.Monitor {
				j.earlyMark = new(v.Clone())
			}
			continue
		}
		h.exposure.weigh(v, j.rules, now)
		isToCome := now > h.exposure.through && v.Outcome == verdict.Inconclusive // what it lacks may yet arrive
		if h.undecided = h.undecided || isToCome && v.Trigger.Seq > 0; j.presumes && v.Outcome != verdict.Inconclusive && !h.decided[v.Instance] {
			h.undecided, isToCome = true, true
		}
		h.pass(j, v, isToCome)
	}
}

func (h *History) pass(j *judge, v *verdict.Verdict, isToCome bool) {
	if h.Against != nil {
		h.differ.add(unmatched{*v, j.isOld, isToCome}, h.report)
	} else if !isToCome {
		h.report(v, nil)
	}
}

// Reach reports whether the last key has an event from Since on, and from when it may have had any.
func (h *History) Reach() (from time.Time, isRecent bool) {
	return epoch.Add(h.reach), h.reach != monitor.Forever
}

// SharedMarks counts the "*" verdicts that both sets of rules have given, on all keys.
func (h *History) SharedMarks() int64 { return h.differ.sharedMarks }
