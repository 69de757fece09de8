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
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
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
	Emitted       uint64 // events
	Acked         uint64 // on the disks of two machines
	Conflicts     uint64 // refused because their identity was taken
	Dropped       uint64 // for any cause: overflow, size, refusal, age or Close
	Buffered      uint64 // not yet answered
	BufferedBytes uint64

	Refused   uint64 // of Dropped, those that a node refused
	Filtered  uint64 // of Dropped, those remembered only in the drop filter
	Joins     uint64 // always 0, since notes have taken the place of silent join events
	Forgotten uint64 // times that causal context was lost
	Evicted   uint64 // keys that left the key table
	Resent    uint64 // sendings beyond the first
	Connects  uint64 // streams opened
}

// Client is one process's writer of events. It is safe for concurrent use.
// A nil *Client emits nothing and still passes context along.
type Client struct {
	options          Options
	process          string
	started          time.Time
	node             atomic.Uint32 // the id of the node last connected to
	timer            *time.Timer   // fires when the next batch is due
	wakeup           chan struct{} // wakes the sender at once
	stop             context.CancelFunc
	stopped          chan struct{} // closed once the sender is gone
	keys             keyStripes
	unnamed          unnamedKeys
	intake           intake
	problems         problemLog
	strays           strays
	stamping         stampingHosts
	seals            *causal.Sealer
	unopened         unopened
	notes            noteTable
	resent, connects atomic.Uint64

	mu       sync.Mutex // Emit never takes it
	stats    Stats      // but for what is counted atomically
	finished uint64     // queued events for which the client has nothing left to send
	reported dropCounts // what nodes have acknowledged
	stored   uint64     // the ended calls whose notes they have acknowledged
	filters  int        // frames of the report on its way that are not acknowledged
	flushes  []*flush
}

// New returns a client at once, whether or not a node is up. It fails only for bad options.
func New(options Options) (*Client, error) {
	nodes, err := options.complete()
	if err != nil {
		return nil, err
	}
	seals, err := newSealer(&options)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		options: options,
		seals:   seals,
		process: processName(options.Name),
		started: time.Now(),
		timer:   time.NewTimer(0),
		wakeup:  make(chan struct{}, 1),
		stop:    stop,
		stopped: make(chan struct{}),
	}
	c.unopened.waits.Store(options.Token != "")
	c.notes.wake = c.wake
	c.keys = newKeyStripes(c.process, options.Keys, options.BufferBytes/minItemCost+options.DropBytes/minItemCost)
	c.intake.events.limit, c.intake.notices.limit = int64(options.BufferBytes), int64(options.DropBytes)
	go supply(ctx)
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
	stats, in, drops := c.stats, &c.intake, c.dropCounts() // before Emitted, which they must not pass
	stats.Dropped, stats.Filtered, stats.Forgotten = drops.dropped, drops.filtered, in.forgotten.Load()
	stats.Emitted, stats.BufferedBytes, stats.Evicted = in.queued.Load()+in.unqueued.Load(), uint64(in.events.used.Load()), c.keys.evicted()
	stats.Resent, stats.Connects = c.resent.Load(), c.connects.Load()
	stats.Buffered = stats.Emitted - stats.Acked - stats.Conflicts - stats.Dropped
	if c.intake.closed.Load() {
		stats.Dropped, stats.Buffered, stats.BufferedBytes = stats.Dropped+stats.Buffered, 0, 0
	}
	return stats
}

// Close flushes until ctx ends, and then stops the client. Events that are
// still unanswered, or are emitted later, count as dropped, but the cluster
// cannot be told: it sees only the gaps that other events reveal.
// Close returns nil only if no event was ever dropped. After a drop the error is an [ErrDropped], and after a refusal also an [ErrRefused].
func (c *Client) Close(ctx context.Context) error {
	if c == nil {
		return nil
	}
	c.strays.end()
	for _, k := range c.notes.openCalls() {
		k.later.gather(lostToken) // its work may go on
		k.end()
	}
	err := c.Flush(ctx)
	c.stop()
	<-c.stopped
	if errors.Is(err, ErrClosed) {
		err = nil // an earlier call has closed it, and the drops tell how that went
	}
	switch stats := c.Stats(); {
	case stats.Refused > 0:
		return errors.Join(err, fmt.Errorf("%w: %d in all; %w %d times", ErrDropped, stats.Dropped, ErrRefused, stats.Refused))
	case stats.Dropped > 0:
		return errors.Join(err, fmt.Errorf("%w: %d in all", ErrDropped, stats.Dropped))
	}
	return err
}

// abandon is the sender's last act.
func (c *Client) abandon() {
	c.intake.closed.Store(true)
	c.intake.take()
	c.reportNoted()
	close(c.stopped)
}

func (c *Client) now() time.Duration { return time.Since(c.started) }
