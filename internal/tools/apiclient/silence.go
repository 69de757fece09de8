package apiclient

import (
	"context"
	"errors"
	"time"

	"rove.example/rove/internal/base/limits"
)

// probeGap is how long a post waits before its node is asked for a sign of life, and between such questions.
const probeGap = 500 * time.Millisecond

// untilSilent returns a context that ends once a node answers nothing at all, while another is ready.
// A node that is only slow to store events still answers, and keeps them.
func (c *Client) untilSilent(ctx context.Context, node int) (watched context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeGap):
			}
			if errors.Is(c.probe(ctx, node), context.DeadlineExceeded) && c.isAnotherReady(ctx, node) {
				cancel(errors.New("it has fallen silent"))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (c *Client) isAnotherReady(ctx context.Context, node int) bool {
	for i := 1; i < len(c.urls); i++ {
		if c.probe(ctx, (node+i)%len(c.urls)) == nil {
			return true
		}
	}
	return false
}

func (c *Client) probe(ctx context.Context, node int) error {
	ctx, cancel := context.WithTimeout(ctx, limits.ClientSilence)
	defer cancel()
	return c.ReadyAt(ctx, node)
}
