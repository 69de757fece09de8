package monitor

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Whatever writes a verdict's message also notes its finding, which the outbox holds until the verdict is made.

// findingMark begins a message in the state that has its finding before it. It is not UTF-8, so no message begins with it.
const findingMark = "\xff"

// maxBlamed is how many events of a step are looked at to name its service.
const maxBlamed = 16

// blame notes the cause of the verdict being written.
func (o *outbox) blame(cause verdict.Cause, step string) {
	o.finding.Cause, o.finding.Step = cause, clip(step)
}

// putAside is take for a verdict that is given later. The text has the finding too.
func (o *outbox) putAside() string {
	message, packed := clipTo(o.take(), maxMessage), o.finding.Pack()
	if o.finding = (verdict.Finding{}); packed == "" {
		return message
	}
	return string(codec.Bytes([]byte(findingMark), packed)) + message
}

// resume undoes putAside.
func (o *outbox) resume(text string) {
	if rest, found := strings.CutPrefix(text, findingMark); found {
		r := codec.NewReader(codec.Unview(rest))
		o.finding, text = verdict.PackedFinding(r.View()).Unpack(), codec.View(r.Rest())
	}
	o.say(text)
}

// takeFinding ends the finding of a verdict whose message has been taken.
func (o *outbox) takeFinding(trigger event.ID, outcome verdict.Outcome) (packed verdict.PackedFinding) {
	if f := &o.finding; outcome != verdict.Satisfied {
		if f.To = cmp.Or(f.To, verdict.ServiceOf(trigger.Source)); f.To == "" {
			f.From, f.To = "", f.From
		}
		if *f != (verdict.Finding{}) {
			o.text = f.Append(o.text)
			packed = verdict.PackedFinding(o.take())
		}
	}
	o.finding = verdict.Finding{}
	return packed
}

// serviceOf names the service of a fact, or of the current event.
func (m *Monitor) serviceOf(f int) string { return verdict.ServiceOf(m.idOf(f).Source) }

// blameMatch names the services of a match that a never rule forbids: those of its first and last events.
func (m *Monitor) blameMatch(rule *rules.Rule) {
	f, chains := &m.out.finding, rule.Pattern.Chains
	f.From = m.serviceOf(m.search.PickOf(chains[0][0].Term))
	last := chains[len(chains)-1]
	switch f.To = m.serviceOf(m.search.PickOf(last[len(last)-1].Term)); {
	case len(m.search.Plan().Levels) == 1:
		f.From = ""
	case len(chains) > 1: // their events have no order
		f.From, f.To = min(f.From, f.To), max(f.From, f.To)
	}
}

// blameUnlinked notes that nothing links an event to another. Each is a fact, or the current event.
func (m *Monitor) blameUnlinked(from, to int) {
	m.out.blame(verdict.Unlinked, arrow(m.labelOf(from), m.labelOf(to)))
	m.out.finding.From, m.out.finding.To = m.serviceOf(from), m.serviceOf(to)
}

func arrow(from, to string) string { return clip(from) + " -> " + clip(to) }

// blameMissingLink finds the earliest arrow that a linkable match lacks.
func (m *Monitor) blameMissingLink() {
	s := &m.search
	for i, level := range slices.Backward(s.Plan().Levels) {
		if from, to := s.Picked(i), s.Picked(level.Next); !m.history.Before(from, to) {
			m.blameUnlinked(from, to)
			return
		}
	}
}

// blameArrow notes that a trigger's past has events of two terms, and none of second follows one of first.
// Of several pairs it names the services that sort first, so the order of arrival does not choose.
func (m *Monitor) blameArrow(trigger int, cause verdict.Cause, first, second *rules.Term) {
	m.out.blame(cause, arrow(first.Label, second.Label))
	f := &m.out.finding
	var firsts, seconds [maxBlamed]int
	for _, a := range m.newestBefore(firsts[:0], first, trigger) {
		anchor := trigger
		if cause == verdict.Reversed {
			anchor = a
		}
		for _, b := range m.newestBefore(seconds[:0], second, anchor) {
			if from, to := m.serviceOf(a), m.serviceOf(b); f.To == "" || from < f.From || from == f.From && to < f.To {
				f.From, f.To = from, to
			}
		}
	}
}

// newestBefore fills facts with the events of a term in an anchor's past.
func (m *Monitor) newestBefore(facts []int, term *rules.Term, anchor int) []int {
	c := &m.derived.scratch
	c.Open(&m.history.Graph, m.search.Possible(term), anchor, anchor, nil)
	for f := c.Next(); f != none && len(facts) < cap(facts); f = c.Next() {
		facts = append(facts, f)
	}
	return facts
}
