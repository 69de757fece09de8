package client

import (
	"net/http"
	"reflect"
	"sync"
	"time"

	"rove.example/rove/internal/base/unexported"
)

// timeoutLead is how long before a deadline the guard takes its place. If it is late, the caller is marked.
const timeoutLead = 50 * time.Millisecond

// timeoutGuard puts the flow in the answer that an [http.TimeoutHandler] outside the middleware gives in the handler's
// place. That answer has a header of its own, which only unexported fields lead to. The header holds a mark from the
// start. Near the deadline the guard takes the lock that the answer needs, so that it can put the token there first.
type timeoutGuard struct {
	reply *reply
	outer *timeoutGuard // of a TimeoutHandler further out, whose time ends no later
	timer *time.Timer
	yield func() // lets go of the lock for good, since a write needs it too

	mu       *sync.Mutex // the TimeoutHandler's; it guards the fields below
	answer   *http.ResponseWriter
	answered *error
	ended    bool
}

// guardTimeout returns nil unless w leads to the writer of a TimeoutHandler.
func guardTimeout(w http.ResponseWriter, r *reply) *timeoutGuard { return guardAround(nil, w, r) }

// guardAround is guardTimeout outside the TimeoutHandler that made the inner request, unless that is nil.
// It returns nil if the inner one's time ends first, since that one's answer is then passed on.
func guardAround(inner *http.Request, w http.ResponseWriter, r *reply) *timeoutGuard {
	if w = timeoutWriter(w); w == nil {
		return nil
	}
	//nolint:bodyclose // a ResponseWriter has no body
	g := &timeoutGuard{reply: r, mu: unexported.Field[sync.Mutex](w, "mu"), answer: unexported.Field[http.ResponseWriter](w, "w"), answered: unexported.Field[error](w, "err")}
	request := unexported.Field[*http.Request](w, "req")
	if g.mu == nil || g.answer == nil || g.answered == nil || request == nil {
		return nil
	}
	ctx, yielded := (*request).Context(), make(chan struct{})
	deadline, _ := ctx.Deadline()
	if inner != nil {
		if first, _ := inner.Context().Deadline(); first.Before(deadline) {
			return nil
		}
	}
	g.mu.Lock()
	g.put(lostToken)
	g.mu.Unlock()
	g.outer = guardAround(*request, *g.answer, r)

	g.yield = sync.OnceFunc(func() { close(yielded) })
	hold := func() {
		g.mu.Lock()
		go func() {
			defer g.mu.Unlock()
			select {
			case <-ctx.Done():
			case <-yielded:
			}
			if ctx.Err() != nil {
				g.put(r.client.Past(r.flow))
			}
		}()
	}
	if time.Until(deadline) > timeoutLead {
		g.timer = time.AfterFunc(time.Until(deadline)-timeoutLead, hold)
	} else {
		hold()
	}
	return g
}

// timeoutWriter returns the writer of the nearest TimeoutHandler that w leads to, or nil.
func timeoutWriter(w http.ResponseWriter) http.ResponseWriter {
	for reflect.TypeOf(w).String() != "*http.timeoutWriter" {
		wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter })
		if !ok || wrapper.Unwrap() == nil {
			return nil
		}
		w = wrapper.Unwrap()
	}
	return w
}

// put sets the answer's token, unless it is too late. The caller holds mu.
func (g *timeoutGuard) put(t Token) {
	if g.ended || *g.answered != nil {
		return
	}
	header := (*g.answer).Header()
	header.Del(HeaderName)
	if text := g.reply.client.ReplyHeader(t, g.reply.caller(), headerSize(header)); text != "" {
		header.Set(HeaderName, text)
	}
}

// beforeWrite must precede each write to the TimeoutHandler's writer. An answer after that keeps the mark.
func (g *timeoutGuard) beforeWrite() {
	for ; g != nil; g = g.outer {
		g.yield()
		g.mu.Lock()
		g.mu.Unlock() //nolint:staticcheck // it only waits for the guard to let go
	}
}

// end runs when the handler has ended.
func (g *timeoutGuard) end() {
	if g == nil {
		return
	}
	if g.timer != nil {
		g.timer.Stop()
	}
	g.yield()
	g.outer.end()
	past := g.reply.client.Past(g.reply.flow)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.put(past)
	g.ended = true
}
