package store

import (
	"testing"
	"time"

	"rove.example/rove/internal/sys/thread"
	"rove.example/rove/internal/verify/crowded"
)

func TestEventsGoFirstAndThenCopiesAndThenMerges(t *testing.T) {
	var a aside
	now := time.Now()
	for _, step := range []struct {
		name                           string
		after                          time.Duration
		copied, needed, copies, merges bool
	}{
		{name: "a copy with cores to spare", copied: true},
		{name: "a backlog during it", needed: true, copies: true, merges: true},
		{name: "its end", after: time.Second, merges: true},
		{name: "more copies", after: time.Minute, copied: true, merges: true},
		{name: "their end", after: copiesOverAfter},
		{name: "a backlog with no copy", needed: true, copies: true, merges: true},
		{name: "the end of that"},
	} {
		now = now.Add(step.after)
		if step.copied {
			a.afterPart()
		}
		a.set(step.needed, now)
		if copies, merges := a.copies.Load(), a.merges.Load(); copies != step.copies || merges != step.merges {
			t.Errorf("at %s, standing aside is %v for copies and %v for merges", step.name, copies, merges)
		}
	}
}

func TestACopyThatStandsAsideAllButStops(t *testing.T) {
	var a aside
	a.set(true, time.Now())
	if took := crowded.Time(func() { a.afterPart(); a.afterPart(); a.afterPart() }); took < thread.AsideRest {
		t.Errorf("three parts left a rival only %v", took)
	}
}
