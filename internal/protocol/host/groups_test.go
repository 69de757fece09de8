package host

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

func TestAProcessThatIsSeldomSampledStillJoinsNewGroups(t *testing.T) {
	var gs groups
	s, now := &sender{}, time.Second
	joined := func(other string) bool {
		now += time.Millisecond
		e := event.Event{ID: event.ID{Source: "a#1"}, After: []event.ID{{Source: other}}}
		gs.isModest(&batch{Batch: request.Batch{Events: []event.Event{e}}, sender: s, since: now}, true)
		return gs.of(processOf("a"), now) == gs.of(processOf(other), now)
	}
	for range 2 * dullSamples {
		if !joined("b") {
			t.Fatal("a new process's edge was passed over")
		}
	}
	if joined("c") {
		t.Error("every batch is sampled")
	}
	if now += sampleEvery; !joined("c") || !joined("d") {
		t.Error("a new edge was not found in time, or the one after it not at once")
	}
	if now += groupsLast; !joined("e") || gs.of(processOf("b"), now) == gs.of(processOf("a"), now) {
		t.Error("the groups were not found anew")
	}
}
