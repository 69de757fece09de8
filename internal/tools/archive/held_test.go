package archive

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

// A capture is emitted before a doubted shipment, and arrives 12 s later. Some notes arrive in between.
func TestADoubtWaitsForASenderHoweverBusyItsKeyIs(t *testing.T) {
	t.Parallel()
	for _, notes := range []uint64{10, 10_000} {
		dir := t.TempDir()
		r, at := newRecording(t, dir, cluster.Part{}), minutes(10)
		r.add(at, doubted)
		for seq := range notes {
			r.add(at.Add(8*time.Second), event.Event{Entity: "order", Key: "o1", Type: "noted", ID: event.ID{Source: "shop", Seq: seq + 1}})
		}
		r.add(at.Add(12*time.Second), event.Event{Entity: "order", Key: "o1", Type: "captured", ID: event.ID{Source: "bank", Seq: 1}, Age: 13 * time.Second})
		r.commitAt(minutes(20))
		if got := reported(t, dir, time.Time{}, false); got != "map[order unordered:1]" {
			t.Errorf("among %d notes: %s", notes, got)
		}
	}
}

// Nothing says which keys a node had events of when it crashed.
func TestACrashThatLosesNoEventMarksNoKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	all, _ := order(1, true, 0)
	r.add(minutes(1), all[:2]...)
	r.addGap(Gap{events, minutes(2), minutes(3), "an idle node crashed"})
	r.add(minutes(4), all[2])
	r.commitAt(minutes(10))
	var broken error
	if got := reported(t, dir, time.Time{}, false); got != "map[order match:1 rove.archive dropped:1]" {
		broken = fmt.Errorf("the backtest gives %s", got)
	}
	known.Bug(t, broken, "order dropped:1 order match:1")
}
