package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func TestARunningClientDeliversANeighbourThatEndsLater(t *testing.T) {
	t.Parallel()
	node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
	neighbour, victim := start(t, client.Options{Spool: spool}, node), start(t, client.Options{Spool: spool, Linger: time.Hour}, node)
	eventually(t, "both have a stream", func() bool { return neighbour.Stats().Connects > 0 && victim.Stats().Connects > 0 })
	time.Sleep(time.Second) // for the searches of their starts
	node.SetPolicy(func(*event.Event) clientproto.Result { return clientproto.Retry })
	victim.Emit(t.Context(), "parcel", "P1", "paid")
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if victim.Close(ended) == nil {
		t.Fatal("the event has an answer")
	}
	node.SetPolicy(nil)
	eventually(t, "its ring is delivered", func() bool { return len(node.Events()) > 0 && len(must(filepath.Glob(spool+"/*.ring"))) == 1 })
}

func TestAClientWithNoURLOutlivesTheDeletionOfItsDirectory(t *testing.T) {
	t.Parallel()
	node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
	c := start(t, client.Options{Spool: spool})
	c.Emit(t.Context(), "parcel", "P1", "paid")
	must(0, os.RemoveAll(spool))
	node.Drain(t, spool)
	if flush(c); len(node.Events()) != 1 {
		t.Errorf("the node has %+v", node.Events())
	}
}

func TestNoticesLeaveTheRoomThatIsFreedToEvents(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Dropped {
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	node.SetDown(true)
	c := start(t, client.Options{BufferBytes: 8 << 10, DropBytes: 64 << 10}, node)
	emit := func(key string) (dropped bool) {
		_, receipt := c.EmitAfter(client.Token{}, "parcel", key, "paid")
		return receipt.Dropped
	}
	for n := range 1000 {
		emit(fmt.Sprint(n))
	}
	node.SetDown(false)
	eventually(t, "the buffer's events have their answers", func() bool { return c.Stats().Buffered == 0 })
	eventually(t, "an event has room in the empty buffer", func() bool { return !emit("next") })
}

func TestAClientWithNoURLLeavesADrainerThatHasNoNodeForAnother(t *testing.T) {
	t.Parallel()
	down, node, spool := streamtest.Start(t, 1), streamtest.Start(t, 2), streamtest.Spool(t)
	down.Drain(t, spool)
	c := start(t, client.Options{Spool: spool})
	c.Emit(t.Context(), "parcel", "P1", "paid")
	flush(c)
	down.SetDown(true)
	node.Drain(t, spool)
	c.Emit(t.Context(), "parcel", "P1", "released")
	flush(c)
}
