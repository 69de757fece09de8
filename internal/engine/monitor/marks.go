package monitor

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// A key shows one "*" verdict at a time, and one verdict with no trigger for each rule. On a long key those expire by age, which
// must hide nothing. So a cause that came after the "*" gives the next one, and so does an event that a lost one could have matched with.

// cause is the latest occasion for a "*" verdict. Its time is 0 if there is none.
type cause struct {
	reason verdict.Reason
	at     time.Duration
}

// causeStep is the precision of its time.
const causeStep = time.Second

// SetTime says when the calls of Mark that follow take place.
func (m *Monitor) SetTime(now time.Duration) { m.now = now }

// Mark gives the monitor its one "*" verdict, unless it has it. StateLost says that the
// monitor lacks events that it cannot name. From then on, an event that resumes an earlier
// generation never becomes ready, unless it knowsLog. Dropped is only a suspicion,
// and blocks nothing: the client that dropped an event holds back its own later ones.
func (m *Monitor) Mark(reason verdict.Reason, message string) {
	m.repeatMark(reason, message)
	if reason == verdict.StateLost {
		m.forget()
	}
	m.KeepMarked(reason, message)
}

// forget notes that events may have been lost just now.
func (m *Monitor) forget() {
	if m.raise(forgetful); m.flags&bornMarked != 0 {
		m.raise(lostSince)
	}
}

// KeepMarked is Mark for a cause that is no news to a monitor which has its "*" verdict.
func (m *Monitor) KeepMarked(reason verdict.Reason, message string) {
	m.keepMarked(reason, message)
	switch reason {
	case verdict.StateLost:
		if m.flags&forgetful == 0 && m.events == 0 && len(m.history.sources) == 0 && m.setting == InFormat7 {
			m.raise(bornMarked)
		}
		m.raise(forgetful)
		m.raise(lostState)
	case verdict.Dropped:
		m.raise(suspected)
	default:
	}
}

// BlameOverflow says that the caller knows of no lost state. A state of format 4 does not tell why it is forgetful. RenewMark must follow.
func (m *Monitor) BlameOverflow() {
	if m.flags&(forgetful|lostState) != forgetful {
		return
	}
	if m.raise(overflowed); m.cause.reason == verdict.StateLost {
		m.cause.reason = verdict.Limit
	}
}

func (m *Monitor) mark(reason verdict.Reason, message string) {
	m.repeatMark(reason, message)
	m.keepMarked(reason, message)
}

// repeatMark tells the home of a new cause. One such verdict stands for all until they are drained.
func (m *Monitor) repeatMark(reason verdict.Reason, message string) {
	if m.flags&marked != 0 && m.setting == InFormat7 && !m.out.marked {
		m.giveMark(reason, message)
	}
}

func (m *Monitor) giveMark(reason verdict.Reason, message string) {
	if m.out.marked = true; m.rules.Name != event.NotesEntity {
		m.out.Resume(message)
		m.give(nil, event.ID{}, verdict.Inconclusive, reason)
	}
}

func (m *Monitor) keepMarked(reason verdict.Reason, message string) {
	if m.flags&marked == 0 {
		m.giveMark(reason, message)
	}
	m.raise(marked)
	m.noteCause(reason) // even the first, since the key may still show the mark of a state that it has lost
}

// hasFreshCause reports whether noteCause would change nothing.
func (m *Monitor) hasFreshCause() bool {
	return m.cause.at != 0 && m.now-m.cause.at < causeStep
}

func (m *Monitor) noteCause(reason verdict.Reason) {
	if !m.hasFreshCause() {
		m.commit(m.appendCause(cause{reason, max(m.now, 1)}))
	}
}

func (m *Monitor) appendCause(c cause) []byte {
	return codec.Uint(append(m.begin(tagCause), byte(c.reason)), c.at)
}

func (m *Monitor) decodeCause(r *codec.Reader) {
	start := m.offset(r) - 1
	m.cause = cause{readReason(r), instance.ReadDeadline(r)}
	m.garbage += int(m.offset(r) - start)
}

func (m *Monitor) compactCause() {
	if m.cause.at != 0 {
		m.log = m.appendCause(m.cause)
	}
}

