package monitor

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/verify/known"
)

func TestManyFlowsThatNeverMeetAreJudgedExactly(t *testing.T) {
	t.Parallel()
	judge := func(flows int) error {
		m := load(t, compile(t, `when: paid; assert: count("paid") == count("login"); unordered: ignore`), nil)
		m.CutAt(tenthCuts)
		for i := range 6000 {
			source, seq := fmt.Sprint("p", i%flows), i/flows*2
			foldAll(m, []event.Event{newEvent(source, seq+1, "login", ""), newEvent(source, seq+2, "paid", "")})
		}
		return firstInconclusive(m)
	}
	if err := judge(100); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(3000), "inconclusive: limit")
}

func TestALateJoinOfManyEndedFlowsIsJudgedExactly(t *testing.T) {
	t.Parallel()
	judge := func(flows int) error {
		m := load(t, compile(t, fmt.Sprintf(`when: joined; assert: count("done") == %d; unordered: ignore`, flows)), nil)
		m.CutAt(tenthCuts)
		var ends []event.ID
		for i := range flows {
			e := newEvent(fmt.Sprintf("p%04d", i), 1, "done", "")
			foldAll(m, []event.Event{e})
			ends = append(ends, e.ID)
		}
		for seq := range 3 * tenthCuts.Recent {
			foldAll(m, []event.Event{newEvent("busy", seq+1, "other", "")})
		}
		foldAll(m, []event.Event{newEvent("join", 1, "joined", "", ends...)})
		return firstInconclusive(m)
	}
	if err := judge(tenthCuts.Idle / 2); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(5*tenthCuts.Idle), "inconclusive: limit")
}

func TestThreeSetsThatEachFillTheirRoomAreJudgedAsAlone(t *testing.T) {
	t.Parallel()
	var history []event.Event
	var sets []rulebook.Set
	for _, kind := range []string{"a", "b", "c"} {
		sets = append(sets, ruleSet(kind, hoarders(kind, "")...))
		for n := range 30 {
			history = append(history, newEvent("s", len(history)+1, kind, fmt.Sprintf(`{"n":%d}`, n)))
		}
	}
	for _, kind := range append(slices.Repeat([]string{"other"}, 50), "t") {
		history = append(history, newEvent("s", len(history)+1, kind, `{"n":0}`))
	}
	judge := func(sets []rulebook.Set) error {
		m := load(t, compileSets(t, sets...), nil)
		m.CutAt(CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 30})
		foldAll(m, history)
		return firstInconclusive(m)
	}
	if err := errors.Join(judge(sets[:2]), judge(sets[1:])); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(sets), "inconclusive: limit")
}

func TestRulesThatStateDifferentTimesLeaveRoomForThePromisedEvents(t *testing.T) {
	t.Parallel()
	judge := func(times int) error {
		m := load(t, compile(t, numbered(200, func(i int) string {
			return fmt.Sprintf("when: held as t; expect: done; within: {expr: t.seconds + %d}", i%times)
		})...), nil)
		for seq := range promisedEvents / 10 {
			foldAll(m, []event.Event{newEvent("s", seq+1, "held", `{"seconds":3600}`)})
		}
		if m.compact(); len(m.log) > promisedBytes/10 {
			return fmt.Errorf("a tenth of the events take %d bytes, over a tenth of the room", len(m.log))
		}
		return nil
	}
	if err := judge(1); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(200), "over a tenth of the room")
}
