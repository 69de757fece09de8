package client

import (
	"context"
	"sync/atomic"
	"time"
)

// idleConnectionTime is how long Go's transport keeps the connection of a response that is complete.
const idleConnectionTime = 90 * time.Second

// afterwork shields a handler that goes on working once it has filled a moved length. Its caller stops
// waiting for the trailer by closing the connection, which with a stated length would have stayed open.
type afterwork struct {
	shielded atomic.Bool
	outer    context.Context
	cancel   func()
}

// newAfterwork returns the handler's context. With a deadline it is left alone, so that its error stays the same.
func newAfterwork(outer context.Context) (context.Context, *afterwork) {
	if _, bounded := outer.Deadline(); bounded || outer.Err() != nil {
		return outer, nil
	}
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(outer))
	a := &afterwork{outer: outer, cancel: func() { cancel(context.Cause(outer)) }}
	context.AfterFunc(outer, func() {
		if a.shielded.Load() {
			defer time.AfterFunc(idleConnectionTime, a.cancel).Stop()
			<-ctx.Done()
		}
		a.cancel()
	})
	return ctx, a
}

func (a *afterwork) begin() {
	if a != nil {
		a.shielded.Store(true)
	}
}

func (a *afterwork) end() {
	if a != nil && a.shielded.Swap(false) && a.outer.Err() != nil {
		a.cancel()
	}
}
