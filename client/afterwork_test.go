package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

// afterACallerCloses returns the context of a handler that has written so much of 2*huge bytes, and whose caller has closed
// the connection after reading so much. The layer outside the middleware sets a timeout, unless that is 0.
func afterACallerCloses(t *testing.T, written, read int, timeout time.Duration) context.Context {
	h, wrote, result := newHops(t), make(chan struct{}), make(chan context.Context, 1)
	var closed context.Context
	inner := h.handler(func(s served) {
		s.Header().Set("Content-Length", strconv.Itoa(2*huge))
		write(s, written/2)
		write(s, written/2)
		s.flush()
		close(wrote)
		<-closed.Done()
		result <- s.request.Context()
		<-t.Context().Done()
	})
	response := h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if timeout > 0 {
			ctx, cancel := context.WithTimeout(r.Context(), timeout)
			defer cancel()
			r = r.WithContext(ctx)
		}
		closed = r.Context()
		inner.ServeHTTP(w, r)
	})))
	if _, err := io.CopyN(io.Discard, response.Body, int64(read)); err != nil { // after the last byte it gives up on the trailer
		t.Fatal(err)
	}
	<-wrote
	response.Body.Close()
	return <-result
}

func TestACallerThatHasItAllDoesNotCancelItsHandler(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Hour} {
		for written, want := range map[int]error{2 * huge: nil, huge: context.Canceled} {
			ctx := afterACallerCloses(t, written, written, timeout)
			grace, stop := context.WithTimeout(ctx, 100*time.Millisecond)
			<-grace.Done()
			stop()
			if !errors.Is(ctx.Err(), want) {
				t.Errorf("after %d bytes with a timeout of %v, the handler's context has the error %v", written, timeout, ctx.Err())
			}
		}
	}
}

func TestAHandlerThatHasWrittenItAllHearsThatItsCallerLeft(t *testing.T) {
	var broken error
	if afterACallerCloses(t, 2*huge, 2*huge-1, 0).Err() == nil {
		broken = errors.New("the caller left before the last byte, and the handler's context is live")
	}
	known.Bug(t, broken)
}

func TestAHandlerKeepsItsDeadlineAfterAMovedLength(t *testing.T) {
	h, tooSlow := newHops(t), errors.New("too slow")
	for name, c := range map[string]struct {
		written        int
		timeout, after time.Duration
		closes         bool
		err, cause     error
	}{
		"it has written a part":    {huge, time.Minute, time.Minute, false, context.DeadlineExceeded, tooSlow},
		"it has written it all":    {2 * huge, time.Minute, time.Minute, false, context.DeadlineExceeded, tooSlow},
		"its caller has it all":    {2 * huge, time.Minute, time.Minute, true, context.DeadlineExceeded, context.Canceled},
		"its caller leaves sooner": {huge, time.Minute, 0, true, context.Canceled, context.Canceled},
		"the deadline is far":      {2 * huge, time.Hour, 90 * time.Second, true, context.Canceled, context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, cancel := context.WithTimeoutCause(t.Context(), c.timeout, tooSlow)
			defer cancel()
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
			request.Header = http.Header{"Rove-Stream": {"call"}, "Te": {"trailers"}}
			h.caller.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				child, stop := context.WithCancel(r.Context())
				defer stop()
				w.Header().Set("Content-Length", strconv.Itoa(2*huge))
				write(w, c.written/2)
				write(w, c.written/2)
				if c.closes {
					cancel()
				}
				<-child.Done()
				deadline, _ := child.Deadline()
				if deadline.Sub(start) != c.timeout || time.Since(start) != c.after || !errors.Is(child.Err(), c.err) || !errors.Is(context.Cause(child), c.cause) {
					t.Errorf("if %s, the context ends after %v of %v with %v, because of %v", name, time.Since(start), deadline.Sub(start), child.Err(), context.Cause(child))
				}
				write(w, 2*huge-c.written)
			})).ServeHTTP(httptest.NewRecorder(), request)
		})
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

// ParseForm takes at most 10 MiB, unless the body is a MaxBytesReader.
func TestAnOuterLimitDecidesHowLargeAFormMayBe(t *testing.T) {
	h, form := newHops(t), "label="+strings.Repeat("x", 11<<20)
	for limit, fits := range map[int64]bool{12 << 20: true, 11 << 20: false} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(form))
		request.Header = http.Header{"Rove-Stream": {"call"}, "Te": {"trailers"}, "Content-Type": {"application/x-www-form-urlencoded"}}
		http.MaxBytesHandler(h.caller.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			err := r.ParseForm()
			if over, ok := errors.AsType[*http.MaxBytesError](err); fits && err != nil || !fits && (!ok || over.Limit != limit) {
				t.Errorf("with a limit of %d, the form gives the error %v", limit, err)
			}
		})), limit).ServeHTTP(httptest.NewRecorder(), request)
	}
}
