package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// One flow has an event each second, far more than a cut has room for. The first and the last but one are triggers.
func TestRulesThatWaitAreJudgedExactlyOnALongFlow(t *testing.T) {
	var history []event.Event
	for seq := 1; seq <= 300; seq++ {
		e := newEvent("s", seq, "a", fmt.Sprintf(`{"n":%d}`, seq))
		if e.Replayed, e.Time = true, fmt.Append(nil, seq); seq == 1 || seq == 299 {
			e.Type = "t"
		}
		history = append(history, sealed(e))
	}
	for spec, want := range map[string][2]string{
		`until: count("a") >= 298; within: 1h`:                       {"satisfied", "overdue"},
		`until: count("a") >= 299; within: 1h`:                       {"overdue", "overdue"},
		`until: count("a") >= 101; within: 100s`:                     {"overdue", "overdue"},
		`until: count("a", attrs.n == t.n) > 0; within: 1h`:          {"overdue", "overdue"},
		`until: distinct("a", attrs.n >= 300) > 1; within: 1h`:       {"satisfied", "overdue"},
		"expect: a as a; where: a.n == t.n; order: any; within: 10s": {"overdue", "overdue"},
		"expect: a as a; where: a.n == t.n; order: any; within: 1h":  {"overdue", "limit"},
		"require: a -> b; unlinked: {wait: 1s}":                      {"violated", "violated"},
	} {
		r, cuts := compile(t, "when: t as t; "+spec), CutSizes{Recent: 10, Idle: 5, Facts: 30, Open: 30}
		got, _ := shownOf(t, r, cuts, history, func(v verdict.Verdict) bool { return v.Rule != verdict.Monitor })
		if !slices.Equal(got, []string{"r0 s:1 " + want[0], "r0 s:299 " + want[1]}) {
			t.Errorf("%s gives %q, and should give %q", spec, got, want)
		}
	}
}

// The answers overtake their trigger, and cuts then give them other numbers, or keep only one.
func TestAnswersThatOvertakeTheirTriggerKeepTheirTimesThroughCuts(t *testing.T) {
	t.Parallel()
	for want, delays := range map[string][]time.Duration{"overdue": {time.Minute}, "satisfied": {time.Second, time.Minute}} {
		for between := range 40 {
			l := newLive(t, document("when: t; expect: a; order: any; within: 10s", "when: u; require: b -> not c"))
			l.pieces.cuts = CutSizes{Recent: 8, Idle: 4, Facts: 100, Open: 100}
			trigger := newEvent("slow", 1, "t", "")
			trigger.Emitted, l.now = l.now, l.now+time.Minute
			for seq := 1; seq <= 20+between; seq++ {
				l.fold(newEvent("busy", seq, "bc"[seq%2:][:1], ""))
				for i := 0; seq == 20 && i < len(delays); i++ {
					answer := newEvent(fmt.Sprint("quick", i), 1, "a", "")
					answer.Emitted = trigger.Emitted + delays[i]
					l.fold(answer)
				}
			}
			l.fold(trigger)
			l.pass(time.Minute)
			if got := settledOutcomes(l.verdicts); !slices.Equal(got, []string{"r0 slow:1 " + want}) {
				t.Errorf("with answers after %v and %d more events, got %q", delays, between, got)
			}
		}
	}
}
