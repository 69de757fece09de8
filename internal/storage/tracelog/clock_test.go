package tracelog

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

func TestAStampSaysHowAnEventWasFolded(t *testing.T) {
	t.Parallel()
	const s = time.Second
	now, e := time.Now(), &event.Event{Age: s, Emitted: 54 * s, Earlier: 2 * s}
	for _, c := range []struct {
		watermark time.Duration
		fold      request.Folded
		want      schema.Stamp
	}{
		{59 * s, request.Folded{At: 59 * s, Number: 300, Marked: true}, schema.Stamp{Folded: 1000, Number: 300, Marked: true}},
		{59 * s, request.Folded{At: 60 * s, Unfired: 57 * s}, schema.Stamp{Held: 3002}},
		{50 * s, request.Folded{At: 60 * s, Unfired: 57 * s}, schema.Stamp{Held: 10_001, Unheard: 6999}},
		{50 * s, request.Folded{At: 55 * s, Unanswered: true}, schema.Stamp{Folded: 5000, Held: 5001, Unheard: 5001, Unanswered: true}},
	} {
		stamps := newStamper(&Clock{View: &cluster.View{}, Zero: now.Add(-time.Minute), Watermark: c.watermark, SureUntil: now}, now)
		c.fold.Event, c.want.Now, c.want.Cut, c.want.Earlier = e, 60_000, -5000, 2000
		if got := schema.ReadStamp(new(codec.NewReader(stamps.of(&c.fold).Append(nil)))); got != c.want {
			t.Errorf("%+v has the stamp %+v", c, got)
		}
	}
}

func TestASlowCommitsEventIsFoundOnce(t *testing.T) {
	t.Parallel()
	l := open(t, t.TempDir(), Options{})
	l.clock.Store(&Clock{View: &cluster.View{}, Zero: time.Now().Add(-time.Hour)})
	for _, unanswered := range []bool{true, false} {
		l.Append([]request.Folded{{Event: new(scan("P", 1, 10)), Unanswered: unanswered}})
		if found := find(t, l, "P"); len(found) != 1 {
			t.Errorf("it is found %d times", len(found))
		}
	}
}
