package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/server/httpapi"
)

const (
	drainLimit  = limits.Drain
	pollEvery   = 20 * time.Millisecond
	reportEvery = 5 * time.Second
	// stuckCalls is how many calls in a row the core may leave unanswered before a handover is given up.
	stuckCalls = 8
)

// ErrNotHandedOver is in the error of a node that stopped while shards still counted on its disk.
var ErrNotHandedOver = errors.New("the handover is unfinished, so keep this node's disk, and start it again or wait until `rove status` shows full copies")

// finishWork delivers the rings of programs that have ended, since their machine may go with the node, and hands over.
// It looks at the rings again, for the programs that have ended meanwhile.
func (n *node) finishWork(ctx context.Context, begin func(*control.Control), handler *httpapi.Server) error {
	left := handler.AwaitDeadRings()
	err := n.handOver(ctx, begin)
	if left == nil {
		left = handler.AwaitDeadRings()
	}
	return errors.Join(err, left)
}

// handOver gives the node's work to others, from begin on. It takes as long as shards keep moving.
func (n *node) handOver(ctx context.Context, begin func(*control.Control)) error {
	log := n.cfg.Log
	log.Info("handing over")
	n.poller.Post(func() { begin(n.core.Enter().Control()) })
	report := rate.Sometimes{Interval: reportEvery}
	for unanswered := 0; unanswered < stuckCalls && ctx.Err() == nil; time.Sleep(pollEvery) {
		h, err := call(ctx, n, func(done func(control.Handover, error)) { done(n.core.Enter().Handover(), nil) })
		switch {
		case err != nil:
			unanswered++
		case h.Restart && h.Over:
			log.Info("stopping for a restart: the cluster waits for this node and its disk")
			return nil
		case h.Restart:
			unanswered = 0
			report.Do(func() { log.Info("the node stops for a restart as soon as its shards can do without it") })
		case !h.Over:
			unanswered = 0
			report.Do(func() {
				log.Info("the handover is under way: keep this node's disk until it ends", "shards_left", h.Shards)
			})
		case h.Err != nil:
			log.Error("stopping before all shards were handed over", "shards_left", h.Shards, "cause", h.Err)
			return fmt.Errorf("%w: %w", h.Err, ErrNotHandedOver)
		case h.LastNodes:
			log.Warn("no nodes are left to take this one's shards: the cluster needs its disk to start again")
			return nil
		default:
			log.Info("handed everything over")
			return nil
		}
	}
	log.Error("stopping before all shards were handed over", "cause", "the main loop does not answer")
	return ErrNotHandedOver
}

// stopServing answers the events that the node has taken, and takes no more.
func (n *node) stopServing(server *http.Server, handler *httpapi.Server) {
	n.closing.Store(true)
	n.await(drainLimit, func() bool { return !n.core.Peek().Busy() })
	handler.Close()
	handler.EndEvents()
	// The wait for an archiver can outlast that of the deadlines for this node, so its last word comes first too.
	n.await(time.Second, func() bool {
		n.core.Enter().StopHosts()
		n.core.Enter().Farewell()
		return true
	})
	handler.AwaitArchivers()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx)                           // what is left is cut off by Close
	_, _ = call(ctx, n, func(done func(bool, error)) { // without it, all timeouts wait a little
		n.core.Enter().Farewell()
		done(true, nil)
	})
}

// await waits for a condition, which it checks on the core's goroutine.
func (n *node) await(limit time.Duration, holds func() bool) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		if held, _ := call(ctx, n, func(done func(bool, error)) { done(holds(), nil) }); held {
			return
		}
	}
}
