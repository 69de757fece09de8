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

func TestTheLastNodeToStopDoesNotImposeItsFlags(t *testing.T) {
	usual := cluster.Timeouts{Pending: time.Minute, Retain: time.Hour, RetainIdle: 2 * time.Hour}
	for _, nodes := range []int{3, 5} {
		w := newWorld(t, 3, nodes, 16)
		for _, m := range w.nodes {
			m.timeouts = usual
		}
		w.nodes[0].timeouts.Retain = time.Second
		start(w.nodes...)
		w.settle()
		for _, m := range w.nodes[1:] {
			m.Leave()
			w.run(time.Minute)
		}
		if got := w.newest.Timeouts; got != usual {
			t.Errorf("%d nodes have stopped but for one, and the timeouts are %+v", nodes, got)
		}
	}
}

func TestATimeoutChangesWhenAllMachinesAreReplaced(t *testing.T) {
	w := running(t, 3, 5, 16)
	next := w.newest.Timeouts
	next.Retain += time.Hour
	for _, old := range w.nodes[:5] {
		m := w.add()
		m.timeouts = next
		m.start()
		w.run(10 * time.Second)
		old.Leave()
		w.run(time.Minute)
	}
	if got := w.newest.Timeouts; got != next {
		t.Errorf("the timeouts are %+v", got)
	}
}
