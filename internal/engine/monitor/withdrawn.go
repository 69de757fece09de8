package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// No event matches a term of a withdrawn rule, so nothing is worked out or kept for it. The state may next come to
// a node that has not heard of the withdrawal yet, and would misjudge it. So the state records the withdrawal too.

func (m *Monitor) isWithdrawn(rule *rules.Rule) bool {
	return m.rules.Withdrawn(rule) || m.withdrawn.Has(rule.Index)
}

// leavesOut is isWithdrawn for a caller that will then leave something out of the state.
func (m *Monitor) leavesOut(rule *rules.Rule) bool {
	if m.rules.Withdrawn(rule) {
		m.noteWithdrawn(rule.Index)
	}
	return m.withdrawn.Has(rule.Index)
}

func (m *Monitor) noteWithdrawn(rule int) {
	if rule < len(m.rules.Rules) && !m.withdrawn.Has(rule) {
		m.commit(codec.Uint(m.begin(tagWithdrawn), rule))
	}
}

// learnWithdrawals notes the rules whose attributes another node has taken out of an event.
func (m *Monitor) learnWithdrawals(e *event.Event) {
	if e.Trimmed != nil {
		for _, rule := range e.Trimmed.Withdrawn {
			m.noteWithdrawn(rule)
		}
	}
}

// EndWithdrawn ends the open instances of withdrawn rules with no verdict, and reports whether there were any.
func (m *Monitor) EndWithdrawn() (ended bool) {
	if !m.rules.AnyWithdrawn() && m.withdrawn.Count() == 0 {
		return false
	}
	for in := range m.instances.Open() {
		if m.isWithdrawn(in.Rule()) {
			m.settle(in.Number)
			ended = true
		}
	}
	for i, h := range m.doubts.open() {
		if h.content != void && m.isWithdrawn(m.rules.Rules[h.rule]) {
			settler{m}.fill(m.doubts.released+i, void, 0, 0)
			ended = true
		}
	}
	return ended
}
