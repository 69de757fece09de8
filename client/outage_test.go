package client_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func TestStalledKeysLeaveRoomInTheBuffer(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	var tries atomic.Int64
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if strings.HasPrefix(e.Key, "stalled") {
			tries.Add(1)
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{BufferBytes: 256 << 10}, node)
	emitWell := func() {
		acked := c.Stats().Acked
		c.Emit(t.Context(), "parcel", fmt.Sprint("healthy", 1000+acked), "scanned")
		eventually(t, "the healthy key is acknowledged", func() bool { return c.Stats().Acked > acked })
	}
	for i := 0; c.Stats().Dropped < 200; i++ {
		for j := range 25 {
			c.Emit(t.Context(), "parcel", fmt.Sprint("stalled", 1000+25*i+j), "scanned")
		}
		emitWell()
		if i%4 == 0 {
			before := tries.Load()
			eventually(t, "stalled keys are sent again", func() bool { return tries.Load() > before })
		}
	}
	node.SetPolicy(nil)
	flush(c)
}

// Failed rounds lengthen the time that a node gets to answer a dial.
func TestSilentNodeHoldsUpNoOtherAfterAnOutage(t *testing.T) {
	t.Parallel()
	first, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	second := streamtest.Start(t, 2)
	second.SetDown(true)
	c := start(t, client.Options{Nodes: []string{"http://" + first.Addr().String()}}, second)
	c.Emit(t.Context(), "parcel", "P", "scanned")
	var dial net.Conn
	for range 5 {
		if dial != nil {
			dial.Close()
		}
		if dial, err = first.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	defer dial.Close()
	before := c.failures()
	second.SetDown(false)
	flush(c)
	if c.failures() > before {
		t.Error("the client waited for the silent node's dial to fail")
	}
	_, _ = io.Copy(io.Discard, dial) // it ends once the client has given that dial up
}

// Bounded memory can't name every key, so the filter has the rest.
func TestEveryDroppedKeyIsNamedOrSuspected(t *testing.T) {
	t.Parallel()
	const keys = 2000
	node := streamtest.Start(t, 1)
	node.SetDown(true)
	c := start(t, client.Options{BufferBytes: 16 << 10, DropBytes: 16 << 10}, node)
	for i := range keys {
		c.Emit(t.Context(), "parcel", fmt.Sprint(i), "scanned")
	}
	node.SetDown(false)
	flush(c)
	named := map[string]bool{}
	for _, e := range node.Events() {
		named[e.Key] = true
	}
	_, suspects := node.Drops()
	for i := range keys {
		if key := fmt.Sprint(i); !named[key] && !suspects("parcel", key) {
			t.Errorf("the node heard nothing of the key %s", key)
		}
	}
	if len(named) == 0 || len(named) == keys {
		t.Errorf("the node heard of %d of %d keys by name", len(named), keys)
	}
}

// A first burst is late through its own size, so a second node would only get it twice.
func TestNewClientHandsOverNoBurst(t *testing.T) {
	t.Parallel()
	own, second := streamtest.Start(t, 1), streamtest.Start(t, 2)
	freezeAt(t, own, "scanned")
	c := start(t, client.Options{Linger: time.Hour}, own, second)
	for i := range 100 {
		c.Emit(t.Context(), "parcel", fmt.Sprint(i), "scanned")
	}
	flush(c)
	if c.failures() == 0 {
		t.Error("the second node got the events before the client had left the first")
	}
}

func (c *tested) failures() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.errors)
}
