//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"net/http"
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

func TestOtherErrorsLeaveTheirCallerSure(t *testing.T) {
	h := newHops(t)
	failing := func(status int) string {
		return h.plain(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
	}
	h.drain(h.get(t.Context(), failing(http.StatusServiceUnavailable))) // a health check, with no flow
	ctx := client.Fork(t.Context())
	h.drain(h.get(ctx, failing(http.StatusInternalServerError)))
	h.drain(h.get(ctx, h.service(func(s served) { s.WriteHeader(http.StatusServiceUnavailable) })))
	h.release(ctx)
}
