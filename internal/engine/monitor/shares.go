package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// The live rules of one set are a share of their entity, and so are its shadow rules. Each share has the room on a key
// that it would have alone. See journal/rule-sets.md.

// sharedRoom multiplies the limits of a key that has several shares.
const sharedRoom = 4

func roomOf(r *rules.Entity) int {
	if len(r.Shares) > 1 {
		return sharedRoom
	}
	return 1
}

// flagsOf returns those that hold for a rule: the monitor's, and its own.
func (m *Monitor) flagsOf(rule *rules.Rule) flags {
	if rule.Index < len(m.ruleFlags) {
		return m.flags | m.ruleFlags[rule.Index]
	}
	return m.flags
}

// throttle raises a flag that makes a rule's searches shorter until the next cut.
func (m *Monitor) throttle(rule *rules.Rule, f flags) {
	if m.flagsOf(rule)&f == 0 {
		m.commit(m.appendRuleFlags(rule.Index, f))
	}
}

// unthrottle ends that for all rules. A compaction must follow.
func (m *Monitor) unthrottle() {
	m.flags &^= overrun | costlyHints
	for i := range m.ruleFlags {
		m.ruleFlags[i] &^= overrun | costlyHints
	}
}

func (m *Monitor) appendRuleFlags(rule int, f flags) []byte {
	return codec.Uint(codec.Uint(m.begin(tagRuleFlags), rule), f)
}

func (m *Monitor) decodeRuleFlags(r *codec.Reader) {
	if rule := index(r, len(m.rules.Rules)); rule != none {
		if m.ruleFlags == nil {
			m.ruleFlags = make([]flags, len(m.rules.Rules))
		}
		m.ruleFlags[rule] |= flags(r.Below(int(allFlags) + 1))
	}
}

func (m *Monitor) compactRuleFlags() {
	for rule, f := range m.ruleFlags {
		if f != 0 {
			m.log = m.appendRuleFlags(rule, f)
		}
	}
}

// markFor says that a rule may miss something. A shadow rule marks no key: it says so in its own instance with no trigger, if it has one.
func (m *Monitor) markFor(rule *rules.Rule, reason verdict.Reason, message string) {
	switch {
	case !rule.Shadow:
		m.mark(reason, message)
	case (rule.Kind == rules.Never || rule.Unordered) && !m.isMarkedFor(rule):
		if !m.isTried(rule) {
			m.out.Resume(message)
			m.give(rule, event.ID{}, verdict.Inconclusive, reason)
		}
		m.decide(rule)
		m.commit(m.appendRuleFlags(rule.Index, marked))
	}
}

// isMarkedFor reports whether markFor would say nothing new.
func (m *Monitor) isMarkedFor(rule *rules.Rule) bool {
	return m.flags&marked != 0 && m.hasFreshCause() && !rule.Shadow && m.setting != InFormat7 || m.decided.Has(rule.Index)
}

// doubt has markFor called for a rule, unless its instance with no trigger is decided soon.
func (m *Monitor) doubt(rule *rules.Rule) {
	if c := &m.current; !m.isMarkedFor(rule) && m.instances.Doubt(rule) == none {
		doubt := instance.Opening{Rule: rule, Trigger: none, Deadline: instance.Later(c.now, min(c.timeout, doubtGrace))}
		m.commit(instance.AppendOpen(m.tail(), []instance.Opening{doubt}))
	}
}

func (m *Monitor) expireDoubt(rule *rules.Rule) {
	switch {
	case m.doubts.holdsMatchOf(rule.Index): // which will give a verdict or a mark
	case rule.Kind == rules.Never && (m.mayMissMatch(rule) || m.isUnaware(rule)):
		m.markLate(rule)
	case rule.Shadow && (m.history.unsure || m.rules.MayMiss(rule)) || rule.Kind != rules.Never:
		settler{m}.markInDoubt(rule, "an event", MayHaveMorePast, ", so a match may go unseen")
	default:
		m.markFor(rule, verdict.RuleError, "rule "+wording.Clip(rule.Name)+" may have a match: a guard or where"+unknownCause)
	}
}
