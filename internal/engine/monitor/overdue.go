package monitor

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// A monitor on a cluster remembers its overdue instances, so that their home can resolve them when their answers come after all.
// Nothing in this file changes a verdict. They go by names, which no cut or adoption renumbers. See journal/closing-an-incident.md.

const (
	tagTardy     = 0xf8 + iota // rule, source, seq, lateness
	tagTardyNext               // which of those, and its next lateness
)

const (
	// maxTardy bounds the instances that a key remembers, and so the work for an answer. The oldest go first.
	maxTardy = 256
	// tardyFacts bounds the facts that the totals of until rules go through for one event, beyond those of the newest instance that it counts for.
	tardyFacts = 4096
)

// tardy is an instance that has had no answer in time. Its names alias the log.
type tardy struct {
	verdict.Instance
	lateness lateness
}

// lateness is 0 once it is forgotten. An answer that comes between a deadline and its timeout is there before the verdict.
type lateness byte

const (
	gaveOverdue lateness = 1 << iota
	gotAnswer
	resolvable = gaveOverdue | gotAnswer
)

// noteTardy adds to an instance's lateness.
func (m *Monitor) noteTardy(in verdict.Instance, news lateness) {
	known, oldest, live := none, none, 0
	for i, t := range slices.Backward(m.tardy) {
		if t.lateness != 0 {
			if oldest, live = i, live+1; t.Instance == in {
				known = i
			}
		}
	}
	switch {
	case known != none:
		m.setLateness(known, m.tardy[known].lateness|news)
	case m.setting.notesLateAnswers() && m.size()+len(in.Trigger.Source) < maxBytes/2: // it must not take the room that verdicts depend on
		if live == maxTardy {
			m.setLateness(oldest, 0)
		}
		m.commit(m.appendTardy(tardy{in, news}))
	}
}

func (m *Monitor) setLateness(i int, next lateness) {
	if m.tardy[i].lateness != next {
		m.commit(append(codec.Uint(m.begin(tagTardyNext), i), byte(next)))
	}
}

// seekTardy is due for an event that surely matches what a rule waits for. One that is counted must be the latest fact.
func (m *Monitor) seekTardy(role *rules.Role) {
	counted := m.latestCounted(role)
	late := m.setting.notesLateAnswers() && m.MayBeLate(max(m.current.emitted, counted))
	if len(m.tardy) == 0 && !late {
		return
	}
	rule, s := role.Rule, &m.search
	defer s.Excuse(s.Charged())
	s.AllowAll()
	var answered []int // facts
	room := tardyFacts
	try := func(f int) {
		if room > 0 && m.answersLate(role, f, &room) {
			answered = append(answered, f)
		}
	}
	for i, t := range slices.Backward(m.tardy) {
		if t.lateness == gaveOverdue && t.Rule == rule.Name {
			if f := m.triggerFact(rule, t.Trigger); f != none {
				try(f)
			} else if m.HasCut() {
				m.setLateness(i, 0)
			}
		}
	}
	looked := 0
	for in := range m.instances.Open() {
		if looked++; !late || looked > maxTardy {
			break
		}
		if in.Rule().Index == rule.Index && in.Trigger() != none && in.Awaits() && (m.tooLateFor(in) || isLate(counted, min(in.Cutoff(), in.Due()))) {
			try(in.Trigger())
		}
	}
	for _, f := range answered {
		m.noteTardy(verdict.Instance{Rule: rule.Name, Trigger: m.history.factID(f)}, gotAnswer)
	}
}

// latestCounted returns the latest stamp among the newest facts that have one, or 0, if the role is a total's. A timely event may complete what those began.
func (m *Monitor) latestCounted(role *rules.Role) (latest time.Duration) {
	if stamped := m.instances.Late(); isCounted(role) {
		for _, l := range stamped[max(len(stamped)-maxTardy, 0):] {
			latest = max(latest, l.Emitted)
		}
	}
	return latest
}

// triggerFact returns the fact of a rule's trigger, or none if the monitor no longer has it.
func (m *Monitor) triggerFact(rule *rules.Rule, id event.ID) int {
	h := &m.history
	at := place{h.find(id.Source), id.Seq}
	if f := h.FactAt(h.stepAt(at)); f != none && h.placeOf(f) == at && m.search.Sure(rule.When).Facts().Has(f) {
		return f
	}
	return none
}

// answersLate reports whether the current event would satisfy a trigger's instance if time did not count. The facts that it totals come off room.
func (m *Monitor) answersLate(role *rules.Role, trigger int, room *int) bool {
	rule, s, facts := role.Rule, &m.search, len(m.history.facts)
	if rule.Kind == rules.Expect {
		s.Start(rule.Plans[0], true)
		s.Pick(rules.Trigger, rule.When, trigger)
		s.Pick(0, role.Term, facts)
		return (rule.AnyOrder || m.history.Before(trigger, facts)) && s.FailedCheck(0) == nil
	}
	if s.StartCounting(rule, trigger); !s.CountsFor(rule.Assertion.TotalOf(role.Term), facts-1, nil) {
		return false
	}
	reached, looked := s.Reached(rule, new(search.Tally), nil)
	*room -= looked
	return reached
}

func (m *Monitor) hasResolvable() bool {
	return slices.ContainsFunc(m.tardy, func(t tardy) bool { return t.lateness == resolvable })
}

// TakeLate returns the instances that were overdue and have since had their answers, and forgets them.
// While there are any, the monitor's deadline is at once. The result is the caller's to keep.
func (m *Monitor) TakeLate() (late []verdict.Instance) {
	for i, t := range m.tardy {
		if t.lateness == resolvable {
			late = append(late, verdict.Instance{Rule: strings.Clone(t.Rule), Trigger: event.ID{Source: strings.Clone(t.Trigger.Source), Seq: t.Trigger.Seq}})
			m.setLateness(i, 0)
		}
	}
	return late
}

func (m *Monitor) appendTardy(t tardy) []byte {
	return append(codec.Uint(codec.Bytes(codec.Bytes(m.begin(tagTardy), t.Rule), t.Trigger.Source), t.Trigger.Seq), byte(t.lateness))
}

// compactTardy leaves out the answers whose instances have got other verdicts.
func (m *Monitor) compactTardy() {
	awaited := m.instances.Count()+len(m.owed)+len(m.doubts.open()) > 0
	for _, t := range m.tardy {
		if t.lateness&gaveOverdue != 0 || t.lateness != 0 && awaited {
			m.log = m.appendTardy(t)
		}
	}
}

func (m *Monitor) decodeTardy(r *codec.Reader, tag byte) {
	if tag == tagTardy {
		in := verdict.Instance{Rule: r.View(), Trigger: event.ID{Source: r.View(), Seq: r.Uint()}}
		m.tardy = append(m.tardy, tardy{in, lateness(r.Below(int(resolvable) + 1))})
	} else if i, next := index(r, len(m.tardy)), lateness(r.Below(int(resolvable)+1)); i != none {
		t := &m.tardy[i]
		if t.lateness, m.garbage = next, m.garbage+3; next == 0 {
			m.garbage += len(t.Rule) + len(t.Trigger.Source) + 5
		}
	}
}
