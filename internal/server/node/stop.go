package node

import (
	"context"
	"net/http"
	"time"

	"rove.example/rove/internal/server/httpapi"
)

const (
	// handOverLimit is how long a stopping node waits for others to take its shards.
	// Whatever it still holds then fails over, as after a crash.
	handOverLimit = 25 * time.Second
	drainLimit    = 4 * time.Second
	pollEvery     = 20 * time.Millisecond
)

// handOver gives the node's shards and its vote to others, then answers the events that it has taken.
func (n *node) handOver(server *http.Server, handler *httpapi.Server) {
	n.cfg.Log.Info("handing over")
	n.poller.Post(func() { n.core.Enter().Control().Leave() })
	if !n.await(handOverLimit, func() bool { return n.core.Peek().View() == nil || n.core.Peek().Control().Left() }) {
		n.cfg.Log.Warn("stopping before all shards were handed over; the others will copy them again")
	}
	n.closing.Store(true)
	n.await(drainLimit, func() bool { return !n.core.Peek().Busy() })
	handler.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // what is left is cut off by Close
}

// await polls a condition on the core's goroutine, and reports whether it came true in time.
func (n *node) await(limit time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for ctx.Err() == nil {
		if met, _ := call(ctx, n, func(done func(bool, error)) { done(condition(), nil) }); met {
			return true
		}
		time.Sleep(pollEvery)
	}
	return false
}
