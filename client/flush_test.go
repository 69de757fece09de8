package client

import (
	"context"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

// The test plays a call of Emit that loses its processor once its event is counted.
func TestFlushDoesNotWaitOutTheLingerOfAnEmitThatItOvertook(t *testing.T) {
	c, err := New(Options{Nodes: []string{streamtest.Start(t, 1).URL}, Linger: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) })
	e := event.Event{Entity: "parcel", Key: "P1", Type: "paid", ID: ID{Source: "pay", Seq: 1}}
	it := c.intake.events.newItem(64)
	it.data, it.order = clientproto.AppendHead(it.data, &e), c.intake.queued.Add(1)
	time.AfterFunc(100*time.Millisecond, func() {
		c.intake.push(it)
		c.arm()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := c.Flush(ctx); err != nil {
		t.Fatal(err)
	}
}
