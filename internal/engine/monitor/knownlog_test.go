package monitor

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

func TestOnlyALogThatStartsAfterAResetIsJudgedOnAMarkedKey(t *testing.T) {
	const resetAt, later, earlier = time.Hour, time.Hour + time.Second, time.Hour - time.Second
	set, err := rules.Parse([]byte("{entity: thing, rules: [{name: r, when: shipped, require: paid}]}"))
	if err != nil {
		t.Fatal(err)
	}
	logs := strings.NewReplacer("A#", "a.0123abcd/0#", "B#", "b.0123abcd/0#")
	for name, test := range map[string]struct {
		emitted              time.Duration
		before, events, want string
		lossBeforeLast       bool
	}{
		"a paid order":       {emitted: later, events: "A#1:1 placed resumes; A#2:1 paid resumes; A#3:1 shipped resumes", want: "satisfied"},
		"an unpaid one":      {emitted: later, events: "A#1:1 placed resumes; A#3:1 shipped resumes", want: "violated"},
		"a start that waits": {emitted: later, events: "A#1:1 placed s:1 resumes; A#3:1 shipped resumes; s:1 other", want: "violated"},
		"no start":           {emitted: later, events: "A#2:1 other resumes; A#3:1 shipped resumes", want: "missing_event"},
		"an old start":       {emitted: earlier, events: "A#1:1 placed resumes; A#3:1 shipped resumes", want: "missing_event"},
		"an old one's gate":  {emitted: earlier, events: "A#~break@1.1:1 other; A#1:1 placed resumes; A#3:1 shipped resumes", want: "missing_event"},
		"another log":        {emitted: later, events: "A#1:1 placed resumes; B#3:1 shipped A#1:1 resumes", want: "missing_event"},
		"a library's start":  {emitted: later, events: "p#1:1 placed resumes; p#3:1 shipped resumes", want: "missing_event"},
		"a key of a backup":  {emitted: later, before: "A#1:1 placed resumes", events: "A#3:1 shipped resumes", want: "missing_event"},
		"a second loss":      {emitted: later, events: "A#1:1 placed resumes; A#3:1 shipped resumes", lossBeforeLast: true, want: "missing_event"},
	} {
		t.Run(name, func(t *testing.T) {
			var state []byte
			var got []string
			step := func(do func(m *Monitor)) {
				m := load(t, set.Entity("thing"), state)
				m.RunIn(InFormat7)
				m.SetReset(resetAt)
				do(m)
				got, state = append(got, outcomes(m.Verdicts())...), stateOf(m)
			}
			if test.before != "" {
				step(func(m *Monitor) { foldAll(m, script(logs.Replace(test.before))) })
			}
			events := script(logs.Replace(test.events))
			for i := range events {
				if test.lossBeforeLast && i == len(events)-1 {
					step(func(m *Monitor) { m.Mark(verdict.StateLost, "lost") })
				}
				step(func(m *Monitor) {
					m.KeepMarked(verdict.StateLost, "forgotten")
					events[i].Emitted, events[i].Begins = test.emitted, events[i].Type == "placed"
					m.Fold(&events[i], later, timeout)
				})
			}
			step(func(m *Monitor) { m.Expire(later + 2*timeout) })
			if got[0] != "* state_lost" || !strings.HasPrefix(got[len(got)-1], "r ") || !strings.HasSuffix(got[len(got)-1], test.want) {
				t.Errorf("the verdicts are %q", got)
			}
		})
	}
}
