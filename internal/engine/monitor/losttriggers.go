package monitor

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// A monitor that has lost events takes the repeat of a lost trigger for a new one. With a whole new "within", a late answer would pass.

// lostDeadlines says that some triggers may be such repeats until a time, and that none of the lost ones had a deadline before due.
type lostDeadlines struct {
	due, until time.Duration
	triggers   event.IDFilter
}

// maxFiltered is how many instances fill a filter.
const maxFiltered = 64

// TimedTriggers returns the triggers whose time may be running, or whose verdicts have yet to be given. It is for a place that outlives the state.
// The filter is inherited if it has lost ones too, whose deadlines are not in the Summary.
func (m *Monitor) TimedTriggers() event.IDFilter {
	if m.ExpectsLostTriggers() {
		return m.filterOfOpen().Inherit(m.lost.triggers)
	}
	return m.filterOfOpen()
}

// ExpectsLostTriggers reports whether some may still be repeated.
func (m *Monitor) ExpectsLostTriggers() bool {
	return m.now < m.lost.until && m.lost.triggers != event.NoIDs
}

func (m *Monitor) filterOfOpen() event.IDFilter {
	waiting := 0
	if len(m.questions.open) > 0 {
		waiting = m.waiting.triggers
	}
	if m.instances.Count()+len(m.owed)+waiting > maxFiltered {
		return 0
	}
	filter := event.NoIDs
	if m.instances.Count() > 0 {
		for in := range m.instances.Open() {
			if in.Trigger() != none {
				filter = filter.With(m.history.factID(in.Trigger()))
			}
		}
	}
	for i := range m.owed {
		filter = filter.With(m.history.id(m.owed[i].trigger))
	}
	for i := 0; waiting > 0 && i < len(m.waiting.waiters); i++ {
		if w := &m.waiting.waiters[i]; w.trigger && !w.left {
			filter = filter.With(m.history.id(w.at))
		}
	}
	return filter
}

// MayHaveLostTriggers has these triggers take no answer after due, if they come before until.
func (m *Monitor) MayHaveLostTriggers(triggers event.IDFilter, due, until time.Duration) {
	if until > m.lost.until {
		m.commit(m.appendLostTriggers(lostDeadlines{due, until, triggers}))
	}
}

func (m *Monitor) appendLostTriggers(l lostDeadlines) []byte {
	return codec.Fixed64(codec.Uint(codec.Uint(m.begin(tagLostTriggers), l.due), l.until), uint64(l.triggers))
}

// moveLostDeadlines keeps two things true: no live rule's deadline for a lost trigger is before the bound, and no such trigger
// came before the bound less the longest "within" of any rule. The second gives a deadline to a rule that is new, or was on trial.
func (a *adoption) moveLostDeadlines() {
	if a.lost.due == 0 || a.lost.due == Forever {
		return
	}
	longest := a.Old.LongestWithin()
	before := slices.Repeat([]time.Duration{longest}, len(a.New.Rules))
	for _, rule := range a.Old.Rules {
		if heir := a.Heirs[rule.Index]; heir != nil && isLiveAndTimed(rule) {
			before[heir.Index] = rule.Within
		}
	}
	cut := max(longest-a.New.LongestWithin(), 0) // the bound never moves later, since its time may have run out before the put
	for _, rule := range a.New.Rules {
		if isLiveAndTimed(rule) {
			cut = max(cut, before[rule.Index]-rule.Within)
		}
	}
	a.lost.due = max(a.lost.due-cut, 0)
}

func isLiveAndTimed(rule *rules.Rule) bool { return rule.Within != 0 && !rule.Unlinked && !rule.Shadow }

// latestDeadline bounds those of the current event.
func (m *Monitor) latestDeadline() time.Duration {
	if c := &m.current; c.began() < m.lost.until && m.lost.triggers.MayHave(c.id) {
		return m.lost.due
	}
	return Forever
}

// DoubtDeadlines says whether a timed instance may have been overdue in a history that a reset has lost. None is then satisfied.
func (m *Monitor) DoubtDeadlines(doubt bool) { m.doubtsDeadlines = doubt }

// mayHaveBeenOverdue reports whether that holds for an instance of a rule.
func (m *Monitor) mayHaveBeenOverdue(rule *rules.Rule) bool {
	return m.doubtsDeadlines && m.flags&forgetful != 0 && rule.Within != 0 && !rule.Unlinked
}
