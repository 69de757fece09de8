package archive

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/verify/known"
)

func (r *recording) addNumbered(at time.Time, first int64, all ...event.Event) {
	for i, e := range all {
		r.addStamped(at, schema.Stamp{Number: first + int64(i)}, e)
	}
}

// A reader that has stopped keeps the monitor past both of its retentions, so the cluster finds the shipment paid.
func TestAKeyThatTheClusterKeptForLongerIsNotTakenForNew(t *testing.T) {
	t.Parallel()
	for number, want := range map[int64]string{3: "map[order match:1]", 1: "map[order no_match:1]"} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		r.takeRetentions(&schema.Roster{Retentions: retentions{"": {Retain: time.Second, RetainIdle: time.Second}}})
		all, _ := order(1, true, 1)
		r.addNumbered(dawn, 1, all[:2]...)
		r.addNumbered(dawn.Add(3*time.Second), number, all[2])
		r.commitAt(minutes(10))
		if got := reported(t, dir, time.Time{}, false); got != want {
			t.Errorf("as number %d: %s", number, got)
		}
	}
}

// The same, but the shipment is logged only as a repeat, since the answer to its first commit was lost.
func TestAKeptKeyWhoseEventHasNoNumberIsNotTakenForNew(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	r.takeRetentions(&schema.Roster{Retentions: retentions{"": {Retain: time.Second, RetainIdle: time.Second}}})
	all, right := order(1, true, 1)
	r.addNumbered(dawn, 1, all[:2]...)
	r.add(dawn.Add(3*time.Second), all[2])
	r.give(dawn.Add(3*time.Second), right)
	r.commitAt(minutes(10))
	var broken error
	if got := reported(t, dir, time.Time{}, false); got != "map[order match:1]" {
		broken = fmt.Errorf("the backtest gives %s", got)
	}
	known.Bug(t, broken, "order no_match:1")
}

func TestACrashThatLosesNoEventMarksNoKey(t *testing.T) {
	t.Parallel()
	const whole, marked = "map[order match:1 rove.archive dropped:1]", "map[order dropped:1 order match:1 rove.archive dropped:1]"
	crash := Gap{events, minutes(2), minutes(3), "an idle node crashed"}
	for _, c := range []struct {
		gap   Gap
		stamp schema.Stamp
		want  string
	}{
		{crash, schema.Stamp{Number: 3}, whole},
		{crash, schema.Stamp{Number: 4}, marked},
		{crash, schema.Stamp{Number: 3, Marked: true}, marked},
		{Gap{events, minutes(2), minutes(3), restored}, schema.Stamp{Number: 3}, marked},
		{Gap{verdicts, minutes(2), minutes(3), "they expired"}, schema.Stamp{Number: 3}, marked},
	} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		all, _ := order(1, true, 0)
		r.addNumbered(minutes(1), 1, all[:2]...)
		r.addGap(c.gap)
		r.add(minutes(3), all[1]) // its sender has missed the answer
		r.addStamped(minutes(4), c.stamp, all[2])
		r.commitAt(minutes(10))
		if got := reported(t, dir, time.Time{}, false); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestAKeyThatWasBornAfterAGapLacksNothing(t *testing.T) {
	t.Parallel()
	for number, want := range map[int64]string{1: "map[order no_match:1 rove.archive dropped:1]", 2: "map[order dropped:2 rove.archive dropped:1]"} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		r.addGap(Gap{events, minutes(2), minutes(3), "a node crashed"})
		r.addNumbered(minutes(3), number, event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: event.ID{Source: "shop#2", Seq: 1}, Resumes: true})
		r.commitAt(minutes(10))
		if got := reported(t, dir, time.Time{}, false); got != want {
			t.Errorf("as number %d: %s", number, got)
		}
	}
}

// A trigger's first try gets no answer. Its retry, if any, comes a minute later, and then its answer.
func TestAnUnansweredTryCountsUnlessTheNumbersShowThatItWasNotStored(t *testing.T) {
	t.Parallel()
	held, released := event.Event{Entity: "order", Key: "o1", Type: "held", ID: event.ID{Source: "shop", Seq: 1}}, event.Event{Entity: "order", Key: "o1", Type: "released", ID: event.ID{Source: "bank", Seq: 1}}
	for _, c := range []struct {
		retries       bool
		retry, answer int64 // their numbers
		want          string
	}{
		{true, 1, 2, "map[order match:1]"},
		{true, 5, 9, "map[order match:1]"},
		{true, 0, 2, "map[order overdue:1]"},
		{false, 0, 2, "map[order overdue:1]"},
		{false, 0, 1, "map[]"},
	} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		must(t, r.writeArrival(repeats, &arrival{Event: held, at: minutes(1), stamp: schema.Stamp{Unanswered: true}}))
		if c.retries {
			r.addNumbered(minutes(2), c.retry, held)
		}
		r.addNumbered(minutes(2).Add(time.Second), c.answer, released)
		r.commitUnder(minutes(10), "entity: order\nrules: [{name: answered, when: held, expect: released, order: any, within: 4s}]\n")
		if got := reported(t, dir, time.Time{}, false); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

// Another node's log has a repeat from the same moment, and is read first.
func TestANumberIsKeptThoughARepeatIsReadFirst(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	all, _ := order(1, true, 0)
	r.addNumbered(minutes(1), 1, all[0])
	for _, number := range []int64{0, 2} {
		must(t, r.takeEntry(&entry{arrival: arrival{Event: all[1], at: minutes(1), stamp: schema.Stamp{Number: number}}}))
	}
	r.addGap(Gap{events, minutes(2), minutes(3), "an idle node crashed"})
	r.addNumbered(minutes(4), 3, all[2])
	r.commitAt(minutes(10))
	if got := reported(t, dir, time.Time{}, false); got != "map[order match:1 rove.archive dropped:1]" {
		t.Error(got)
	}
}

// The shipment is left at the key's home, and another node folds it.
func TestACrashThatLosesNoEventMarksNoCrowdedKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	all, _ := order(1, true, 0)
	r.addNumbered(minutes(1), 1, all[:2]...)
	r.addGap(Gap{events, minutes(2), minutes(3), "an idle node crashed"})
	r.add(minutes(4), all[2])
	r.commitAt(minutes(10))
	var broken error
	if got := reported(t, dir, time.Time{}, false); got != "map[order match:1 rove.archive dropped:1]" {
		broken = fmt.Errorf("the backtest gives %s", got)
	}
	known.Bug(t, broken, "order dropped:1 order match:1")
}
