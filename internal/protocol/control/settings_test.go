package control_test

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestATimeoutChangesOnlyOnceEveryNodeAsksForIt(t *testing.T) {
	first := cluster.Timeouts{Pending: time.Minute, Retain: time.Hour, RetainIdle: 2 * time.Hour}
	second := cluster.Timeouts{Pending: time.Second, Retain: 3 * time.Hour, RetainIdle: 2 * time.Hour}
	w := newWorld(t, 3, 5, 16)
	want := func(timeouts cluster.Timeouts) {
		t.Helper()
		w.settle()
		for _, m := range w.nodes {
			if got := m.View().Settings; got.Timeouts != timeouts || got.Format != cluster.Format {
				t.Fatalf("%s works with %+v, want %+v", m.name, got, timeouts)
			}
		}
	}
	for _, m := range w.nodes {
		m.timeouts = first
	}
	w.nodes[0].timeouts.Retain = time.Second // founders that differ get the longest
	start(w.nodes...)
	for _, m := range w.nodes {
		want(first)
		m.timeouts = second
		m.start()
	}
	want(second)

	kill(w.nodes...)
	for _, m := range w.nodes {
		m.timeouts = first
	}
	start(w.nodes...)
	want(first)
}
