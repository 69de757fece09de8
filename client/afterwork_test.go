package client_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/client"
)

func TestACallerThatHasItAllDoesNotCancelItsHandler(t *testing.T) {
	for written, want := range map[int]error{2 * huge: nil, huge: context.Canceled} {
		h, result := newHops(t), make(chan context.Context, 1)
		var closed context.Context
		inner := h.handler(func(s served) {
			s.Header().Set("Content-Length", strconv.Itoa(2*huge))
			write(s, written/2)
			write(s, written/2)
			s.flush()
			<-closed.Done()
			result <- s.request.Context()
			<-t.Context().Done()
		})
		response := h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			closed = r.Context()
			inner.ServeHTTP(w, r)
		})))
		if want == nil {
			h.drain(response) // it gives up on the trailer, and closes the connection
		}
		response.Body.Close()
		ctx := <-result
		if want != nil {
			<-ctx.Done()
		}
		grace, stop := context.WithTimeout(ctx, 100*time.Millisecond)
		<-grace.Done()
		stop()
		if !errors.Is(ctx.Err(), want) {
			t.Errorf("after %d bytes, the handler's context has the error %v", written, ctx.Err())
		}
	}
}
