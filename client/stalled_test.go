package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

// The next node takes connections and never answers, as a frozen one does.
func TestStreamGoesOnUntilItsSuccessorIsOpen(t *testing.T) {
	t.Parallel()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	own, stalled := streamtest.Start(t, 1), make(chan struct{}, 1)
	own.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Key != "stalled" {
			return clientproto.Acked
		}
		select {
		case stalled <- struct{}{}:
		default:
		}
		return clientproto.Retry
	})
	c := start(t, client.Options{Nodes: []string{own.URL, "http://" + frozen.Addr().String()}})
	c.Emit(t.Context(), "parcel", "stalled", "scanned")
	<-stalled
	dial, err := frozen.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer dial.Close()
	c.Emit(t.Context(), "parcel", "well", "scanned")
	eventually(t, "the other key is acknowledged", func() bool { return c.Stats().Acked == 1 })
	if stats := c.Stats(); stats.Connects != 1 {
		t.Errorf("it had to wait for a new stream: %+v", stats)
	}
}

func TestStalledKeyLeavesRoomInTheWindow(t *testing.T) {
	t.Parallel()
	const window = 16
	node, tried := streamtest.Start(t, 1), map[event.ID]bool{}
	var held atomic.Int64
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		switch {
		case e.Key != "stalled":
			return clientproto.Acked
		case !tried[e.ID]:
			tried[e.ID] = true
			return clientproto.Retry
		}
		held.Add(1)
		return streamtest.Silence
	})
	c := start(t, client.Options{Window: window}, node)
	for range 2 * window {
		c.Emit(t.Context(), "parcel", "stalled", "scanned")
	}
	eventually(t, "the stalled key is sent again", func() bool { return held.Load() > 0 })
	c.Emit(t.Context(), "parcel", "well", "scanned")
	eventually(t, "the other key is acknowledged", func() bool { return c.Stats().Acked == 1 })
	node.SetPolicy(nil)
	flush(c)
}
