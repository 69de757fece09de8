// Package halfclose is a server's side of the call that brings a gRPC stream's last token.
//
// A half-close has no room for a token, and a server with no interceptor would take one more message for data.
// So a caller that has news sends it just before, in a call to a method that no server has.
package halfclose

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Method is what that call names.
	Method = "/rove.Streams/Closing"
	// StreamKey names a stream, in its request and in that call.
	StreamKey = "rove-stream-id"
	// PromiseKey has a stream's name if its caller will make that call, with news or without.
	PromiseKey = "rove-closing"
	// RetriedKey has a stream's name, a space and that call's token, in an attempt that begins after the half-close.
	RetriedKey = "rove-closed-with"
	// ClosedKey says in a stream's trailer that the news came.
	ClosedKey = "rove-closed"
	// SearchTime bounds the search for the stream's server.
	SearchTime = time.Second
)

// Name picks the last of the values of StreamKey, since a gateway may have copied its caller's.
func Name(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return values[len(values)-1]
}

// Retried returns a stream's token among the values of RetriedKey, or nil.
func Retried(name string, values []string) *string {
	for _, value := range values {
		if text, ours := strings.CutPrefix(value, name+" "); ours {
			return &text
		}
	}
	return nil
}

// Table has the last news of the streams that one server serves, by their names.
type Table struct {
	mu      sync.Mutex
	streams map[string]*News
}

// News is the place where a stream's last token arrives.
type News struct {
	Text atomic.Pointer[string]

	users    int // guarded by the table
	claiming sync.Once
	claimed  chan struct{} // closed once the stream has begun here
}

// Use returns a stream's place, which lasts until release is called.
func (t *Table) Use(name string) (_ *News, release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.streams == nil {
		t.streams = map[string]*News{}
	}
	n := t.streams[name]
	if n == nil {
		n = &News{claimed: make(chan struct{})}
		t.streams[name] = n
	}
	n.users++
	return n, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if n.users--; n.users == 0 {
			delete(t.streams, name)
		}
	}
}

// Claim is Use for the stream itself.
func (t *Table) Claim(name string) (_ *News, release func()) {
	n, release := t.Use(name)
	n.claiming.Do(func() { close(n.claimed) })
	return n, release
}

// AwaitStream holds a call unless its stream is here, so that its caller tries other servers.
func (n *News) AwaitStream(ctx context.Context) {
	select {
	case <-n.claimed:
	case <-ctx.Done():
	case <-time.After(SearchTime):
	}
}
