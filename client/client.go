// Package client sends a service's events to a rove cluster, and carries their
// causal order from one service to the next.
//
//	rove, err := client.New(client.Options{Name: "depot", Nodes: []string{"http://127.0.0.1:7701"}})
//	...
//	defer rove.Close(ctx)
//	ctx = rove.Emit(ctx, "parcel", "P1", "released", client.String("route", "import"))
//
// One process's events on one key are in the order emitted. Order between
// processes travels in a [context.Context]: over HTTP with [Client.Middleware]
// and [Client.Transport], and through queues and database rows with
// [Client.Export] and [Client.Import].
package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/causal"
	"rove.example/rove/internal/event"
)

// ID names an event within its key: Source is its writer, and Seq counts that writer's events for the key from 1.
type ID = event.ID

// Errors that [Options.OnError] hears of, to be tested with [errors.Is].
var (
	ErrDropped   = errors.New("events were dropped")
	ErrRefused   = errors.New("the node refused an event")
	ErrForgotten = errors.New("causal context was lost")
	ErrDamaged   = causal.ErrDamaged
)

// ErrClosed is what Flush returns if the client closes first.
var ErrClosed = errors.New("the client is closed")

// Stats counts what a client has done. Emitted is always Acked + Conflicts + Dropped + Buffered.
type Stats struct {
	Emitted       uint64 // events, with silent join events
	Acked         uint64 // on the disks of two machines
	Conflicts     uint64 // refused because their identity was taken
	Dropped       uint64 // for any cause: overflow, size, refusal, age or Close
	Buffered      uint64 // not yet answered
	BufferedBytes uint64

	Refused   uint64 // of Dropped, those that a node refused
	Filtered  uint64 // of Dropped, those remembered only in the drop filter
	Joins     uint64 // of Emitted, the silent join events
	Forgotten uint64 // times that causal context was lost
	Evicted   uint64 // keys that left the key table
	Resent    uint64 // sendings beyond the first
	Connects  uint64 // streams opened
}

// Client is one process's writer of events. It is safe for concurrent use.
// A nil *Client emits nothing and still passes context along.
type Client struct {
	options Options
	process string
	started time.Time
	node    atomic.Uint32 // the id of the node last connected to
	joins   atomic.Uint64 // numbers the sources of join events
	wake    *time.Timer   // fires when the sender has work
	stop    context.CancelFunc
	stopped chan struct{} // closed once the sender is gone
	arena   arena

	mu        spinMutex // held only for short, bounded steps, since Emit takes it
	stats     Stats
	keys      keyTable
	queue     queue         // items that the sender has not yet taken
	armed     bool          // wake is set
	nextBatch time.Duration // the earliest time for the sender to take the queue again
	closed    bool
	open      int // events and notices that are not finished
	drops     dropRecord
	problem   error // for the sender to report, since Emit runs no hooks
	flushes   []*flush
}

// New returns a client at once, whether or not a node is up. It fails only for bad options.
func New(options Options) (*Client, error) {
	nodes, err := options.complete()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		options: options,
		process: processName(options.Name),
		started: time.Now(),
		wake:    time.NewTimer(0),
		stop:    stop,
		stopped: make(chan struct{}),
	}
	c.keys.init(c.process, options.Keys)
	c.arena.spare.Store(int64(options.BufferBytes / 8))
	go newSender(c, nodes).run(ctx)
	return c, nil
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	if c == nil {
		return Stats{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Buffered = stats.Emitted - stats.Acked - stats.Conflicts - stats.Dropped
	stats.Evicted = c.keys.evicted
	return stats
}

// flush is a call of Flush that waits.
type flush struct {
	upTo  uint64      // the order of the last event that it waits for
	open  int         // how many of those are not finished
	drops *dropCounts // what must be reported too, known once open is 0
	done  chan struct{}
}

// Flush waits until every event emitted before the call is acknowledged, or the cluster knows that it was dropped.
func (c *Client) Flush(ctx context.Context) error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return ErrClosed
	}
	f := &flush{upTo: c.stats.Emitted, open: c.open, done: make(chan struct{})}
	c.flushes = append(c.flushes, f)
	c.endFlushes()
	waiting := slices.Contains(c.flushes, f)
	c.mu.Unlock()
	if !waiting {
		return nil
	}
	c.wake.Reset(0)
	select {
	case <-f.done:
		return nil
	case <-c.stopped:
		return ErrClosed
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flushes = slices.DeleteFunc(c.flushes, func(other *flush) bool { return other == f })
		return fmt.Errorf("%d events or drop notices are not acknowledged: %w", f.open, ctx.Err())
	}
}

// endFlushes releases the calls of Flush whose wait is over. The caller holds mu.
func (c *Client) endFlushes() {
	c.flushes = slices.DeleteFunc(c.flushes, func(f *flush) bool {
		if f.open > 0 {
			return false
		}
		if f.drops == nil {
			f.drops = new(c.dropCounts())
		}
		if !c.drops.reported.cover(*f.drops) {
			return false
		}
		close(f.done)
		return true
	})
}

// Close flushes until ctx ends, and then stops the client. Events that are
// still unanswered, or are emitted later, count as dropped, but the cluster
// cannot be told: it sees only the gaps that other events reveal.
func (c *Client) Close(ctx context.Context) error {
	if c == nil {
		return nil
	}
	err := c.Flush(ctx)
	c.stop()
	<-c.stopped
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}

// abandon is the sender's last act.
func (c *Client) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed, c.queue = true, queue{}
	c.stats.Dropped, c.stats.BufferedBytes = c.stats.Emitted-c.stats.Acked-c.stats.Conflicts, 0
	close(c.stopped)
}

func (c *Client) report(err error) {
	if err != nil && c.options.OnError != nil {
		c.options.OnError(err)
	}
}

// forgot counts and reports a loss of context.
func (c *Client) forgot(cause error) {
	if c == nil {
		return
	}
	c.mu.Lock()
	c.stats.Forgotten++
	c.mu.Unlock()
	c.report(fmt.Errorf("%w: %w", ErrForgotten, cause))
}

func (c *Client) now() time.Duration { return time.Since(c.started) }
