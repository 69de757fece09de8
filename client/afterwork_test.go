//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

// worksOn is a service that writes a long download, hands its context over, and goes on until it is told to end.
type worksOn struct {
	flushes bool
	started chan context.Context
	end     chan struct{}
}

func newWorksOn(flushes bool) worksOn {
	return worksOn{flushes, make(chan context.Context, 2), make(chan struct{})}
}

func (w worksOn) handle(s served) {
	if longDownload(s); w.flushes {
		s.flush()
	}
	w.started <- s.request.Context()
	<-w.end
}

func TestACallerThatHasItAllDoesNotCancelItsHandler(t *testing.T) {
	for _, way := range []string{"HTTP/1.1", "TLS", "HTTP/2"} {
		for _, flushes := range []bool{false, true} {
			t.Run(way+" "+strconv.FormatBool(flushes), func(t *testing.T) {
				t.Parallel()
				h, service, ctx := newHops(t), newWorksOn(flushes), client.Fork(t.Context())
				server := httptest.NewUnstartedServer(logged(h.handler(service.handle)))
				if server.EnableHTTP2 = way == "HTTP/2"; way == "HTTP/1.1" {
					server.Start()
				} else {
					server.StartTLS()
				}
				defer server.Close()
				response := fetch(ctx, h.caller.Transport(server.Client().Transport), server.URL, nil)
				_, err := io.ReadFull(response.Body, make([]byte, 2*huge))
				if way != "HTTP/2" { // there a body ends only with its handler, with or without the middleware
					h.drain(response)
				}
				handler := <-service.started
				select {
				case <-handler.Done():
					t.Error("the handler was cancelled")
				case <-time.After(100 * time.Millisecond):
				}
				close(service.end)
				if h.drain(response); err != nil {
					t.Error(err)
				}
				h.release(ctx, "paid")
			})
		}
	}
}

func TestAHandlerThatHasWrittenItAllHearsThatItsCallerLeft(t *testing.T) {
	h, service := newHops(t), newWorksOn(false)
	defer close(service.end)
	response := h.get(client.Fork(t.Context()), h.service(service.handle))
	if _, err := io.CopyN(io.Discard, response.Body, 2*huge-1); err != nil {
		t.Fatal(err)
	}
	handler := <-service.started
	response.Body.Close()
	select {
	case <-handler.Done():
	case <-time.After(patience):
		t.Error("the caller left before the last byte, and the handler's context is live")
	}
}

func TestAConnectionOutlivesADownloadThatEndedBeforeItsHandler(t *testing.T) {
	h, service, reused := newHops(t), newWorksOn(true), false
	inner := h.handler(service.handle)
	url := h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if inner.ServeHTTP(w, r); r.URL.Path == "/" {
			return
		}
		if _, err := io.WriteString(w, "more"); !errors.Is(err, http.ErrContentLength) {
			t.Errorf("a write past the length gives %v", err)
		}
	}))
	transport := &http.Transport{MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	ctx := httptrace.WithClientTrace(client.Fork(t.Context()), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused = c.Reused }})
	for _, path := range []string{"/", "/with-more"} {
		h.drain(fetch(ctx, h.caller.Transport(transport), url+path, nil))
		service.end <- struct{}{}
	}
	if !reused {
		t.Error("the second call took a new connection")
	}
}

// With no middleware the caller has it all at that flush, so it would race with the payment.
func TestACallerDoesNotFollowWhatCameAfterAFlushedDownload(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.service(func(s served) {
		payMidDocument(huge, true)(s, s.request, func() {})
		s.flush()
		s.pay()
	})))
	h.release(ctx)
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

// rows writes a body of a stated length in parts of these sizes, and then pays.
func rows(sizes ...int) func(served) {
	return func(s served) {
		length := 0
		for _, size := range sizes {
			length += size
		}
		s.Header().Set("Content-Length", strconv.Itoa(length))
		for _, size := range sizes {
			write(s, size)
		}
		s.pay()
	}
}

