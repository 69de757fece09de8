package monitor

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// ButForLinks ends the message of a linkable match.
const ButForLinks = ", but for missing links"

// mayLackEvents reports whether an event that was dropped, or was acknowledged and could be ready, may be missing among the facts.
func (m *Monitor) mayLackEvents() bool {
	return m.flags&(forgetful|suspected) != 0 || m.history.blind || m.hasDrops() || m.lapsed > 0
}

// judgeLinkable ends the open instances that have a linkable match with the current event in the role of a step.
func (m *Monitor) judgeLinkable(role *rules.Role) {
	rule, s, f := role.Rule, &m.search, len(m.history.facts)-1
	plan, at := rule.Plans[0], 0
	for plan.Levels[at].Term != role.Term {
		at++
	}
	if plan.Levels[at].Twin != rules.None {
		return
	}
	m.allowSearch(rule)
	s.Start(plan, false)
	x := m.openTriggers(&m.derived.triggers, rule, f, none)
	if m.derived.triggers.NotBefore(f); m.worthJoining() {
		s.Pick(at, role.Term, f)
		m.search.Join(&m.derived.triggers, plan.Levels[at].Checks, rule.When, rules.Trigger, 1<<at)
	}
	for _, i := m.nextOpen(&m.derived.triggers, x, allTime); i != none && !s.Stopped(); _, i = m.nextOpen(&m.derived.triggers, x, allTime) {
		m.seekLinkable(rule, i, at)
	}
}

// seekLinkable ends an open instance if it may have a linkable match. That must give the latest fact to level newest, unless this is none.
func (m *Monitor) seekLinkable(rule *rules.Rule, i, newest int) {
	trigger := m.instances.At(i).Trigger()
	switch found, tried := m.search.Linkable(rule, trigger, newest); {
	case tried && m.work.Exhausted():
		m.giveUp(rule, i)
	case found && m.old.SpoilsLinkable(rule):
		m.out.Say(m.cutOff(rule))
		m.end(rule, i, verdict.Inconclusive, verdict.Limit)
	case found:
		m.conclude(rule, func() {
			m.out.SayMatch(rule)
			m.out.Say(ButForLinks)
			m.out.BlameMissingLink()
		}, i)
	case !m.old.Doubts(rule, trigger) && m.old.HidesLinkable(rule, newest):
		m.doubtTrigger(rule, trigger)
	}
}