// RenewMark says that the monitor's "*" verdict has expired with all else from before a time, so the next cause gives another.
// One that it has had since then does so now. It rewrites the whole state.
func (m *Monitor) RenewMark(before time.Duration) {
	last := m.cause
	m.flags, m.cause = m.flags&^marked|wasMarked, cause{}
	m.compact()
	if last.at != 0 && last.at >= before {
		m.mark(last.reason, "the key had a further cause for this verdict while it showed an earlier one, which has expired")
	}
}

// SuspectedMessage is that of the mark which a drop filter gives, in every release.
const SuspectedMessage = "a client's buffer overflowed, and may have dropped an event of this key"

// KeepSuspicion is due after RenewMark if a drop filter gave the mark.
func (m *Monitor) KeepSuspicion() { m.raise(suspected) }

// SpentRules names the rules that give no further verdict with no trigger until they are renewed.
func (m *Monitor) SpentRules() (names []string) {
	for rule := range m.decided.Members() {
		names = append(names, m.rules.Rules[rule].Name)
	}
	for _, name := range m.spent {
		if !strings.HasSuffix(name, inTrial) {
			names = append(names, strings.Clone(name))
		}
	}
	return names
}

// RenewRules says that the verdicts with no trigger of the named rules have expired, so their next matches give others.
// It rewrites the whole state.
func (m *Monitor) RenewRules(names []string) {
	for _, name := range names {
		if rule := m.rules.Rule(name); rule != nil && m.decided.Has(rule.Index) {
			if m.decided.Drop(rule.Index); m.ruleFlags != nil {
				m.ruleFlags[rule.Index] &^= marked
			}
		}
	}
	m.spent = slices.DeleteFunc(m.spent, func(name string) bool { return slices.Contains(names, name) })
	m.compact()
}

// loss reports whether the monitor has stopped expecting some event of its key, and why.
func (m *Monitor) loss() (reason verdict.Reason, lost bool) {
	switch {
	case m.flags&(marked|wasMarked) == 0:
	case m.flags&lostState != 0 || m.flags&(forgetful|overflowed) == forgetful:
		return verdict.StateLost, true
	case m.hasDrops() || m.flags&suspected != 0:
		return verdict.Dropped, true
	case m.flags&overflowed != 0:
		return verdict.Limit, true
	case m.waiting.closed > 0 || m.lapsed > 0:
		return verdict.MissingEvent, true
	case m.flags&wasBlind != 0 || m.history.blind:
		return verdict.Limit, true
	}
	return 0, false
}

// hasDrops reports whether an event is known to have been dropped.
func (m *Monitor) hasDrops() bool { return len(m.waiting.missing) > 0 || m.flags&unnamedDrops != 0 }

// noteLoss is due for each rule whose terms the current event may match, once that is judged. It concerns those that look
// for matches among all of the key's events, where no trigger would show that one is missing.
func (m *Monitor) noteLoss(rule *rules.Rule) {
	if rule.Kind != rules.Never && !m.tracks(rule) || m.flags&marked != 0 && (rule.Shadow || m.hasFreshCause()) || m.decided.Has(rule.Index) {
		return
	}
	reason, lost := m.loss()
	if !lost {
		return
	}
	message := "the key lacks some earlier events, so a match of rule " + wording.Clip(rule.Name) + " with event " + wording.Name(m.current.id) + " may go unseen"
	if rule.Shadow {
		m.markFor(rule, reason, message)
	} else {
		m.keepMarked(reason, message)
	}
}

// noteLostRules is due for each new event. The mark of a key that an adoption has left without a rule must last as long as it gets events.
func (m *Monitor) noteLostRules() {
	if m.flags&(marked|wasMarked) == 0 || m.flags&marked != 0 && m.hasFreshCause() {
		return
	}
	if m.flags&stranded != 0 || m.flags&pared == 0 && slices.ContainsFunc(m.current.roles(), func(role *rules.Role) bool {
		return m.withdrawn.Has(role.Rule.Index) && !role.Rule.Shadow && !m.rules.Withdrawn(role.Rule)
	}) {
		m.keepMarked(verdict.NoStart, "event "+wording.Name(m.current.id)+" is not checked by a rule that this key could not take")
	}
}
