package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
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

// net/http cancels a request before its read fails, so a handler can tell that its caller has left.
func TestAHandlerIsCancelledAsSoonAsItsRequest(t *testing.T) {
	for name, check := range map[string]func(r *http.Request, cancel func()) error{
		"its own context": func(r *http.Request, cancel func()) error {
			cancel()
			return r.Context().Err()
		},
		"a child, after a failed read": func(r *http.Request, cancel func()) error {
			child, stop := context.WithCancel(r.Context())
			defer stop()
			cancel()
			_, _ = io.ReadAll(r.Body)
			return child.Err()
		},
	} {
		h := newHops(t)
		for range 20 {
			ctx, cancel := context.WithCancel(t.Context())
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", failing{io.ErrUnexpectedEOF})
			request.Body = http.MaxBytesReader(nil, request.Body, 1)
			request.Header = http.Header{"Rove-Stream": {"call"}, "Te": {"trailers"}}
			h.caller.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if err := check(r, cancel); !errors.Is(err, context.Canceled) {
					t.Fatalf("%s has the error %v", name, err)
				}
			})).ServeHTTP(httptest.NewRecorder(), request)
		}
	}
}
