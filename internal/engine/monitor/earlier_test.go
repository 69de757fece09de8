package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

// overtaken is a key whose trigger was emitted 20 s ago, and is still on its way.
type overtaken struct {
	*live
	asked time.Duration
}

func newOvertaken(t *testing.T, specs ...string) overtaken {
	l := newLive(t, document(specs...))
	return overtaken{l, l.now - 20*time.Second}
}

// try folds a script's events as emitted so long after the trigger.
func (o overtaken) try(text string, after time.Duration) {
	for _, e := range script(text) {
		e.Emitted = o.asked + after
		o.fold(e)
	}
}

// ask folds the trigger, and lets its time run out.
func (o overtaken) ask() {
	o.try(`asker:1 t {"n":1}`, 0)
	o.pass(time.Minute)
}

// cutAll has cuts take the events so far.
func (o overtaken) cutAll() {
	o.pieces.cuts = CutSizes{Recent: 4, Facts: 100, Open: 100}
	for seq := 1; seq <= 40; seq++ {
		o.fold(newEvent("busy", seq, "other", ""))
	}
}

const (
	anyAnswer = "when: t as t; expect: a as x; order: any; within: 10s; where: x.n == t.n"

	timely, tooLate = time.Second, 20 * time.Second
)

func TestAnEarlierTryCountsForATriggerThatIsYetToCome(t *testing.T) {
	o := newOvertaken(t, anyAnswer)
	o.try(`x:1 a {"n":1}`, tooLate)
	o.try(`x:1 a {"n":1}`, timely)
	o.ask()
	o.want("r0 asker:1 satisfied")
}

// A monitor keeps one fact for a source's run of equal answers.
func TestARunOfEqualAnswersCountsFromItsEarliestStamp(t *testing.T) {
	for name, stamps := range map[string][]time.Duration{"first try": {timely}, "retry": {tooLate, timely}} {
		t.Run(name, func(t *testing.T) {
			o := newOvertaken(t, anyAnswer)
			o.try(`x:1 a {"n":1}`, tooLate)
			for _, stamp := range stamps {
				o.try(`x:2 a {"n":1}`, stamp)
			}
			o.ask()
			o.want("r0 asker:1 satisfied")
		})
	}
}

func TestAnEarlierTryCountsThoughACutKeptAnEqualAnswerInItsPlace(t *testing.T) {
	o := newOvertaken(t, anyAnswer)
	o.try(`x:1 a {"n":1}`, tooLate-time.Second)
	o.try(`y:1 a {"n":1}`, tooLate)
	o.cutAll()
	o.try(`y:1 a {"n":1}`, timely)
	o.ask()
	o.want("r0 asker:1 satisfied")
}

// No fact is equal to the dropped answer for all rules, so none can take its stamp.
func TestAnEarlierTryCountsThoughACutDroppedItsAnswer(t *testing.T) {
	judge := func(cuts bool) error {
		o := newOvertaken(t, anyAnswer, `when: u; until: count("a") >= 2; within: 10s`)
		o.try(`x:1 a {"n":1}`, tooLate-time.Second)
		o.try(`y:1 a {"n":1}`, tooLate)
		if cuts {
			o.cutAll()
		}
		o.try(`y:1 a {"n":1}`, timely)
		if o.ask(); !slices.Equal(outcomes(o.verdicts), []string{"r0 asker:1 satisfied"}) {
			return fmt.Errorf("the verdicts are %q", outcomes(o.verdicts))
		}
		return nil
	}
	if err := judge(false); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, judge(true), "asker:1 overdue")
}

func TestAnEarlierTryLendsItsStampToNoOtherAnswer(t *testing.T) {
	for _, cuts := range []bool{false, true} {
		o := newOvertaken(t, anyAnswer)
		o.try(`x:1 a {"n":1}; x:2 a {"n":2}; x:3 other; y:1 a {"n":2}`, tooLate)
		if cuts {
			o.cutAll()
		}
		o.try(`x:2 a {"n":2}; x:3 other; y:1 a {"n":2}`, timely)
		o.ask()
		o.want("r0 asker:1 overdue")
	}
}

// Its own time can't be compared with a live trigger, so its stamp decides.
func TestAnEarlierTryOfABackdatedAnswerCounts(t *testing.T) {
	o, founded := newOvertaken(t, "when: t; expect: a; within: 10s"), time.Unix(1_700_000_000, 0)
	o.try("asker:1 t", 0)
	answer := newEvent("log", 1, "a", "", event.ID{Source: "asker", Seq: 1})
	answer.Backdate(founded.Add(o.asked), founded.Add(o.asked+timely))
	for _, stamp := range []time.Duration{tooLate, timely} {
		answer.Emitted = o.asked + stamp
		o.fold(answer)
	}
	o.pass(time.Minute)
	o.want("r0 asker:1 satisfied")
}
