package monitor_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

func TestAnAnswerIsJudgedByItsFirstArrival(t *testing.T) {
	set, err := rules.Parse([]byte(`entity: f
rules:
  - {name: short, when: ask, expect: answer, within: 2s}
  - {name: long, when: ask, expect: answer, within: 4s}
`))
	if err != nil {
		t.Fatal(err)
	}
	const s, asked = time.Second, 100 * time.Second
	ask, past := event.ID{Source: "asker", Seq: 1}, event.ID{Source: "past", Seq: 1}
	answer := func(source string, after time.Duration, needs ...event.ID) event.Event {
		return event.Event{Type: "answer", ID: event.ID{Source: source, Seq: 1}, After: append([]event.ID{ask}, needs...), Emitted: asked + after}
	}
	for name, c := range map[string]struct {
		events    []event.Event
		rewind    time.Duration // before the last of them
		satisfied []string
	}{
		"in time":                        {events: []event.Event{answer("a", s)}, satisfied: []string{"long", "short"}},
		"within the slack":               {events: []event.Event{answer("a", 2*s+limits.AnswerSlack)}, satisfied: []string{"long", "short"}},
		"late for one rule":              {events: []event.Event{answer("a", 2*s+limits.AnswerSlack+1)}, satisfied: []string{"long"}},
		"late for both":                  {events: []event.Event{answer("a", 5*s)}},
		"late, and then one in time":     {events: []event.Event{answer("a", 5*s), answer("b", s)}, satisfied: []string{"long", "short"}},
		"late, and then its earlier try": {events: []event.Event{answer("a", 5*s), answer("a", 3*s)}, satisfied: []string{"long"}},
		"late at each try":               {events: []event.Event{answer("a", 6*s), answer("a", 5*s), answer("a", 7*s)}},
		"an earlier try that does not follow the trigger": {events: []event.Event{{Type: "answer", ID: past, Emitted: asked + 5*s}, {Type: "answer", ID: past, Emitted: asked}}},
		"an earlier try while it waits": {
			events: []event.Event{answer("a", 5*s, past), answer("a", 3*s, past), answer("a", 6*s, past), {Type: "x", ID: past, Emitted: asked}}, satisfied: []string{"long"},
		},
		"late, with an early past":    {events: []event.Event{answer("a", 3*s, past), {Type: "x", ID: past, Emitted: asked}}, satisfied: []string{"long"}},
		"in time, with a late past":   {events: []event.Event{answer("a", s, past), {Type: "x", ID: past, Emitted: asked + 9*s}}, satisfied: []string{"long", "short"}},
		"released by a timely answer": {events: []event.Event{answer("a", 5*s, past), {Type: "answer", ID: past, Emitted: asked}}},
		"waiting while time goes back": {
			events: []event.Event{answer("a", 3*s, past), {Type: "x", ID: past, Emitted: s}}, rewind: 50 * s, satisfied: []string{"long"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, satisfied := new(monitor.Monitor), []string(nil)
			if err := m.Load(set.Entity("f"), "k", nil); err != nil {
				t.Fatal(err)
			}
			m.Fold(&event.Event{Type: "ask", ID: ask, Emitted: asked}, asked, time.Minute)
			for i, e := range c.events {
				if i == len(c.events)-1 {
					m.Rewind(c.rewind) // which also rewrites the state
				}
				state, _ := m.State()
				if m = new(monitor.Monitor); m.Load(set.Entity("f"), "k", state) != nil {
					t.Fatal("the state is unreadable")
				}
				m.Fold(&e, asked+10*s, time.Minute)
				for _, v := range m.Verdicts() {
					satisfied = append(satisfied, v.Rule)
				}
			}
			m.Expire(monitor.Forever)
			if slices.Sort(satisfied); !slices.Equal(satisfied, c.satisfied) || len(m.Verdicts()) != 2-len(satisfied) {
				t.Errorf("%v are satisfied, and not %v", satisfied, c.satisfied)
			}
		})
	}
}
