package monitor

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// The trigger takes 3 s to arrive, so its stated time is in the past although its clock is ahead. The answer is a program's, and 1 s late.
func TestALeadThatADelayHidesPassesNoLateAnswerFromAnotherClock(t *testing.T) {
	t.Parallel()
	const asked, delay, took = time.Minute, 3 * time.Second, 11 * time.Second
	entity, founded := besideALog(t, "when: t; expect: a; within: 10s; order: any"), time.Unix(1_700_000_000, 0)
	judge := func(lead time.Duration) error {
		events, m := script("log#1:1 t; x:1 a"), load(t, entity, nil)
		events[0].Emitted, events[1].Emitted = asked+delay, asked+took
		events[0].Backdate(founded.Add(asked+lead), founded.Add(asked+delay))
		for _, e := range events {
			m.Fold(&e, e.Emitted, time.Minute)
		}
		if got := m.Verdicts(); len(got) == 1 && got[0].Outcome == verdict.Satisfied {
			return errors.New("the late answer has passed")
		}
		return nil
	}
	if err := judge(0); err != nil {
		t.Error(err)
	}
	known.Bug(t, judge(2*time.Second), "has passed")
}
