package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// One trigger can have thousands of verdicts, and each repeats the name of its source. Those that
// a portion has no room for wait in the state, which has the name once. Expire gives them.

// owed is such a verdict.
type owed struct {
	rule    int
	trigger place
	outcome verdict.Outcome
	reason  verdict.Reason
	message string // aliases the log
}

// owe puts off a verdict of a trigger.
func (m *Monitor) owe(rule *rules.Rule, trigger event.ID, outcome verdict.Outcome, reason verdict.Reason, message string) {
	c := &m.current
	at := place{m.intern(trigger.Source), trigger.Seq}
	if trigger == c.id {
		c.at = at
	}
	m.commit(m.appendOwed(owed{rule.Index, at, outcome, reason, message}))
	c.putOff = true
}

// pay gives the verdicts that are owed, as far as the portion allows.
func (m *Monitor) pay() {
	for len(m.owed) > 0 && !m.putsOff() {
		v := m.owed[0]
		if rule := m.rules.Rules[v.rule]; !m.isWithdrawn(rule) {
			m.out.Resume(v.message)
			m.emit(rule, m.history.id(v.trigger), v.outcome, v.reason)
		}
		m.commit(m.begin(tagPaid))
	}
}

func (m *Monitor) appendOwed(v owed) []byte {
	b := appendPlace(codec.Uint(m.begin(tagOwed), v.rule), v.trigger)
	return codec.Bytes(append(b, byte(v.outcome), byte(v.reason)), v.message)
}

func (m *Monitor) decodeOwed(r *codec.Reader) {
	v := owed{rule: index(r, len(m.rules.Rules)), trigger: place{index(r, len(m.history.sources)), r.Uint()}}
	v.outcome, v.reason = verdict.Outcome(r.Below(verdict.NumOutcomes)), verdict.Reason(r.Below(verdict.NumReasons))
	if v.message = r.View(); r.Err() == nil {
		m.owed = append(m.owed, v)
	}
}

func (m *Monitor) decodePaid(r *codec.Reader) {
	const framing = 8
	if len(m.owed) == 0 {
		r.Fail()
		return
	}
	m.garbage += len(m.owed[0].message) + framing
	m.owed = m.owed[1:]
}
