package client

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

// Middleware gives each request's context a flow that follows the caller's events, and the response's header carries that
// flow back. It changes nothing else. Put it outermost: it then sees every answer, and a small one needs no reference.
func (c *Client) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{client: c, request: r, received: c.receiveAlone(TokensIn(r.Header.Values)...)}
		x.begin()
		inner := r.WithContext(x.flow)
		if body := c.countBody(x.flow, r.Header, x.received, r.Body, r.ContentLength); body != nil && !isForm(r) {
			inner.Body = body
		}
		if texts := r.Header[messagesHeader]; texts != nil {
			x.holdMessages(texts[len(texts)-1])
		}
		writer := newResponseWriter(w, x)
		defer func() { // also after a panic, which an outer layer may answer
			copyBack(r, inner)
			writer.release(false)
			x.call.end()
		}()
		next.ServeHTTP(writer.forHandler(), inner)
	})
}

// isForm reports whether the body is for ParseForm, which limits it to 10 MiB unless it finds a MaxBytesReader there. It goes uncounted.
func isForm(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-www-form-urlencoded")
}

// copyBack shows outer layers what the handler has put in its copy of a request. net/http deletes an upload's files by that.
func copyBack(outer, inner *http.Request) {
	if outer.MultipartForm != inner.MultipartForm {
		outer.MultipartForm = inner.MultipartForm
	}
	if outer.Form == nil && inner.Form != nil {
		outer.Form, outer.PostForm = inner.Form, inner.PostForm
	}
	if outer.Pattern != inner.Pattern {
		outer.Pattern = inner.Pattern
	}
}

// exchange is a request that is being served.
type exchange struct {
	client   *Client
	request  *http.Request
	received Token
	flow     *flow
	gained   flow  // all that the flow has had from elsewhere than the request's token
	call     *call // nil unless the header has left before the handler's end

	messages  *reading    // of a gRPC upload, whose tokens the middleware does not read
	takenOver atomic.Bool // by an adapter that does
}

type exchangeKey struct{}

// begin makes the handler's flow.
func (x *exchange) begin() {
	ctx := x.request.Context()
	x.flow = importToken(context.WithValue(ctx, exchangeKey{}, x), beyondRequest(ctx, x.received)) // an outer Middleware must not take it for news
	if flowOf(ctx) != nil {
		past, readings := x.flow.known(unchanged)
		x.gained.join(past.beyond(x.received))
		x.gained.hold(readings...)
	}
	x.flow.setFollower(&x.gained, true)
}

// beyondRequest leaves out of a token what came with the request that ctx serves.
func beyondRequest(ctx context.Context, t Token) Token {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		return t.beyond(x.received)
	}
	return t
}

// ServedHeader returns the header of the request that a Middleware has made ctx for, or nil. It is for adapters,
// which must not import that request's token again, since the response would then repeat it.
func ServedHeader(ctx context.Context) http.Header {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		return x.request.Header
	}
	return nil
}

func (x *exchange) holdMessages(reference string) {
	x.messages = &reading{unread: []ID{causal.Lost}}
	if t, err := x.client.sealer().Parse(reference); err == nil && len(t.Refs) > 0 {
		x.messages.unread = t.Refs
	}
	x.flow.hold(heldReading{x.messages, true})
}

// TakeOver tells a Middleware, if ctx has passed one, that an adapter carries order in this request's messages. Call it before Import.
func TakeOver(ctx context.Context) {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok && x.request.ProtoMajor == 2 && !x.takenOver.Swap(true) && x.messages != nil {
		x.messages.end(nil)
	}
}

// stamp puts the flow's gains in the response's header, with a reference if the handler may tell more. It joins what a gateway has copied there.
// A cache may give the response to anyone, so it depends on who has asked only if it says so in Vary.
func (x *exchange) stamp(header http.Header, open bool) {
	c, r := x.client, x.request
	copied := c.receive(header[HeaderName]...)
	if open && !x.takenOver.Load() {
		x.call = c.openCall(x.flow)
		if x.call != nil && header[noteHeader] != nil { // the flow may not be the one that asked for the body that it relays
			x.call.later.gather(refer(copied.references()...))
		}
	}
	token := c.narrowWithStrays(copied.beyond(x.received).Join(x.gained.past(c.Narrow)), x.flow.origin)
	x.flow.setFollower(&x.gained, false)
	to := AudienceBehind(r.RemoteAddr, r.Header.Values)
	keeps := strings.HasPrefix(r.Header.Get(libraryHeader), "keeps")
	echoes := !keeps && r.Header.Get(HeaderName) != "" // this caller may put nothing back
	if echoes {
		token = token.Join(x.received)
	}
	shared := r.Method == http.MethodGet || r.Method == http.MethodHead
	if shared && !echoes && !c.lacksSecret() {
		to = Anyone
	} else if shared && (echoes || to == Insiders) {
		header.Add("Vary", HeaderName+", "+libraryHeader)
		shared = false
	}
	if !x.takenOver.Load() {
		c.nameCall(header, x.call)
	}
	delete(header, HeaderName)
	header.Set(libraryHeader, "whole")
	if budget := c.replyBytes(headerSize(header)); shared {
		header.Set(HeaderName, cmp.Or(c.textWith(token, x.call, to, budget-len(sharedMark)), sharedMark[1:])+sharedMark)
	} else if text := c.textWith(token, x.call, to, budget); text != "" {
		header.Set(HeaderName, text)
	}
}

func headerSize(header http.Header) (size int) {
	for name, values := range header {
		for _, value := range values {
			size += len(name) + len(": \r\n") + len(value)
		}
	}
	return size
}
