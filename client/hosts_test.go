//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/client"
)

func TestAnOuterTimeoutHandlersAnswerMakesItsCallerUnsure(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	slow := h.handler(func(s served) { s.pay(); <-t.Context().Done() })
	h.drain(h.get(ctx, h.plain(http.TimeoutHandler(slow, 20*time.Millisecond, "late"))))
	h.release(ctx, "missing")
}

// replacing serves with a layer that answers in the handler's place, if the query is a status.
func (h *hops) replacing(handler http.Handler) string {
	return h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, err := strconv.Atoi(r.URL.RawQuery); err == nil {
			defer w.WriteHeader(status)
			w = httptest.NewRecorder()
		}
		handler.ServeHTTP(w, r)
	}))
}

func TestAReplacedResponseMakesItsCallerUnsure(t *testing.T) {
	for _, status := range []int{200, 404, 429, 500, 503, 504} {
		for _, ctx := range []context.Context{client.Fork(t.Context()), t.Context()} {
			h := newHops(t)
			address := h.replacing(h.handler(served.pay))
			h.drain(h.get(ctx, fmt.Sprint(address, "/parcels/P1/pay?", status)))
			h.release(ctx, "missing")
		}
	}
}

// publicHost answers as if by a middleware if the path says so.
type publicHost struct{}

func (publicHost) RoundTrip(r *http.Request) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusInternalServerError, Header: http.Header{}, Body: http.NoBody}
	if r.URL.Path == "/stamped" {
		response.Header.Set("Rove-Stream", "whole")
	}
	return response, nil
}

func TestAPublicHostIsAThirdPartyUntilItShowsAMiddleware(t *testing.T) {
	for first, past := range map[string][]string{"/plain": nil, "/stamped": {"missing"}} {
		h, ctx := newHops(t), client.Fork(t.Context())
		for _, path := range []string{first, "/other"} {
			h.drain(fetch(ctx, h.caller.Transport(publicHost{}), "https://example.com"+path, nil))
		}
		h.release(ctx, past...)
	}
}

func TestOtherErrorsLeaveTheirCallerSure(t *testing.T) {
	t.Setenv("ROVE_UNINSTRUMENTED", "127.0.0.1/health,127.0.0.1/third")
	for _, ctx := range []context.Context{client.Fork(t.Context()), t.Context()} {
		h := newHops(t)
		health := h.replacing(h.handler(func(served) {})) + "/health"
		for _, query := range []string{"?503", "", "?503"} {
			h.drain(h.get(t.Context(), health+query)) // with no flow
		}
		routes := http.NewServeMux()
		routes.Handle("/own", h.handler(func(s served) { s.WriteHeader(http.StatusServiceUnavailable) }))
		gateway := h.replacing(routes)
		for _, path := range []string{"/own", "/third", "/third?500", "/third?503"} {
			h.drain(h.get(ctx, gateway+path))
		}
		h.drain(fetch(ctx, h.caller.Transport(publicHost{}), "https://example.com/unlisted", nil))
		h.release(ctx)
	}
}

func TestAFailedPollMakesLaterForksUnsureButNoMessages(t *testing.T) {
	h := newHops(t)
	h.drain(h.get(t.Context(), h.replacing(h.handler(served.pay))+"?502"))
	h.caller.Emit(h.caller.Import(t.Context()), "parcel", "imported", "released")
	h.release(client.Fork(t.Context()), "missing")
	wantPast(t, h.node, "imported", "released")
}

func TestABaggageHostsAnswerMakesWorkWithNoFlowUnsure(t *testing.T) {
	t.Setenv("ROVE_BAGGAGE_HOSTS", "example.com")
	h := newHops(t)
	h.drain(fetch(t.Context(), h.caller.Transport(publicHost{}), "https://example.com", nil))
	h.release(t.Context(), "missing")
}

// The callee can tell the nodes nothing, so the doubt has to come from the caller.
func TestAReplacedResponseOfACalleeThatIsCutOffMakesItsCallerUnsure(t *testing.T) {
	h, away, ctx := newHops(t), newHops(t), client.Fork(t.Context())
	away.node.SetDown(true)
	defer away.node.SetDown(false)
	h.drain(h.get(ctx, away.replacing(away.handler(served.pay))+"?502"))
	h.release(ctx, "missing")
}
