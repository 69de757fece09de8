package client

import (
	"context"
	"fmt"
	"slices"
)

// wait is a caller that waits for a position of the ring to be settled.
type wait struct {
	upTo uint64
	done chan struct{}
}

// Flush waits until every event emitted before the call is acknowledged, or the cluster knows that it was dropped.
// It also waits until the notes of finished calls are stored.
func (c *Client) Flush(ctx context.Context) error {
	if c == nil {
		return nil
	}
	if c.closed.Load() {
		return ErrClosed
	}
	for {
		reported := c.reportDrops(false) // if the ring is too full for that, it won't be after the wait
		if err := c.awaitSettled(ctx); err != nil || reported {
			return err
		}
	}
}

// awaitSettled waits until all that is in the ring has its final answer.
func (c *Client) awaitSettled(ctx context.Context) error {
	w := &wait{upTo: c.ring.Tail(), done: make(chan struct{})}
	c.mu.Lock()
	if c.progress.Settled >= w.upTo {
		c.mu.Unlock()
		return nil
	}
	c.waits = append(c.waits, w)
	c.mu.Unlock()
	c.drainer.Hurry(w.upTo)
	select {
	case <-w.done:
		return nil
	case <-c.stopped:
		return ErrClosed
	case <-ctx.Done():
	}
	c.mu.Lock()
	c.waits = slices.DeleteFunc(c.waits, func(other *wait) bool { return other == w })
	c.mu.Unlock()
	if events := c.Stats().Buffered; events > 0 {
		return fmt.Errorf("%d events are not acknowledged: %w", events, ctx.Err())
	}
	return fmt.Errorf("notes or the reports of drops are not stored: %w", ctx.Err())
}

// endWaits releases the callers whose wait is over. The caller holds mu.
func (c *Client) endWaits() {
	c.waits = slices.DeleteFunc(c.waits, func(w *wait) bool {
		if c.progress.Settled < w.upTo {
			return false
		}
		close(w.done)
		return true
	})
}
