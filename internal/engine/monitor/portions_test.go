package monitor

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
)

// One event, notice or deadline decides a thousand instances whose source has a long name.
func TestVerdictsComeInPortions(t *testing.T) {
	const triggers, portion = 1000, 100_000
	source := noise(10_000)
	gap := event.ID{Source: "gap", Seq: 1}
	for name, c := range map[string]struct {
		rule  string
		after []event.ID
		last  *event.Event // nil for the deadline
		want  string
	}{
		"ready":    {"when: t; require: a", []event.ID{gap}, new(newEvent("gap", 1, "a", "")), "satisfied"},
		"dropped":  {"when: t; require: a", []event.ID{gap}, new(sealed(event.Event{ID: gap, Dropped: true})), "dropped"},
		"timeout":  {"when: t; require: a", []event.ID{gap}, nil, "missing_event"},
		"answered": {"when: t; expect: a; within: 1h", nil, new(newEvent("x", 1, "a", "", event.ID{Source: source, Seq: triggers})), "satisfied"},
		"overdue":  {"when: t; expect: a; within: 1h", nil, nil, "overdue"},
	} {
		m := load(t, compile(t, c.rule), nil)
		for seq := 1; seq <= triggers; seq++ {
			m.Fold(new(newEvent(source, seq, "t", "", c.after...)), 0, timeout)
		}
		given := map[string]int{}
		for more := true; more; {
			m = load(t, m.rules, stateOf(m))
			m.Portion(portion)
			if c.last != nil {
				more = m.Fold(c.last, 0, timeout) == Unfinished
			} else {
				m.Expire(Forever)
				more = m.Summary().Deadline != 0
			}
			verdicts := m.Verdicts()
			if len(verdicts) > portion/len(source)+2 {
				t.Fatalf("%s: %d verdicts at once", name, len(verdicts))
			}
			for _, line := range outcomes(verdicts) {
				given[line]++
			}
		}
		for seq := range uint64(triggers) {
			if line := fmt.Sprintf("r0 %s %s", wording.AppendName(nil, event.ID{Source: source, Seq: seq + 1}), c.want); given[line] != 1 {
				t.Fatalf("%s: %q was given %d times", name, line, given[line])
			}
		}
	}
}

func TestAPortionOfNeedsReadsFewPieces(t *testing.T) {
	m := load(t, compile(t, "when: t; require: a"), nil)
	m.WriteAtMost(EverythingApart)
	for seq := 100; seq > 0; seq-- {
		m.Fold(new(newEvent("s", seq, "a", "", event.ID{Source: fmt.Sprint("gap", seq), Seq: 1})), 0, timeout)
	}
	var home pieceStore
	home.save(m)
	m, reads := load(t, m.rules, stateOf(m)), 0
	m.Use(&piece.Cache{Read: func(id piece.ID) []byte { reads++; return home.pieces[id.Number] }})
	m.Portion(piece.ReadOverhead)
	if needs := m.Needs(); len(needs) != 1 || needs[0].Source != "gap1" || reads != 2 {
		t.Errorf("%d reads gave %v", reads, needs)
	}
}

// Going on with a cascade leaves enough garbage for a compaction, which must not hide that the work was stopped.
func TestAStoppedSearchGivesNoVerdictAfterAPortion(t *testing.T) {
	const triggers = 300
	m := load(t, compile(t, "when: t as t; require: t as x; where: string(t.v + x.v) == x.v"), nil)
	for seq := 2; seq <= triggers; seq++ {
		m.Fold(new(newEvent("s", seq, "t", fmt.Sprintf(`{"v":"%d"}`, seq))), 0, timeout)
	}
	first := newEvent("s", 1, "t", `{"v":"1"}`)
	m.Portion(1)
	if m.Fold(&first, 0, timeout) != Unfinished {
		t.Fatal("the first fold did everything")
	}
	state, questions := stateOf(m), 0
	m = load(t, m.rules, state)
	m.Supervise(func() bool { questions++; return true })
	m.Fold(&first, 0, timeout)

	m = load(t, m.rules, state)
	m.Supervise(func() bool { questions--; return questions > 0 })
	if result := m.Fold(&first, 0, timeout); result != Abandoned {
		got := outcomes(m.Verdicts())
		t.Errorf("result %d, with %d verdicts that end in %q", result, len(got), got[len(got)-1])
	}
}

func TestAnswersThatWaitShareTheirMessage(t *testing.T) {
	const rules, triggers = 20, 2000
	m := load(t, compile(t, slices.Repeat([]string{"when: t; expect: a; within: 1h"}, rules)...), nil)
	for seq := 1; seq <= triggers; seq++ {
		m.Fold(new(newEvent("s", seq, "t", "")), 0, timeout)
	}
	answer, given := newEvent(noise(wording.MaxQuoted), 1, "a", "", event.ID{Source: "s", Seq: triggers}), 0
	for result := Unfinished; result == Unfinished; {
		m = load(t, m.rules, stateOf(m))
		m.Portion(500_000)
		result = m.Fold(&answer, 0, timeout)
		for _, v := range m.Verdicts() {
			given++
			if v.Message != "matched a ("+wording.Name(answer.ID)+")" {
				t.Fatalf("verdict %d says %q", given, v.Message)
			}
		}
		if size := len(stateOf(m)); size > 30*rules*triggers {
			t.Fatalf("the state has %d bytes", size)
		}
	}
	if given != rules*triggers {
		t.Errorf("%d verdicts", given)
	}
}
