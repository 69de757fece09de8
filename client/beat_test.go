package client_test

import (
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/verify/streamtest"
)

func TestEventsGoOnceInABeatUnlessTheyAreFlushed(t *testing.T) {
	const period, events = limits.LongestBeat, 60
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	emit := func() { c.Emit(t.Context(), "parcel", "P1", "scanned") }
	emit()
	flush(c)
	node.TellBeat(period, 0)
	emit()
	flush(c) // the beat came before this answer
	before, began := node.Frames(), time.Now()
	for range events {
		emit()
		time.Sleep(4 * time.Millisecond)
	}
	flush(c)
	most := int(time.Since(began)/period) + 4
	if frames := node.Frames() - before; frames > most || len(node.Events()) != events+2 {
		t.Errorf("%d events came in %d frames, want at most %d", len(node.Events())-2, frames, most)
	}

	began = time.Now()
	for range events {
		emit()
		flush(c)
	}
	if took := time.Since(began); took > events*period*3/4 {
		t.Errorf("%d flushes took %v, as if each had waited for a beat", events, took)
	}
}
