package client

import (
	"context"
	"fmt"
	"slices"
)

// flush is a call of Flush that waits.
type flush struct {
	upTo  uint64      // the order of the last event that it waits for
	open  int         // how many of those are not finished
	notes uint64      // the ended calls whose notes it waits for
	drops *dropCounts // what must be reported too, known once open is 0
	done  chan struct{}
}

// Flush waits until every event emitted before the call is acknowledged, or the cluster knows that it was dropped.
// It also waits until the notes of finished calls are stored.
func (c *Client) Flush(ctx context.Context) error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	if c.intake.closed.Load() {
		c.mu.Unlock()
		return ErrClosed
	}
	queued := c.intake.queued.Load()
	f := &flush{upTo: queued, open: int(queued - c.finished), notes: c.notes.hurry(), done: make(chan struct{})}
	c.flushes = append(c.flushes, f)
	c.endFlushes()
	waiting := slices.Contains(c.flushes, f)
	c.mu.Unlock()
	if !waiting {
		return nil
	}
	c.wake()
	select {
	case <-f.done:
		return nil
	case <-c.stopped:
		return ErrClosed
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flushes = slices.DeleteFunc(c.flushes, func(other *flush) bool { return other == f })
		c.endFlushes()
		if f.open == 0 && f.notes > c.stored {
			return fmt.Errorf("the notes of %d calls are not stored: %w", f.notes-c.stored, ctx.Err())
		}
		return fmt.Errorf("%d events or drop notices are not acknowledged: %w", f.open, ctx.Err())
	}
}

// endFlushes releases the calls of Flush whose wait is over. The caller holds mu.
func (c *Client) endFlushes() {
	c.flushes = slices.DeleteFunc(c.flushes, func(f *flush) bool {
		if f.open > 0 || f.notes > c.stored {
			return false
		}
		if f.drops == nil {
			f.drops = new(c.dropCounts())
		}
		if !c.reported.cover(*f.drops) {
			return false
		}
		close(f.done)
		return true
	})
	if flushing := len(c.flushes) > 0; c.intake.flushing.Load() != flushing {
		c.intake.flushing.Store(flushing)
	}
}
