//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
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
			h.drain(h.get(client.Fork(t.Context()), address+"/parcels/P0/pay"))
			h.drain(h.get(ctx, fmt.Sprint(address, "/parcels/P1/pay?", status)))
			h.release(ctx, "missing")
		}
	}
}

func TestOtherErrorsLeaveTheirCallerSure(t *testing.T) {
	h := newHops(t)
	health := h.replacing(h.handler(func(served) {}))
	for _, query := range []string{"?503", "", "?503"} {
		h.drain(h.get(t.Context(), health+query)) // with no flow
	}
	ctx, routes := client.Fork(t.Context()), http.NewServeMux()
	routes.Handle("/own", h.handler(func(s served) { s.WriteHeader(http.StatusServiceUnavailable) }))
	gateway := h.replacing(routes)
	for _, path := range []string{"/own", "/third", "/third?500", "/third?503"} {
		h.drain(h.get(ctx, gateway+path))
	}
	h.release(ctx)
}

// isUnsureAfter reports whether a release is unsure after a call.
func (h *hops) isUnsureAfter(ctx context.Context, address string) bool {
	h.drain(h.get(ctx, address))
	h.caller.Emit(ctx, "parcel", "P1", "released")
	flush(h.clients...)
	return h.node.Past("P1", "released") != nil
}

// These have the very bytes of an uninstrumented service's answer, and of a failed health check.
func TestARoutesFirstResponseKeepsItsEdgeIfItIsReplaced(t *testing.T) {
	for query, ctx := range map[string]context.Context{"?200": client.Fork(t.Context()), "?503": t.Context()} {
		t.Run(query, func(t *testing.T) {
			var broken error
			if h := newHops(t); !h.isUnsureAfter(ctx, h.replacing(h.handler(served.pay))+query) {
				broken = errors.New("the release does not follow the payment, and is not unsure")
			}
			known.Bug(t, broken, "does not follow the payment")
		})
	}
}

func TestAThirdPartysErrorAtTheFirstCallLeavesItsCallerSure(t *testing.T) {
	var broken error
	if h := newHops(t); h.isUnsureAfter(client.Fork(t.Context()), h.replacing(http.NotFoundHandler())+"?500") {
		broken = errors.New("the release is unsure, though the service has no middleware")
	}
	known.Bug(t, broken, "the release is unsure")
}

// The callee can tell the nodes nothing, so the doubt has to come from the caller.
func TestAReplacedResponseOfACalleeThatIsCutOffMakesItsCallerUnsure(t *testing.T) {
	h, away, ctx := newHops(t), newHops(t), client.Fork(t.Context())
	away.node.SetDown(true)
	defer away.node.SetDown(false)
	h.drain(h.get(ctx, away.replacing(away.handler(served.pay))+"?502"))
	h.release(ctx, "missing")
}