// With no middleware, none of these answers is complete before its handler has ended.
func TestACallerFollowsAHandlerWhoseAnswerNetHTTPKeepsBack(t *testing.T) {
	timed := func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") }
	file := func(size int) func(served) { return func(s served) { serveZeros(s, size); s.pay() } }
	for name, c := range map[string]struct {
		method string
		answer func(served)
		outer  func(http.Handler) http.Handler
		tls    bool
	}{
		"HEAD":                     {method: http.MethodHead, answer: rows(medium, 100)},
		"a huge HEAD":              {method: http.MethodHead, answer: rows(huge, huge), outer: logged},
		"GET":                      {answer: rows(medium, 100)},
		"a huge GET":               {answer: rows(huge, 100)},
		"a file over TLS":          {answer: file(medium + 100), tls: true},
		"a huge file over TLS":     {answer: file(huge + 100), tls: true},
		"one write under gzip":     {answer: rows(medium), outer: compressedEarly},
		"one write under a buffer": {answer: rows(medium), outer: timed},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			handler := h.handler(c.answer)
			if c.outer != nil {
				handler = c.outer(handler)
			}
			server := httptest.NewUnstartedServer(handler)
			defer server.Close()
			if c.tls {
				server.StartTLS()
			} else {
				server.Start()
			}
			request, _ := http.NewRequestWithContext(ctx, c.method, server.URL, nil)
			response, err := h.caller.Transport(server.Client().Transport).RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			h.drain(response)
			h.release(ctx, "paid")
		})
	}
}

// The middleware has sent the header and the bulk by the time of the payment.
func TestACallerFollowsASlowHandlerWhoseLastWriteIsKeptBack(t *testing.T) {
	for _, size := range []int{medium, huge} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			t.Parallel()
			h, ctx := newHops(t), client.Fork(t.Context())
			h.drain(h.get(ctx, h.service(func(s served) {
				s.Header().Set("Content-Length", strconv.Itoa(size+100))
				write(s, size)
				write(s, 100)
				time.Sleep(2500 * time.Millisecond)
				s.pay()
			})))
			h.release(ctx, "paid")
		})
	}
}

// The file's header has to leave before its end, and a mark would hit every caller of such a file.
func TestACallerBehindAProxyFollowsAHandlerWhoseFileNetHTTPKeepsBack(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.proxy(h.plain(logged(h.handler(func(s served) { serveZeros(s, huge+100); s.pay() }))), nil)))
	known.Bug(t, h.lostOrder(ctx))
}

// With no middleware, the caller has all of these while the handler goes on.
func TestACallerDoesNotWaitForAnEndThatNetHTTPHasSent(t *testing.T) {
	for name, answer := range map[string]func(s served, size int){
		"a long last write":  func(s served, size int) { write(s, 100); write(s, size-100) },
		"a flush":            func(s served, size int) { write(s, size-100); write(s, 100); s.flush() },
		"a copy's last part": func(s served, size int) { _, _ = copyZeros(s.ResponseWriter, size) },
	} {
		for _, size := range []int{medium + 600, huge + 600} {
			t.Run(name+" "+strconv.Itoa(size), func(t *testing.T) {
				t.Parallel()
				h := newHops(t)
				ctx, cancel := context.WithTimeout(client.Fork(t.Context()), patience)
				defer cancel()
				h.drain(h.get(ctx, h.service(func(s served) {
					s.Header().Set("Content-Length", strconv.Itoa(size))
					answer(s, size)
					<-t.Context().Done()
				})))
			})
		}
	}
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
		"its caller leaves sooner": {huge, time.Minute, 0, true, context.Canceled, context.Canceled},
		"its caller leaves after":  {2 * huge, time.Minute, 0, true, context.Canceled, context.Canceled},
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

// The outer answer's chunk ends with a line break too.
func TestAHeadInsideAnotherRequestLeavesThatAnswerAlone(t *testing.T) {
	h := newHops(t)
	inner := h.handler(rows(medium, 100))
	response := h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		write(w, 3000)
		inner.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(r.Context(), http.MethodHead, "/", nil))
	})))
	if body, err := io.ReadAll(response.Body); err != nil || len(body) != 3000 {
		t.Errorf("read %d bytes: %v", len(body), err)
	}
}

func TestACallerFollowsWhatCameBeforeAndAfterTheWritesOfAHead(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodHead, h.service(func(s served) {
		s.rove.Emit(s.request.Context(), "parcel", "P2", "paid")
		rows(huge)(s)
	}), nil)
	if _, err := h.caller.Transport(nil).RoundTrip(request); err != nil {
		t.Fatal(err)
	}
	h.caller.Emit(ctx, "parcel", "P2", "released")
	h.release(ctx, "paid")
	wantPast(t, h.node, "P2", "released", "paid")
}
