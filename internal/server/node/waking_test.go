package node

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

func TestEventsAreRefusedAfterAPauseOfHalfTheirRetention(t *testing.T) {
	settings := &cluster.Settings{
		Timeouts:   cluster.Timeouts{Retain: 10 * time.Minute, RetainIdle: time.Hour},
		Retentions: []cluster.Retention{{Entity: "brief", Retain: time.Millisecond}},
	}
	var w waking
	now := time.Now()
	for _, step := range []struct {
		gap                time.Duration
		woke, usual, brief bool
	}{
		{0, false, false, false},
		{leastPause - 1, false, false, false},
		{leastPause, true, false, true},
		{4 * time.Minute, true, false, true},
		{5 * time.Minute, true, true, true},
		{staleFor - 1, true, true, true},
		{1, false, false, true},
		{staleFor / 4, false, false, true},
		{staleFor / 4, false, false, true},
		{staleFor / 4, false, false, true},
		{staleFor / 4, false, false, false},
	} {
		now = now.Add(step.gap)
		woke, usual := w.woke(now), w.stale([]event.Event{{Entity: "usual"}}, settings)
		brief := w.stale([]event.Event{{Entity: "usual"}, {Entity: "brief"}}, settings)
		if woke != step.woke || usual != step.usual || brief != step.brief {
			t.Errorf("after %v more, woke is %t, and stale is %t and %t", step.gap, woke, usual, brief)
		}
	}
}

// The process freezes just after it has read the clock. When it wakes, another goroutine is the first to run, and brings an old post.
func TestAPostThatComesRightAfterAPauseIsStale(t *testing.T) {
	settings := &cluster.Settings{Timeouts: cluster.Timeouts{Retain: time.Minute, RetainIdle: time.Hour}}
	var w waking
	var in inbox
	before := time.Now()
	batches, _ := w.take(&in, func() time.Time {
		in.batches = append(in.batches, request.Batch{Events: []event.Event{{Entity: "parcel"}}})
		return before
	})
	if len(batches) == 0 {
		batches, _ = w.take(&in, func() time.Time { return before.Add(time.Minute) })
	}
	if len(batches) != 1 || !w.stale(batches[0].Events, settings) {
		t.Errorf("%d batches came, and none was stale", len(batches))
	}
}
