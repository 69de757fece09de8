package client

import (
	"errors"
	"io"
	"sync/atomic"
)

// grpcServer reads a request's body ahead of its handler.
var grpcServer = []string{"google.golang.org/grpc/internal/transport."}

var errNoInterceptors = errors.New("a grpc-go server under the middleware has no rovegrpc.ServerOptions, " +
	"so its handler is inconclusive for the keys that its caller emits on while it uploads")

// readAhead has the tokens of the messages that grpc-go's server has read. Its handler may or may not have got them,
// so it is marked for their keys, unless an interceptor takes the stream over.
type readAhead struct {
	state openResponse
	taken atomic.Bool // written under the messages' lock
}

func newReadAhead(handler *flow) *readAhead {
	a := &readAhead{state: openResponse{messages: &messageNews{readAhead: true}}}
	handler.hold([]heldStream{{openResponse: &a.state}}, nil)
	return a
}

func (a *readAhead) note(t Token) {
	m := a.state.messages
	m.mu.Lock()
	defer m.mu.Unlock()
	if !t.empty() && !a.taken.Load() {
		m.addHeard(t)
	}
}

func (a *readAhead) takeOver() {
	m := a.state.messages
	m.mu.Lock()
	defer m.mu.Unlock()
	a.taken.Store(true)
	m.heard.Store(nil)
}

// end lets the flows forget the stream, and reports whether it has brought anything.
func (a *readAhead) end() bool {
	a.state.trailer.Store(&Token{})
	return a.state.messages.heard.Load() != nil
}

func (s heldStream) isReadAhead() bool { return s.messages != nil && s.messages.readAhead }

// grpcWatch notes whether grpc-go's server reads a body.
type grpcWatch struct {
	io.ReadCloser
	seen atomic.Bool
}

func (g *grpcWatch) Read(p []byte) (int, error) {
	g.seen.Store(calledBy(grpcServer))
	return g.ReadCloser.Read(p)
}
