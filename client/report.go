package client

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
)

// problem is what went wrong where no hook may run.
type problem uint8

const (
	overflow problem = iota
	tooLarge
	tooWide
	noteTooLarge
)

var problemErrors = [...]error{
	overflow:     drain.ErrFull,
	tooLarge:     fmt.Errorf("%w: an event passes the limit of %d bytes", ErrDropped, event.MaxBytes),
	tooWide:      fmt.Errorf("%w: one context holds %d keys; give each unit of work its own, with Fork", ErrForgotten, maxFlowKeys),
	noteTooLarge: fmt.Errorf("%w: a header or a streamed body stands for more keys than a note holds; send the token in the body", ErrForgotten),
}

// note leaves a problem for the drainer to report.
func (c *Client) note(p problem) {
	if c.noted.Load()&(1<<p) == 0 {
		c.noted.Or(1 << p)
	}
}

// noteLoss is forgot for where no hook may run.
func (c *Client) noteLoss(p problem) {
	c.forgotten.Add(1)
	c.note(p)
	c.drainer.Arm()
}

// reportNoted reports each problem that was noted since the last call.
func (c *Client) reportNoted() {
	if c.noted.Load() == 0 {
		return
	}
	noted := c.noted.Swap(0)
	for p, err := range problemErrors {
		if noted&(1<<p) != 0 {
			c.report(err)
		}
	}
}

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
	c.forgotten.Add(1)
	c.report(fmt.Errorf("%w: %w", ErrForgotten, cause))
}
