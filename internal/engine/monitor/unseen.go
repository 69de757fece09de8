package monitor

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/verdict"
)

// No rule passes on events that it has not seen. A late rule's triggers say so themselves. What has no trigger, or
// already has its verdict, is left to the key's mark, which comes once an event could make it matter.

func (m *Monitor) isLate(rule *rules.Rule) bool { return m.flagsOf(rule)&late != 0 }

func (m *Monitor) isMisled(rule *rules.Rule) bool { return m.flagsOf(rule)&misled != 0 }

func (m *Monitor) isUnaware(rule *rules.Rule) bool { return m.flagsOf(rule)&unaware != 0 }

func (m *Monitor) mayMissTriggers(rule *rules.Rule) bool { return m.flagsOf(rule)&untriggered != 0 }

// mayMissMatch reports whether a match of a never rule may end with an event that it sees, and have others that it does not.
func (m *Monitor) mayMissMatch(rule *rules.Rule) bool { return m.isLate(rule) && len(rule.Terms()) > 1 }

func (m *Monitor) markLate(rule *rules.Rule) {
	m.markFor(rule, verdict.NoStart, "rule "+wording.Clip(rule.Name)+" may have a match: "+CameLate)
}

// markIfUnlinkedLate is due when the current event may end a match beside a trigger, and none was found.
// A late rule that is not tried has only its own triggers, which have not passed.
func (m *Monitor) markIfUnlinkedLate(rule *rules.Rule) {
	if m.isLate(rule) && m.isTried(rule) && m.tracks(rule) && m.search.NewestBeside(m.search.Sure(rule.When)) != none {
		m.markLate(rule)
	}
}

// mindsUnseen reports whether passUnseen has work for a rule.
func mindsUnseen(rule *rules.Rule) bool {
	return rule.Kind == rules.Never || rule.Unordered || rule.Waits() || !rule.Monotone()
}

// passUnseen is due once the current event is judged. If that waited through an adoption, it may be anything to the rules that came then.
func (m *Monitor) passUnseen() {
	if c := &m.current; !c.waited || !c.older {
		return
	}
	m.endUnseenInstances()
	for _, rule := range m.rules.Rules {
		if !m.isUnaware(rule) || m.isWithdrawn(rule) || m.work.Abandoned() {
			continue
		}
		if m.isLate(rule) && !rule.Monotone() && !m.isMisled(rule) && slices.ContainsFunc(rule.TermsOfPast(), func(term *rules.Term) bool {
			return m.search.InPast(len(m.history.facts), m.search.Possible(term), nil)
		}) {
			m.commit(m.appendRuleFlags(rule.Index, misled))
		}
		m.markIfUnlinkedLate(rule)
		switch {
		case rule.Kind == rules.Never:
			m.doubt(rule)
		case rule.Waits() && m.instances.Count() > 0:
			m.endAnswerable(rule)
		}
	}
}

// endUnseenInstances makes inconclusive those that the current event may have in rules that came while it waited.
// Like all its others, they get their verdicts only as it stops waiting, so no later adoption gives one again.
func (m *Monitor) endUnseenInstances() {
	c := &m.current
	if !c.waited || !c.older || c.closed {
		return
	}
	for _, rule := range m.rules.Rules {
		if !m.mayMissTriggers(rule) || m.isWithdrawn(rule) {
			continue
		}
		if role := rule.When.Role(c.typ); role != nil && !c.triggers(role) || role == nil && !m.rules.IsNamed(c.typ) {
			m.out.Say(CameLate)
			m.give(rule, c.id, verdict.Inconclusive, verdict.NoStart)
		}
	}
}

// endAnswerable ends a rule's open instances in the current event's past.
func (m *Monitor) endAnswerable(rule *rules.Rule) {
	c, current := &m.derived.scratch, len(m.history.facts)
	x := m.openTriggers(c, rule, current, current)
	for _, i := m.nextOpen(c, x, allTime); i != none; _, i = m.nextOpen(c, x, allTime) {
		m.out.Say(CameLate)
		m.end(rule, i, verdict.Inconclusive, verdict.NoStart)
	}
}

func (w *waitingRoom) countOlder() (older int) {
	for _, x := range w.present() {
		if x.older {
			older++
		}
	}
	return older
}

// compactOlder follows the records of the waiters.
func (m *Monitor) compactOlder() {
	if older := m.waiting.countOlder(); older > 0 {
		m.log = codec.Uint(m.begin(tagOlder), older)
	}
}

func (m *Monitor) decodeOlder(r *codec.Reader) {
	for i := range r.Below(len(m.waiting.waiters) + 1) {
		m.waiting.waiters[i].older = true
	}
}
