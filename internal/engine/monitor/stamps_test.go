package monitor

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// timetable works out from the tries alone which answers may count, and which must.
type timetable struct {
	tries    map[event.ID][]delivery // in the order of their arrivals
	ready    map[event.ID]time.Duration
	holdBack time.Duration
}

func timetableOf(c *timedCase) timetable {
	x := timetable{map[event.ID][]delivery{}, map[event.ID]time.Duration{}, c.holdBack}
	for _, d := range c.tries {
		x.tries[d.ID] = append(x.tries[d.ID], d)
	}
	for _, e := range c.events {
		ready := max(x.tries[e.ID][0].at, x.ready[event.ID{Source: e.Source, Seq: e.Seq - 1}])
		for _, id := range e.After {
			ready = max(ready, x.ready[id])
		}
		x.ready[e.ID] = ready
	}
	return x
}

func (x timetable) earliest(id event.ID) time.Duration {
	return slices.MinFunc(x.tries[id], func(a, b delivery) int { return cmp.Compare(a.Emitted, b.Emitted) }).Emitted
}

// betweenRecords judges an answer to a backlog's trigger by the times of their records, if the answer has one.
// A replay does not say when it sent its events, so its times can't be compared with stamps.
func betweenRecords(trigger, answer delivery, within time.Duration) bool {
	took := answer.Instant().Sub(trigger.Instant())
	return !answer.Replayed || took <= within && (-took <= within || !trigger.Sent().IsZero())
}

// mayCount says that some try of the answer is timely for the first try of the trigger.
func (x timetable) mayCount(trigger, answer event.ID, within time.Duration) bool {
	t, a := x.tries[trigger][0], x.tries[answer][0]
	switch took := x.earliest(answer) - t.Emitted; {
	case !t.Replayed:
		return took <= within+limits.AnswerSlack+leastEarly
	case a.Replayed || t.Sent().IsZero():
		return betweenRecords(t, a, within)
	}
	return x.earliest(answer)-t.happened <= within+limits.AnswerSlack+leastEarly
}

// mustCount says that some try of the answer is timely for all those of the trigger, and was ready before the timeout.
func (x timetable) mustCount(trigger, answer event.ID, within time.Duration) bool {
	t, began, wait := x.tries[trigger][0], x.earliest(trigger), within
	switch {
	case t.Replayed && t.Sent().IsZero():
		began, wait = Forever/2, timeout
	case t.Replayed:
		began, wait = t.happened, max(within, backlogWait)
	}
	return slices.ContainsFunc(x.tries[answer], func(a delivery) bool {
		timely := a.Emitted-began <= within
		if t.Replayed && a.Replayed {
			timely = betweenRecords(t, a, within)
		}
		return timely && max(a.at, x.ready[answer]) < x.ready[trigger]+wait+x.holdBack
	})
}

// satisfiedIf returns the instances that the brute-force evaluator finds satisfied, if inTime says which answers count.
func (c *timedCase) satisfiedIf(t *testing.T, inTime oracle.InTime) map[verdict.Instance]bool {
	r, err := oracle.Compile(c.text)
	if err != nil {
		t.Fatal(err)
	}
	r.TimeBy(inTime)
	verdicts, err := r.Evaluate(c.events)
	if err != nil {
		t.Fatal(err)
	}
	satisfied := map[verdict.Instance]bool{}
	for _, v := range verdicts {
		satisfied[v.Instance] = v.Outcome == verdict.Satisfied
	}
	return satisfied
}

// No late answer passes, and none is overdue that has a timely try before the timeout.
// Most histories are short, since in a long one nearly every trigger has some answer whose first try is timely.
func TestTheStampsOfAllTriesDecideWhetherAnAnswerWasInTime(t *testing.T) {
	t.Parallel()
	total, decided := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		c := newTimedCase(t, seed, []int{2, 3, 4, 4, 5, 8, 20}[seed%7], 25)
		x := timetableOf(c)
		may, must := c.satisfiedIf(t, x.mayCount), c.satisfiedIf(t, x.mustCount)
		for _, l := range []*live{c.whole, c.cut} {
			for _, v := range l.deliver(c.tries, c.holdBack) {
				if v.Outcome == verdict.Satisfied && !may[v.Instance] || v.Reason == verdict.Overdue && must[v.Instance] {
					t.Fatalf("with cuts %t, %v is %v, %v (%s)\n%v", l == c.cut, v.Instance, v.Outcome, v.Reason, v.Message, c)
				}
				if total++; may[v.Instance] == must[v.Instance] {
					decided++
				}
			}
		}
	}
	t.Logf("the stamps left no choice for %d of %d verdicts", decided, total)
	if *seeds > 100 && decided < total*3/4 {
		t.Error("that tests too little")
	}
}
