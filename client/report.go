package client

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// logEvery is the least time between two log lines for one kind of problem.
const logEvery = time.Minute

// problemKinds are told apart in the log. All other problems are of one more kind: failed connections.
var problemKinds = [...]error{ErrDropped, ErrRefused, ErrForgotten}

// problemLog stands in for a missing OnError, so that no loss is silent.
type problemLog struct {
	mu         sync.Mutex
	quietUntil [1 + len(problemKinds)]time.Duration
}

// due reports whether a problem gets a line.
func (l *problemLog) due(err error, now time.Duration) bool {
	until := &l.quietUntil[1+slices.IndexFunc(problemKinds[:], func(kind error) bool { return errors.Is(err, kind) })]
	l.mu.Lock()
	defer l.mu.Unlock()
	if now < *until {
		return false
	}
	*until = now + logEvery
	return true
}

// report passes a problem on.
func (c *Client) report(err error) {
	switch {
	case c.options.OnError != nil:
		c.options.OnError(err)
	case c.problems.due(err, c.now()):
		slog.Warn("rove client: "+err.Error(), "process", c.process)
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
