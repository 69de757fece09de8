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
	options  Options
	process  string
	started  time.Time
	node     atomic.Uint32 // the id of the node last connected to
	joins    atomic.Uint64 // numbers the sources of join events
	wake     *time.Timer   // fires when the sender has work
	stop     context.CancelFunc
	stopped  chan struct{} // closed once the sender is gone
	keys     keyStripes
	problems problemLog

	arena  arena
	intake intake

	mu       spinMutex // held only for short, bounded steps, since Emit may take it
	stats    Stats     // but for what the intake and the keys count
	finished uint64    // events for which the client has nothing left to send
	drops    dropRecord
	flushes  []*flush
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
	c.keys = newKeyStripes(c.process, options.Keys)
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
	stats.Dropped = c.intake.dropped.Load() // before Emitted, which it must not pass
	stats.Emitted, stats.BufferedBytes, stats.Evicted = c.intake.emitted.Load(), uint64(c.intake.bytes.Load()), c.keys.evicted()
	stats.Buffered = stats.Emitted - stats.Acked - stats.Conflicts - stats.Dropped
	if c.intake.closed.Load() {
		stats.Dropped, stats.Buffered, stats.BufferedBytes = stats.Dropped+stats.Buffered, 0, 0
	}
	return stats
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
	c.intake.closed.Store(true)
	c.intake.take()
	close(c.stopped)
}

func (c *Client) now() time.Duration { return time.Since(c.started) }
