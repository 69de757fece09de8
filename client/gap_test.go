package client_test

import (
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/verify/streamtest"
)

func TestSaturatedNodeGetsFewerWrites(t *testing.T) {
	const gap, events = 50 * time.Millisecond, 60
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	emit := func() {
		c.Emit(t.Context(), "parcel", "P1", "scanned")
	}
	emit()
	flush(c)
	node.AskForGap(gap)
	emit()
	flush(c) // the gap came before this answer
	before, began := node.Frames(), time.Now()
	for range events {
		emit()
		time.Sleep(4 * time.Millisecond)
	}
	flush(c)
	// The client's own rate allows for shorter gaps only in its first 50 ms.
	most := int(time.Since(began)/gap) + 8
	if frames := node.Frames() - before; frames > most || len(node.Events()) != events+2 {
		t.Errorf("%d events came in %d frames, want at most %d", len(node.Events())-2, frames, most)
	}
}

func TestEventsLingerIfTheNodeOffersThat(t *testing.T) {
	const events = 60
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	emit := func() {
		c.Emit(t.Context(), "parcel", "P1", "scanned")
	}
	emit()
	flush(c)
	node.OfferLinger(limits.Linger)
	emit()
	flush(c) // the offer came before this answer
	before, began := node.Frames(), time.Now()
	for range events {
		emit()
		time.Sleep(4 * time.Millisecond)
	}
	flush(c)
	most := int(time.Since(began)/limits.Linger) + 4
	if frames := node.Frames() - before; frames > most || len(node.Events()) != events+2 {
		t.Errorf("%d events came in %d frames, want at most %d", len(node.Events())-2, frames, most)
	}
}
