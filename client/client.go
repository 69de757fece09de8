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
	"math"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// ID names an event within its key: Source is its writer, and Seq counts that writer's events for the key from 1.
type ID = event.ID

// Errors that [Options.OnError] hears of, to be tested with [errors.Is].
var (
	ErrDropped   = drain.ErrDropped
	ErrRefused   = drain.ErrRefused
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

	Refused  uint64 // of Dropped, those that a node refused
	Filtered uint64 // of Dropped, those remembered only in the drop filter

	Forgotten uint64 // times that causal context was lost
	Evicted   uint64 // keys that left the key table
	Resent    uint64 // sendings beyond the first
	Connects  uint64 // streams opened
}

// Client is one process's writer of events. It is safe for concurrent use.
// A nil *Client emits nothing and still passes context along.
type Client struct {
	options            Options
	process            string
	started            time.Time
	node               atomic.Uint32 // the id of the node last connected to
	ring               *ring.Writer
	drainer            *drain.Drainer
	stop               context.CancelFunc
	stopped            chan struct{} // closed once the drainer is gone
	keys               keyStripes
	held               chan *keyState
	unnamed            unnamedKeys
	drops              drops
	problems           problemLog
	strays             strays
	stamping           stampingHosts
	seals              *causal.Sealer
	unopened           unopened
	notes              noteTable
	emitted, forgotten atomic.Uint64
	noted              atomic.Uint32 // problems for the drainer to report, since Emit runs no hooks
	closed             atomic.Bool

	mu       sync.Mutex // Emit never takes it
	progress ring.Progress
	waits    []*wait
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
	c := newClient(options, seals)
	run := c.openRing(nodes)
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	go supply(ctx)
	go func() {
		defer close(c.stopped)
		run(ctx)
		c.reportNoted()
		c.ring.Close(c.settledForGood())
	}()
	return c, nil
}

func newClient(options Options, seals *causal.Sealer) *Client {
	c := &Client{options: options, seals: seals, process: processName(options.Name), started: time.Now(), stopped: make(chan struct{})}
	c.unopened.waits.Store(options.Token != "")
	c.keys, c.held = newKeyStripes(c.process, options.Keys), make(chan *keyState, maxHeld)
	c.notes.client, c.drops.timer = c, stoppedTimer(c.reportDropsNow)
	return c
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	if c == nil {
		return Stats{}
	}
	p, more := c.drainer.Progress(), c.drainer.Stats()
	stats := Stats{
		Acked: p.Acked, Conflicts: p.Conflicts, Refused: p.Refused, Filtered: more.Filtered + c.drops.filtered.Load(),
		Forgotten: c.forgotten.Load(), Evicted: c.keys.evicted(), Resent: more.Resent, Connects: more.Connects,
	}
	stats.Dropped = p.Dropped + c.drops.count.Load()
	stats.Emitted = c.emitted.Load() // last, so that no other count passes it
	stats.Buffered, stats.BufferedBytes = stats.Emitted-stats.Acked-stats.Conflicts-stats.Dropped, c.ring.Tail()-p.Free
	if c.closed.Load() {
		stats.Dropped, stats.Buffered, stats.BufferedBytes = stats.Dropped+stats.Buffered, 0, 0
	}
	return stats
}

// Close flushes until ctx ends, and then stops the client. Events that are emitted later count as dropped.
// So do those that are still unanswered, although they stay in the ring's file, for a node, an agent or the next start to deliver.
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
	if !c.closed.Swap(true) {
		c.end(ctx, err == nil)
	}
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

// endTime is how long the cluster gets to learn that a client has ended, even after the context of its Close.
const endTime = 500 * time.Millisecond

// end writes the ring's last records, and stops the drainer.
func (c *Client) end(ctx context.Context, flushed bool) {
	defer c.stop()
	c.reportDrops(true)
	if c.ring.Append(ring.NoLimit, clientproto.Farewell, nil, nil); flushed && c.drainer.Stats().Connects > 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTime)
		defer cancel()
		_ = c.awaitSettled(ctx) // or else the ring stays, and its next drainer tells of the end
	}
}

// settledForGood is how far the ring needs no other drainer. The end of a client that no node has heard of needs none.
func (c *Client) settledForGood() uint64 {
	if c.drainer.Stats().Connects == 0 {
		return ring.Overhead
	}
	return c.drainer.Progress().Settled
}

// stoppedTimer runs f after each Reset.
func stoppedTimer(f func()) *time.Timer {
	timer := time.AfterFunc(math.MaxInt64, f)
	timer.Stop()
	return timer
}

func (c *Client) now() time.Duration { return time.Since(c.started) }
