package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func TestEndOfAnOutageDropsNothingThatFittedTheBuffer(t *testing.T) {
	t.Parallel()
	const buffer = 256 << 10
	node := streamtest.Start(t, 1)
	var tries atomic.Uint64
	node.SetPolicy(func(*event.Event) clientproto.Result {
		tries.Add(1)
		return clientproto.Retry
	})
	c := start(t, client.Options{BufferBytes: buffer, Window: 64}, node)
	for i := 0; c.Stats().BufferedBytes < buffer*97/100; i++ {
		c.Emit(t.Context(), "parcel", fmt.Sprint(i), "scanned")
	}
	eventually(t, "the events are sent again", func() bool { return tries.Load() >= 2*c.Stats().Emitted })
	node.SetPolicy(nil)
	flush(c)
	if stats := c.Stats(); stats.Dropped > 0 {
		t.Errorf("%d of %d events were dropped", stats.Dropped, stats.Emitted)
	}
}
