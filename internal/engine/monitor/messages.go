package monitor

import (
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// MayFollowLost ends the message of an event that resumes an earlier source, or follows one that does, in a monitor that may have lost events.
const MayFollowLost = " may follow events that were lost or dropped"

const unknownCause = " could not be evaluated (for example, an attribute is missing, or the result is not a boolean)"

// outbox holds the verdicts that have not been drained, and their text.
type outbox struct {
	verdicts []verdict.Verdict
	wording.Draft
	// judged is the role in which the current event is being judged as a trigger, or nil.
	judged *rules.Role
	bytes  int  // about what the verdicts take when they are stored
	asks   bool // the open questions are due
	marked bool // a "*" verdict is among the verdicts
}

func (o *outbox) discard() {
	o.verdicts, o.bytes, o.asks, o.marked = o.verdicts[:0], 0, false, false
	o.Discard()
}

// give makes a verdict with the message being written. rule is nil for the "*" verdict.
func (m *Monitor) give(rule *rules.Rule, trigger event.ID, outcome verdict.Outcome, reason verdict.Reason) {
	if outcome == verdict.Satisfied && m.mayHaveBeenOverdue(rule) {
		outcome, reason = verdict.Inconclusive, verdict.StateLost
		m.out.Say(", but it may have been overdue before a restore or recovery")
	}
	full := m.portion > 0 && m.out.bytes >= m.portion
	if outcome != verdict.Satisfied && trigger.Seq > 0 && m.out.judged != nil {
		m.out.SetRecord(m.out.judged.Record(m.current.values))
	}
	switch {
	case rule != nil && m.isWithdrawn(rule):
		m.out.PutAside()
	case m.current.trusted && trigger.Seq > 0 && settler{m}.takes(rule, m.current.at, outcome, reason):
	case full && trigger.Seq > 0:
		m.owe(rule, trigger, outcome, reason, m.out.PutAside())
	default:
		m.emit(rule, trigger, outcome, reason)
	}
}

// emit adds a verdict with the message being written to the outbox.
func (m *Monitor) emit(rule *rules.Rule, trigger event.ID, outcome verdict.Outcome, reason verdict.Reason) {
	o := &m.out
	message := o.TakeMessage()
	if n := len(o.verdicts); n > 0 && o.verdicts[n-1].Trigger.Source == trigger.Source {
		trigger.Source = o.verdicts[n-1].Trigger.Source
	} else {
		o.Say(trigger.Source)
		trigger.Source = o.Take()
	}
	o.verdicts = append(o.verdicts, verdict.Verdict{
		Entity: m.rules.Name, Key: m.key, Instance: verdict.Instance{Trigger: trigger}, Outcome: outcome, Reason: reason, Message: message,
		Finding: o.TakeFinding(trigger, outcome),
	})
	v := &o.verdicts[len(o.verdicts)-1]
	m.rules.Sign(v, rule)
	o.bytes += verdictOverhead + len(v.Rule) + len(trigger.Source) + len(message) + len(v.Finding) + len(v.Labels) + len(v.Annotations) + len(v.Set)
	if reason == verdict.Overdue {
		m.noteTardy(v.Instance, gaveOverdue)
	}
}

// maxGapHops bounds how far describeGap follows waiters that wait for other waiters.
const maxGapHops = 16

// gaps is what one Expire has found out. No event becomes ready meanwhile.
type gaps struct {
	began    int64         // search.visits
	blockers map[int]place // by waiter
}

// blockerOf returns the first event that a waiter directly follows and that is not ready, or the zero place.
func (m *Monitor) blockerOf(i int, g *gaps) place {
	blocker, known := g.blockers[i]
	if known {
		return blocker
	}
	w := m.waiting.waiters[i]
	blocker = place{w.at.source, w.at.seq - 1}
	for ok := true; ok && m.history.isReady(blocker); {
		blocker, ok = w.edges.next(m)
	}
	if g.blockers == nil {
		g.blockers = map[int]place{}
	}
	g.blockers[i] = blocker
	return blocker
}

// blameSource returns a message that is put aside, with a finding that names the service which owes an event.
func (m *Monitor) blameSource(source int, message string) string {
	m.out.Say(message)
	m.out.BlameService(verdict.ServiceOf(m.history.id(place{source, 1}).Source))
	return m.out.PutAside()
}

// describeGap names an event that keeps a waiter from being ready. Its text is one that is put aside.
func (m *Monitor) describeGap(i int, g *gaps) string {
	h, start := &m.history, m.waiting.waiters[i].at
	prefix := "event " + wording.Name(h.id(start))
	var blocker place
	for range maxGapHops {
		m.work.Visit(effort.Record)
		blocker = m.blockerOf(i, g)
		if blocker == (place{}) {
			return prefix + " was not checked in time: the event that completed its past was never acknowledged"
		}
		if blocker == m.waiting.waiters[i].at {
			return prefix + MayFollowLost
		}
		blocker.seq = h.readyCount(blocker.source) + 1
		if blocker == start {
			return prefix + " is in its own past: its after entries form a cycle"
		}
		if h.lapsesOf(blocker.source).has(blocker.seq) {
			return m.blameSource(blocker.source, prefix+" follows "+wording.Name(h.id(blocker))+neverReady)
		}
		i = m.waiting.find(blocker)
		if i == none {
			return m.blameSource(blocker.source, prefix+" follows "+wording.Name(h.id(blocker))+", which did not arrive in time")
		}
	}
	return prefix + " follows " + wording.Name(h.id(blocker)) + ", whose own past is incomplete"
}
