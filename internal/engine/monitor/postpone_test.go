package monitor_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

func TestPostponeMovesOnlyTheDeadlinesOfItsFold(t *testing.T) {
	set, err := rules.Parse([]byte(`entity: f
rules:
  - {name: one, when: lone, expect: x, within: 1s}
  - {name: first, when: both, expect: x, within: 2s}
  - {name: second, when: both, expect: x, within: 3s}
`))
	var m, loaded monitor.Monitor
	if err != nil || m.Load(set.Entity("f"), "k", nil) != nil {
		t.Fatal(err)
	}
	const s, pending = time.Second, 4 * time.Second
	for i, now := range []time.Duration{10 * s, 20 * s} {
		seq := uint64(i + 1)
		m.Fold(&event.Event{Type: "lone", ID: event.ID{Source: "a", Seq: seq}}, now, pending)
		m.Fold(&event.Event{Type: "both", ID: event.ID{Source: "b", Seq: seq}}, now, pending)
		m.Fold(&event.Event{Type: "gap", ID: event.ID{Source: "c", Seq: seq + 1}}, now, pending)
	}
	m.Postpone(20*s, 50*s, pending)
	state, _ := m.State()
	if err := loaded.Load(set.Entity("f"), "k", state); err != nil {
		t.Fatal(err)
	}
	var got []time.Duration
	for at := loaded.Summary().Deadline; at != 0; at = loaded.Summary().Deadline {
		got = append(got, at)
		loaded.Expire(at)
	}
	if want := []time.Duration{11 * s, 12 * s, 13 * s, 14 * s, 51 * s, 52 * s, 53 * s, 54 * s}; !slices.Equal(got, want) {
		t.Errorf("the deadlines are %v, not %v", got, want)
	}
}

func TestRewindMovesEveryDeadline(t *testing.T) {
	set, err := rules.Parse([]byte(`entity: f
rules:
  - {name: one, when: lone, expect: x, within: 1s}
  - {name: first, when: both, expect: x, within: 2s}
  - {name: second, when: both, expect: x, within: 3s}
`))
	var m, loaded monitor.Monitor
	if err != nil || m.Load(set.Entity("f"), "k", nil) != nil {
		t.Fatal(err)
	}
	const s = time.Second
	for _, e := range []event.Event{
		{Type: "lone", ID: event.ID{Source: "a", Seq: 1}}, {Type: "both", ID: event.ID{Source: "b", Seq: 1}}, {Type: "gap", ID: event.ID{Source: "c", Seq: 2}},
	} {
		m.Fold(&e, 50*s, 4*s)
	}
	m.Rewind(40 * s)
	state, _ := m.State()
	if err := loaded.Load(set.Entity("f"), "k", state); err != nil {
		t.Fatal(err)
	}
	var got []time.Duration
	for at := loaded.Summary().Deadline; at != 0; at = loaded.Summary().Deadline {
		got = append(got, at)
		loaded.Expire(at)
	}
	if want := []time.Duration{11 * s, 12 * s, 13 * s, 14 * s}; !slices.Equal(got, want) {
		t.Errorf("the deadlines are %v, not %v", got, want)
	}
}
