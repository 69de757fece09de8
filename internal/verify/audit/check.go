package audit

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/verdict"
)

const (
	// lateness is how long after its deadline a timeout may fire.
	lateness = 15 * time.Second
	// answerSlack is how long after its deadline an answer may count.
	answerSlack = 250 * time.Millisecond
)

// ending says how the audit stopped reading.
type ending struct {
	// rereadAt is when the last reader asked, or 0 if it did not get to "complete".
	rereadAt time.Duration
	// at is when the other readers began to catch up. A verdict first seen later may have missed them.
	at time.Duration
}

// check holds every history against the promises.
func (r *Record) check(end ending) *Report {
	report := &Report{Verdicts: map[string]int{}}
	var verdictWaits Waits
	for _, h := range r.Histories() {
		h.change(func() {
			h.settle()
			h.checkVerdicts(end, &verdictWaits)
			h.checkReaders(end)
			h.count(report)
			if !r.tolerance.Unacknowledged {
				r.Assert(Recovers, h.acked+h.dropped >= h.sent, "%s: %d of %d events were acknowledged", h.Key, h.acked, h.sent)
			}
		})
	}
	r.Assert(Checked, report.Acknowledged > 0, "no event was acknowledged")
	report.Findings = r.snapshot()
	report.Figures = []Figure{
		Wait("longest wait for an acknowledgement, with retries", r.ackWaits.Longest(), 0),
		Wait("longest wait for a verdict", verdictWaits.Longest(), 0),
		Wait("p99 wait for a verdict", verdictWaits.Percentile(99), 0),
	}
	if r.timeoutWaits.Count() > 0 {
		report.Figures = append(report.Figures, Wait("longest wait for a timeout, past its deadline", r.timeoutWaits.Longest(), 0))
	}
	return report
}

func (h *History) count(report *Report) {
	report.Keys++
	report.Events += h.sent
	report.Acknowledged += h.acked
	report.Dropped += h.dropped
	for _, r := range h.readings {
		report.Verdicts[r.outcome.String()]++
		if r.outcome == verdict.Inconclusive {
			report.Verdicts[r.reason.String()]++
		}
	}
}

func (h *History) checkVerdicts(end ending, waits *Waits) {
	record := h.record
	for i := range h.truth.instances {
		e := &h.truth.instances[i]
		if e.Rule != verdict.Monitor && h.owes(e, end.at) {
			record.Assert(Checked, h.reading(e.Instance) != nil || h.lostState(), "%s has no verdict, and should be %s", lazyName{h.Key, e}, e.outcome)
		}
	}
	for _, r := range h.readings {
		var e *expectation
		if i := slices.IndexFunc(h.truth.instances, func(e expectation) bool { return e.Instance == r.Instance }); i >= 0 {
			e = &h.truth.instances[i]
		}
		switch {
		case e == nil && r.Rule != verdict.Monitor:
			record.Assert(Once, false, "%s, but no event calls for that verdict", h.describe(r))
			continue
		case r.outcome == verdict.Inconclusive:
			record.Assert(Caused, h.hasCause(r, e), "%s; %d of %d events acknowledged, longest gap %s",
				h.describe(r), h.acked, h.sent, short(h.truth.longestGap))
		case e == nil:
			record.Assert(Order, false, "%s, which only inconclusive can be", h.describe(r))
		default:
			record.Assert(Order, r.outcome == e.outcome && r.reason == e.reason, "%s, and should be %s (%s)", h.describe(r), e.outcome, e.reason)
			if e.Trigger.Seq > 0 && !e.settled && record.rules.within[r.Rule]+record.rules.unlinked[r.Rule] == 0 {
				waits.Add(r.firstAt - e.pastSentAt)
			}
		}
		if e != nil {
			h.checkTimeout(r, e)
		}
		if e != nil && e.late {
			record.Assert(Timely, r.outcome != verdict.Satisfied, "%s, and its answer was sent after its deadline", h.describe(r))
		}
		record.Assert(Once, true, "")
	}
	if h.owesMark() {
		record.Assert(Marked, h.reading(markInstance) != nil, `%s has no "*" verdict; %d of %d events acknowledged, %d dropped`,
			h.Key, h.acked, h.sent, h.dropped)
	}
}

type lazyName struct {
	key string
	*expectation
}

func (n lazyName) String() string { return instanceName(n.key, n.Instance) }

