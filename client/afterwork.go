package client

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"reflect"
	"sync"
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
	gate     *gate
}

// newAfterwork returns the handler's context, which has the outer one's deadline, error and cause.
func newAfterwork(outer context.Context) (context.Context, *afterwork) {
	if outer.Err() != nil {
		return outer, nil
	}
	a := &afterwork{outer: outer, gate: &gate{Context: outer, done: make(chan struct{})}}
	ctx, release := context.WithCancel(a.gate)
	context.AfterFunc(outer, func() {
		defer release()
		a.catchUp()
		wait, err := idleConnectionTime, outer.Err()
		if deadline, bounded := outer.Deadline(); bounded && time.Until(deadline) < wait {
			wait, err = time.Until(deadline), context.DeadlineExceeded
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
			a.gate.end(err)
		}
	})
	return promptContext{ctx, a}, a
}

// catchUp passes on at once a cancellation that would come by a goroutine. net/http cancels
// a request before a read or a write fails, and handlers tell by that whether their caller has left.
func (a *afterwork) catchUp() {
	if a == nil {
		return
	}
	if err := a.outer.Err(); err != nil && (!a.shielded.Load() || errors.Is(err, context.DeadlineExceeded)) {
		a.gate.end(err)
	}
}

// gate is a context that ends only when it is told to, with any error. It has one child, which has ended when end returns.
type gate struct {
	context.Context
	done     chan struct{}
	ending   sync.Once
	err      error
	endChild func()
}

func (g *gate) end(err error) {
	g.ending.Do(func() {
		g.err = err
		close(g.done)
		g.endChild()
	})
}

func (g *gate) Done() <-chan struct{} { return g.done }

func (g *gate) Err() error {
	select {
	case <-g.done:
		return g.err
	default:
		return nil
	}
}

// AfterFunc is how package context ties the child to it.
func (g *gate) AfterFunc(endChild func()) (stop func() bool) {
	g.endChild = endChild
	return func() bool { return false }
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

var limitedBody = reflect.TypeOf(http.MaxBytesReader(nil, nil, 0))

// watch wraps only a body of net/http's own, since a handler may ask for the type of any other.
func (a *afterwork) watch(body io.ReadCloser) io.ReadCloser {
	if kind := reflect.TypeOf(body); a == nil || kind == nil || kind.Kind() != reflect.Pointer || kind.Elem().PkgPath() != "net/http" {
		return body
	}
	if reflect.TypeOf(body) == limitedBody { // ParseForm takes over 10 MiB only from this type
		return http.MaxBytesReader(nil, promptBody{body, a}, math.MaxInt64)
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
