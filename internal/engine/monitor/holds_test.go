package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func TestAFileSettlesMoreVerdictsThanAClusterHasRoomFor(t *testing.T) {
	t.Parallel()
	const triggers = 12_000
	rules := numbered(8, func(int) string { return `when: t; assert: count("opened") == 1` })
	m := load(t, parsed(t, withSettle("1s", rules...)).Entity("thing"), nil)
	foldAll(m, script("s:1 opened"+lostContext))
	for seq := range triggers {
		foldAll(m, []event.Event{newEvent("s", 2+seq, "t", "")})
	}
	m.Expire(Forever)
	counts := map[verdict.Outcome]int{}
	for _, v := range m.Verdicts() {
		counts[v.Outcome]++
	}
	if len(counts) != 1 || counts[verdict.Satisfied] != len(rules)*triggers {
		t.Errorf("the outcomes are %v", counts)
	}
}

func TestAnEventVisitsOnlyTheHoldsThatItSpoils(t *testing.T) {
	t.Parallel()
	visits := func(events int) int64 {
		m := load(t, parsed(t, withSettle("1s", "when: t; require: t -> never")).Entity("thing"), nil)
		foldAll(m, script("root:1 other"+lostContext))
		for i := range events {
			foldAll(m, []event.Event{newEvent(fmt.Sprint("flow", i%2), 1+i/2, "t", "", event.ID{Source: "root", Seq: 1})})
		}
		if len(m.doubts.open()) != events {
			t.Fatalf("%d of %d triggers are held", len(m.doubts.open()), events)
		}
		return m.work.Visited()
	}
	if few, many := visits(400), visits(4000); many > 20*few {
		t.Errorf("400 events take %d visits, and 4,000 take %d", few, many)
	}
}
