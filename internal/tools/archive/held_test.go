package archive

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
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

// The node logs that deadlines have waited since it was paused. Another knows that they went on after 6 s.
func TestAPausedNodesHoldEndsWhereTheOthersWentOn(t *testing.T) {
	t.Parallel()
	at := minutes(10)
	paused, resumed := wallSpan{minutes(1), at.Add(-12 * time.Second)}, wallSpan{at.Add(-6 * time.Second), minutes(20)}
	for _, c := range []struct {
		punctual []wallSpan
		unheard  int64
		want     string
	}{
		{[]wallSpan{paused, resumed}, 12_000, "map[order overdue:1]"},
		{[]wallSpan{paused, resumed}, 3000, "map[order match:1]"}, // the monitor still had the deadline
		{[]wallSpan{paused}, 12_000, "map[order match:1]"},
		{nil, 12_000, "map[order match:1]"},
	} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		for _, s := range c.punctual {
			r.notePunctual(s)
		}
		r.add(at.Add(-12*time.Second), event.Event{Entity: "order", Key: "o1", Type: "held", ID: event.ID{Source: "shop", Seq: 1}})
		r.addStamped(at, schema.Stamp{Cut: -11_000, Held: 12_000, Unheard: c.unheard}, event.Event{Entity: "order", Key: "o1", Type: "released", ID: event.ID{Source: "shop", Seq: 2}})
		r.commitUnder(minutes(20), "entity: order\nrules: [{name: answered, when: held, expect: released, within: 4s}]\n")
		if got := reported(t, dir, time.Time{}, false); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
