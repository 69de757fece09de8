package apiclient

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
)

// probeGap is how long a call waits before its node is asked for a sign of life, and between such questions.
const probeGap = 500 * time.Millisecond

// watching returns a call that gives up on a silent node, and the nodes that it has given up on.
// It does so only once for each, so that slow nodes still get their time.
func (c *Client) watching(ctx context.Context, method, path string, body []byte, headers ...Header) (try func(node int) ([]byte, error), gaveUp []bool) {
	gaveUp = make([]bool, len(c.urls))
	return func(node int) ([]byte, error) {
		if gaveUp[node] || len(c.urls) == 1 {
			return c.doAt(ctx, node, method, path, body, headers...)
		}
		watched, stop := c.untilSilent(ctx, node)
		defer stop()
		answer, err := c.doAt(watched, node, method, path, body, headers...)
		gaveUp[node] = watched.Err() != nil
		return answer, err
	}, gaveUp
}

// read is Do for a GET. If no node answers, those that it gave up on get their full time.
func (c *Client) read(ctx context.Context, path string, body []byte, headers ...Header) ([]byte, error) {
	try, gaveUp := c.watching(ctx, http.MethodGet, path, body, headers...)
	answer, err := c.tryEach(ctx, path, try)
	if Temporary(err) && ctx.Err() == nil && slices.Contains(gaveUp, true) {
		return c.tryEach(ctx, path, try)
	}
	return answer, err
}

// untilSilent returns a context that ends once a node answers nothing at all, while another is ready.
// A node that is only slow to store events still answers, and keeps them.
func (c *Client) untilSilent(ctx context.Context, node int) (watched context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var look func()
	look = func() {
		if ctx.Err() != nil {
			return
		}
		last := c.heard[node].Load() // or thousands of calls that wait would add as many questions to an overload
		if (last == nil || time.Since(*last) >= probeGap) && errors.Is(c.probe(ctx, node), context.DeadlineExceeded) && c.isAnotherReady(ctx, node) {
			cancel(errors.New("it has fallen silent"))
		}
		time.AfterFunc(probeGap, look)
	}
	first := time.AfterFunc(probeGap, look)
	return ctx, func() { first.Stop(); cancel(nil) }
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