// owes reports whether the instance must have a verdict by now.
func (h *History) owes(e *expectation, now time.Duration) bool {
	return e.owed || e.reason == verdict.Overdue && e.readyBy < now-h.record.rules.within[e.Rule]-lateness
}

// owesMark reports whether the monitor certainly missed something.
func (h *History) owesMark() bool {
	// A filter of drops can't name a key, so it marks a monitor only once that is born.
	unborn := h.acked == 0 && (h.record.tolerance.Unlisted || h.record.tolerance.OverMarking)
	return !h.mayLoseData() && !unborn && (h.dropped > 0 || h.conflicted ||
		slices.ContainsFunc(h.truth.instances, func(e expectation) bool { return e.Rule == verdict.Monitor && e.owed }) ||
		slices.ContainsFunc(h.readings, func(r *reading) bool { return r.reason == verdict.MissingEvent || r.reason == verdict.StateLost }))
}

// lostState reports whether the monitor may have lost its state, and has said that it missed something.
func (h *History) lostState() bool {
	return h.mayLoseData() || h.mayLoseState() && h.reading(markInstance) != nil
}

// hasCause reports whether the record explains an inconclusive verdict. For "*", e may be nil.
func (h *History) hasCause(r *reading, e *expectation) bool {
	sentAt, gap := h.truth.firstSent, h.truth.longestGap
	if e != nil && e.Trigger.Seq > 0 {
		sentAt, gap = e.sentAt, e.gap
	}
	// The cluster's clock is not the audit's, so a timeout may seem a little short.
	passed := func(wait, timeout time.Duration) bool { return wait >= timeout-timeout/20 }
	switch r.reason {
	case verdict.MissingEvent:
		timeout := h.record.pendingTimeout
		return passed(gap, timeout) && passed(r.firstAt-sentAt, timeout) || h.lostState()
	case verdict.Overdue:
		within := h.record.rules.within[r.Rule]
		return within > 0 && passed(r.firstAt-sentAt, within) &&
			(e.reason == verdict.Overdue || passed(h.truth.lastAck-sentAt, within) || h.lostState())
	case verdict.Dropped:
		return h.dropped > 0 || h.record.tolerance.OverMarking || e != nil && e.reason == verdict.Dropped
	case verdict.Conflict:
		return h.conflicted
	case verdict.StateLost:
		return h.mayLoseState()
	}
	return e != nil && e.outcome == verdict.Inconclusive && e.reason == r.reason
}

// awaited reports whether a verdict that the key is owed has yet to be seen.
func (h *History) awaited(now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle()
	for i := range h.truth.instances {
		if e := &h.truth.instances[i]; h.reading(e.Instance) == nil && h.owes(e, now) && !h.lostState() {
			return true
		}
	}
	return h.owesMark() && h.reading(markInstance) == nil
}

// wants reports whether the reader's filter lets the verdict through.
func (who reader) wants(r *reading) bool { return who.outcomes().Has(r.outcome) }

func (who reader) outcomes() verdict.Outcomes {
	if who == alarms {
		return verdict.AllOutcomes &^ (1 << verdict.Satisfied)
	}
	return verdict.AllOutcomes
}

// undelivered reports whether a follower or the poller still lacks a verdict that was seen before the given time.
func (h *History) undelivered(before time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.readings {
		for who := range poller + 1 {
			if r.firstAt < before && who.wants(r) && r.given[who] == 0 && !h.mayLoseData() {
				return true
			}
		}
	}
	return false
}

func (h *History) checkReaders(end ending) {
	if h.mayLoseData() {
		return
	}
	for _, r := range h.readings {
		if r.firstAt >= end.at {
			continue
		}
		for who := range poller + 1 {
			want := uint8(0)
			if who.wants(r) {
				want = 1
			}
			if want+r.given[who] > 0 {
				h.record.Assert(Resumes, r.given[who] == want, "%s, and subscriber %d got it %d times", h.describe(r), who, r.given[who])
			}
		}
		h.record.Assert(Complete, r.missedAt <= r.firstAt, "%s, but a complete read asked at %s lacked it", h.describe(r), r.missedAt)
		if r.firstAt < end.rereadAt {
			h.record.Assert(Published, r.given[lastReader] == 1, "%s, and the last read had it %d times", h.describe(r), r.given[lastReader])
		}
	}
}
