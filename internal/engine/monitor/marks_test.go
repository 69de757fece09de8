package monitor

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

func TestALossOutlastsItsMark(t *testing.T) {
	for name, c := range map[string]struct {
		lose func(m *Monitor)
		want string
	}{
		"state":  {func(m *Monitor) { m.Mark(verdict.StateLost, "") }, "* state_lost"},
		"filter": {func(m *Monitor) { m.Mark(verdict.Dropped, "") }, "* dropped"},
		"notice": {func(m *Monitor) { foldAll(m, script("desk:1 dropped")) }, "* dropped"},
		"gap":    {func(m *Monitor) { foldAll(m, script("desk:2 closed")) }, "* missing_event"},
	} {
		t.Run(name, func(t *testing.T) {
			m := load(t, compile(t, "never: closed, closed", "when: c; require: a"), nil)
			c.lose(m)
			m.Expire(timeout)
			m.RenewMark(time.Hour)
			m = load(t, m.rules, stateOf(m))
			foldAll(m, script("app:1 a; app:2 c"))
			wantVerdicts(t, m, "r1 app:2 satisfied")
			foldAll(m, script("app:3 closed"))
			wantVerdicts(t, m, c.want)
		})
	}
}

func TestADroppedEventMayBeTheOneThatLacksALink(t *testing.T) {
	m := load(t, compile(t, "when: released; require: cleared; unlinked: {wait: 5s}"), nil)
	foldAll(m, script("customs:1 dropped; gate:1 released"))
	m.Expire(Forever)
	wantVerdicts(t, m, "* dropped", "r0 gate:1 missing_event")
}

// The monitor gets the same from a filter that is right as from a false hit. Only the violation of "unlinked" says that no such event exists anywhere.
func TestADropThatOnlyAFilterTellsOfGivesNoUnlinkedViolation(t *testing.T) {
	m := load(t, compile(t, "when: released; require: cleared; unlinked: {wait: 5s}", "when: released; require: cleared"), nil)
	m.Mark(verdict.Dropped, "")
	foldAll(m, script("gate:1 released; gate:2 cleared; gate:3 released"))
	m.Expire(Forever)
	wantVerdicts(t, m, "* dropped", "r0 gate:1 missing_event", "r0 gate:3 satisfied", "r1 gate:1 violated", "r1 gate:3 satisfied")

	m = load(t, compile(t, "when: released; require: cleared; unlinked: {wait: 5s}"), nil)
	foldAll(m, script("gate:1 released"))
	m.Mark(verdict.Dropped, "") // during the wait
	m.Expire(Forever)
	wantVerdicts(t, m, "* dropped", "r0 gate:1 missing_event")
}

func TestAKeyThatLacksARuleIsMarkedAgainOnceItsMarkHasExpired(t *testing.T) {
	const had = "when: paid; require: opened"
	for name, deprive := range map[string]func(m *Monitor, next *rules.Entity){
		"an event waited in format 4": func(m *Monitor, next *rules.Entity) {
			m.Adopt(next, 0)
			m.mark(verdict.NoStart, "")
			m.withdrawn.Add(1)
			m.compact()
		},
		"the state was too large": func(m *Monitor, next *rules.Entity) {
			(&adoption{Monitor: m, Succession: next.Succeed(m.rules, m.legacy())}).strand()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := load(t, compile(t, had), nil)
			foldAll(m, script("app:1 opened; app:3 other"))
			deprive(m, compile(t, had, "when: paid; forbid: frozen -> not thawed"))
			wantVerdicts(t, m, "* no_start")
			foldAll(m, script("app:2 other"))
			m = load(t, m.rules, stateOf(m))
			m.RenewMark(time.Hour)
			wantVerdicts(t, m)
			m = load(t, m.rules, stateOf(m))
			foldAll(m, script("app:4 frozen"))
			wantVerdicts(t, m, "* no_start")
		})
	}
}

func TestARuleThatWasRemovedOnPurposeBringsNoMarkBack(t *testing.T) {
	afterRemoval := func(format4 bool) error {
		const stays = "when: paid; require: opened"
		m := load(t, compile(t, stays, "when: sent; require: opened"), nil)
		foldAll(m, script("app:1 opened; app:1 other"))
		wantVerdicts(t, m, "* conflict")
		m = load(t, m.rules, stateOf(m))
		m.RenewMark(time.Hour)
		(&adoption{Monitor: m, Succession: compile(t, stays).Succeed(m.rules, m.legacy())}).strand()
		if format4 { // which did not store this flag
			m.flags &^= pared
			m.compact()
		}
		m = load(t, m.rules, stateOf(m))
		if foldAll(m, script("app:2 sent")); len(m.Verdicts()) > 0 {
			return errors.New("the key is marked again")
		}
		return nil
	}
	if err := afterRemoval(false); err != nil {
		t.Fatal(err)
	}
	t.Run("in format 4", func(t *testing.T) { known.Bug(t, afterRemoval(true), "marked again") })
}
