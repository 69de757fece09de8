package client

import (
	"context"
	"io"
	"reflect"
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
	return promptContext{ctx, a}, a
}

// catchUp passes on at once a cancellation that would come by a goroutine. net/http cancels
// a request before a read or a write fails, and handlers tell by that whether their caller has left.
func (a *afterwork) catchUp() {
	if a != nil && !a.shielded.Load() && a.outer.Err() != nil {
		a.cancel()
	}
}

type promptContext struct {
	context.Context
	work *afterwork
}

func (c promptContext) Done() <-chan struct{} {
	c.work.catchUp()
	return c.Context.Done()
}

func (c promptContext) Err() error {
	c.work.catchUp()
	return c.Context.Err()
}

// promptBody catches up for the contexts that a handler has derived.
type promptBody struct {
	io.ReadCloser
	work *afterwork
}

func (b promptBody) Read(p []byte) (int, error) {
	defer b.work.catchUp()
	return b.ReadCloser.Read(p)
}

// watch wraps only a body of net/http's own, since a handler may ask for the type of any other.
func (a *afterwork) watch(body io.ReadCloser) io.ReadCloser {
	if kind := reflect.TypeOf(body); a == nil || kind == nil || kind.Kind() != reflect.Pointer || kind.Elem().PkgPath() != "net/http" {
		return body
	}
	return promptBody{body, a}
}

func (a *afterwork) begin() {
	if a != nil {
		a.shielded.Store(true)
	}
}

func (a *afterwork) end() {
	if a != nil {
		a.shielded.Store(false)
		a.catchUp()
	}
}
