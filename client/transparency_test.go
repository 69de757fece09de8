//nolint:bodyclose // drain closes each body
package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/client"
)

// answer is a handler's means. It logs what each of its calls returns.
type answer struct {
	http.ResponseWriter
	request *http.Request
	file    string
	log     func(results ...any)
	// midway is called where the header is fixed, and some of the body is yet to be written.
	midway func()
}

func (a answer) write(size int) { a.log(a.Write(bytes.Repeat([]byte("x"), size))) }
func (a answer) flush()         { a.log(http.NewResponseController(a.ResponseWriter).Flush()) }
func (a answer) state(size int) { a.Header().Set("Content-Length", strconv.Itoa(size)) }

// goodAnswers each give a whole body.
var goodAnswers = map[string]func(answer){
	"small": func(a answer) { a.write(10); a.midway(); a.write(10) },
	"a status": func(a answer) {
		a.WriteHeader(http.StatusConflict)
		a.midway()
		a.log(io.WriteString(a.ResponseWriter, "<html>"))
	},
	"a full buffer":    func(a answer) { a.write(2047); a.midway(); a.write(1) },
	"past the buffer":  func(a answer) { a.write(2047); a.midway(); a.write(2) },
	"small and stated": func(a answer) { a.state(20); a.write(10); a.midway(); a.write(10) },
	"long":             func(a answer) { a.write(medium); a.midway(); a.write(100) },
	"long and stated":  func(a answer) { a.state(medium + 100); a.write(medium); a.midway(); a.write(100) },
	"flushed": func(a answer) {
		a.Header().Set("Content-Type", "text/plain") // or else a gateway guesses it whenever a byte overtakes its flush
		a.flush()
		a.write(1)
		a.flush()
		a.midway()
		a.write(1)
		a.flush()
	},
	"a file": func(a answer) {
		a.state(medium)
		a.WriteHeader(http.StatusOK)
		a.midway()
		file := must(os.Open(a.file))
		defer file.Close()
		a.log(io.Copy(a.ResponseWriter, file))
	},
	"a copy": func(a answer) {
		a.log(io.Copy(a.ResponseWriter, io.MultiReader(io.LimitReader(zeros{}, medium), hook(a.midway), io.LimitReader(zeros{}, 100))))
	},
}

var oddAnswers = map[string]func(answer){
	"nothing":        func(answer) {},
	"an empty write": func(a answer) { a.write(0); a.WriteHeader(http.StatusTeapot) },
	"two statuses":   func(a answer) { a.WriteHeader(http.StatusCreated); a.WriteHeader(http.StatusTeapot); a.write(1) },
	"early hints":    func(a answer) { a.WriteHeader(http.StatusEarlyHints); a.write(1) },
	"no content":     func(a answer) { a.WriteHeader(http.StatusNoContent); a.write(0); a.write(1) },
	"not modified":   func(a answer) { a.WriteHeader(http.StatusNotModified); a.write(medium) },
	"too long":       func(a answer) { a.state(2); a.write(2); a.write(1) },
	"a served file":  func(a answer) { http.ServeFile(a.ResponseWriter, a.request, a.file) },
	"a short copy":   func(a answer) { a.log(io.Copy(a.ResponseWriter, io.LimitReader(zeros{}, 100))) },
	"an empty copy": func(a answer) {
		a.log(io.Copy(a.ResponseWriter, io.LimitReader(zeros{}, 0)))
		a.WriteHeader(http.StatusGone)
	},
	"a copy past the length": func(a answer) {
		a.state(100)
		a.log(io.Copy(a.ResponseWriter, io.LimitReader(zeros{}, 101)))
		a.write(100)
	},
	"a range": func(a answer) {
		a.request.Header.Set("Range", "bytes=10-5000")
		http.ServeFile(a.ResponseWriter, a.request, a.file)
	},
	"a late error": func(a answer) { a.write(10); http.Error(a.ResponseWriter, "it failed", http.StatusBadGateway) },
	"a deadline": func(a answer) {
		a.write(1)
		a.log(http.NewResponseController(a.ResponseWriter).SetWriteDeadline(time.Time{}))
	},
	"late fields and trailers": func(a answer) {
		maps.Copy(a.Header(), http.Header{"Trailer": {"Sum"}, "Early": {"1"}})
		a.WriteHeader(http.StatusCreated)
		a.Header().Set("Late", "1")
		a.Header().Del("Early")
		a.write(1)
		maps.Copy(a.Header(), http.Header{"Sum": {"1"}, http.TrailerPrefix + "Count": {"1"}})
	},
	"interfaces": func(a answer) {
		_, flushes := a.ResponseWriter.(http.Flusher)
		_, hijacks := a.ResponseWriter.(http.Hijacker)
		_, copies := a.ResponseWriter.(io.ReaderFrom)
		a.log(flushes, hijacks, copies)
	},
	"hijacked": func(a answer) {
		conn, _, err := http.NewResponseController(a.ResponseWriter).Hijack()
		if a.log(err); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok")
			conn.Close()
		}
	},
}

// brokenAnswers fail at a moment that a gateway or HTTP/2 may not keep.
var brokenAnswers = map[string]func(answer){
	"too short":    func(a answer) { a.state(100); a.write(10) },
	"cut short":    func(a answer) { a.state(2 * medium); a.write(medium) },
	"only flushed": func(a answer) { a.state(medium); a.flush() },
	"aborted":      func(a answer) { a.write(10); panic(http.ErrAbortHandler) },
	"abandoned":    func(a answer) { a.write(10); a.flush(); panic(http.ErrAbortHandler) },
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

type hook func()

func (h hook) Read([]byte) (int, error) { h(); return 0, io.EOF }

// site serves the handler that it was last given, in one way.
type site struct {
	url       string
	transport http.RoundTripper
	handler   atomic.Pointer[http.Handler]
	serving   sync.WaitGroup
	sent      atomic.Int64 // the writes to its connections
}

var ways = []string{"HTTP/1.1", "HTTP/2", "gateway"}

// newSite's gateway has the wrappers unless its client is nil.
func newSite(t *testing.T, way string, rove *client.Client) *site {
	s, quiet := &site{}, log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer s.serving.Done()
		(*s.handler.Load()).ServeHTTP(w, r)
	}))
	server.Config.ErrorLog, server.Listener = quiet, countingListener{server.Listener, &s.sent}
	if server.EnableHTTP2 = way == "HTTP/2"; server.EnableHTTP2 {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(server.Close)
	if way == "gateway" {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(server.URL)))
		proxy.ErrorLog, proxy.Transport = quiet, &http.Transport{DisableKeepAlives: true} // some answers spoil their connection
		handler := http.Handler(proxy)
		if rove != nil {
			proxy.Transport, handler = rove.Transport(proxy.Transport), rove.Middleware(proxy)
		}
		server = httptest.NewServer(handler)
		server.Client().Transport.(*http.Transport).DisableKeepAlives = true
		t.Cleanup(server.Close)
	}
	s.url, s.transport = server.URL, server.Client().Transport
	return s
}

// serve answers one request, which the caller must make.
func (s *site) serve(handler http.Handler) {
	s.serving.Wait()
	s.serving.Add(1)
	s.handler.Store(&handler)
}

type countingListener struct {
	net.Listener
	writes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{conn.(*net.TCPConn), l.writes}, nil
}

type countingConn struct {
	*net.TCPConn
	writes *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.TCPConn.Write(b)
}

func labelFile(t *testing.T) string {
	file := filepath.Join(t.TempDir(), "label")
	must(0, os.WriteFile(file, make([]byte, medium), 0o600))
	return file
}

// stack puts a layer outside or inside the middleware, or round the handler alone if the client is nil.
func stack(rove *client.Client, layer layer, outside bool, handler http.HandlerFunc) http.Handler {
	switch {
	case rove == nil:
		return layer(handler)
	case outside:
		return layer(rove.Middleware(handler))
	}
	return rove.Middleware(layer(handler))
}

// run returns all that a handler, which emits at each step, and its caller can see. The caller is told whether it has the wrappers.
func (s *site) run(rove *client.Client, layer layer, outside bool, file string, handle func(answer), timed bool, call func(*site) string) string {
	var seen strings.Builder
	s.serve(stack(rove, layer, outside, func(w http.ResponseWriter, r *http.Request) {
		before := s.sent.Load()
		handle(answer{w, r, file, func(results ...any) {
			rove.Emit(r.Context(), "parcel", "P1", "scanned")
			fmt.Fprintln(&seen, results, timed && s.sent.Load() > before)
		}, func() {}})
	}))
	got := call(s)
	s.serving.Wait()
	return seen.String() + got
}

func (s *site) read(ctx context.Context, transport http.RoundTripper, method string) string {
	response, err := transport.RoundTrip(must(http.NewRequestWithContext(ctx, method, s.url, nil)))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	maps.DeleteFunc(response.Header, func(name string, _ []string) bool { return name == "Date" || strings.HasPrefix(name, "Rove-") })
	return fmt.Sprintf("%s %v %d %v %d %x %v %v", response.Status, response.Header, response.ContentLength, response.TransferEncoding, len(body), sha256.Sum256(body), err, response.Trailer)
}

func eachLayer(t *testing.T, test func(t *testing.T, name string, layer layer, outside bool)) {
	for name, layer := range layers {
		for place, outside := range map[string]bool{"outside": true, "inside": false} {
			t.Run(name+" "+place, func(t *testing.T) { test(t, name, layer, outside) })
		}
	}
}

func merged(all ...map[string]func(answer)) map[string]func(answer) {
	answers := map[string]func(answer){}
	for _, some := range all {
		maps.Copy(answers, some)
	}
	return answers
}

func TestWrappersChangeNothingThatAProgramSees(t *testing.T) {
	t.Parallel()
	h, file := newHops(t), labelFile(t)
	rove := h.caller.Client
	for _, way := range ways {
		plain, wrapped := newSite(t, way, nil), newSite(t, way, rove)
		eachLayer(t, func(t *testing.T, _ string, layer layer, outside bool) {
			for name, handle := range merged(goodAnswers, oddAnswers) {
				for _, method := range []string{http.MethodGet, http.MethodHead} {
					if method == http.MethodHead && way != "HTTP/1.1" { // whether a write fails then depends on timing
						continue
					}
					ctx := client.Fork(t.Context())
					want := plain.run(nil, layer, outside, file, handle, false, func(s *site) string { return s.read(ctx, s.transport, method) })
					got := wrapped.run(rove, layer, outside, file, handle, false, func(s *site) string { return s.read(ctx, rove.Transport(s.transport), method) })
					if got != want {
						t.Errorf("%s %s of %q gives\n%s\nand with the wrappers\n%s", way, method, name, want, got)
					}
				}
			}
		})
	}
}

// These layers don't pass the handler's body on, so they fit no test of order.
func TestALayerMayShortenOrReplaceAnAnswer(t *testing.T) {
	t.Parallel()
	h, file, s := newHops(t), labelFile(t), newSite(t, "HTTP/1.1", nil)
	for layerName, layer := range map[string]layer{
		"shortening": layered(func(w http.ResponseWriter) http.ResponseWriter { return rewriter{w, halving{w}} }),
		"not modified": layered(func(w http.ResponseWriter) http.ResponseWriter {
			w.WriteHeader(http.StatusNotModified)
			return rewriter{w, io.Discard}
		}),
	} {
		for name, handle := range goodAnswers {
			for _, outside := range []bool{true, false} {
				run := func(rove *client.Client, transport http.RoundTripper) string {
					return s.run(rove, layer, outside, file, handle, false, func(s *site) string { return s.read(client.Fork(t.Context()), transport, http.MethodGet) })
				}
				if want, got := run(nil, s.transport), run(h.caller.Client, h.caller.Transport(s.transport)); got != want {
					t.Errorf("%q with the layer %q gives\n%s\nand with the wrappers\n%s", name, layerName, want, got)
				}
			}
		}
	}
}

type halving struct{ io.Writer }

func (w halving) Write(b []byte) (int, error) {
	_, err := w.Writer.Write(b[:len(b)/2])
	return len(b), err
}

func TestAHandlerAndItsConnectionOutliveAWholeDownload(t *testing.T) {
	t.Parallel()
	h, downloaded, callers := newHops(t), make(chan struct{}), make(chan string, 2)
	url := h.service(func(s served) {
		s.Header().Set("Content-Length", strconv.Itoa(medium))
		write(s, medium)
		s.flush()
		<-downloaded
		select {
		case <-s.request.Context().Done():
			t.Error("the handler was cancelled")
		case <-time.After(100 * time.Millisecond):
		}
		callers <- s.request.RemoteAddr
	})
	transport := &http.Transport{MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	for range 2 {
		h.drain(fetch(client.Fork(t.Context()), h.caller.Transport(transport), url, nil))
		downloaded <- struct{}{}
	}
	if first, second := <-callers, <-callers; first != second {
		t.Error("the second call took a new connection")
	}
}

func TestAHeadInsideAnotherRequestLeavesThatAnswerAlone(t *testing.T) {
	t.Parallel()
	h := newHops(t)
	inner := h.handler(func(s served) { s.pay(); write(s, medium) })
	ctx := client.Fork(t.Context())
	response := h.get(ctx, h.service(func(s served) {
		write(s, 1000)
		inner.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(s.request.Context(), http.MethodHead, "/", nil))
	}))
	if body, err := io.ReadAll(response.Body); err != nil || len(body) != 1000 {
		t.Errorf("read %d bytes: %v", len(body), err)
	}
	h.release(ctx, "paid")
}

var changingLines = regexp.MustCompile("(Rove-[A-Za-z]+|Date): [^\r]*\r\n")

// This compares the chunks too, and at which of the handler's calls the first byte leaves.
func TestTheMiddlewareChangesNothingOnTheWire(t *testing.T) {
	t.Parallel()
	h, file, s := newHops(t), labelFile(t), newSite(t, "HTTP/1.1", nil)
	eachLayer(t, func(t *testing.T, _ string, layer layer, outside bool) {
		for name, handle := range merged(goodAnswers, oddAnswers, brokenAnswers) {
			for _, fields := range []string{"", "Rove-Stream: keeps\r\n", "Rove-Stream: call\r\nTE: trailers\r\n", "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nx"} {
				call := func(s *site) string {
					conn := must(net.Dial("tcp", strings.TrimPrefix(s.url, "http://")))
					defer conn.Close()
					must(io.WriteString(conn, "POST / HTTP/1.1\r\nHost: depot\r\nConnection: close\r\n"+fields+"\r\n"))
					raw, _ := io.ReadAll(conn)
					raw = changingLines.ReplaceAll(raw, nil)
					return fmt.Sprintf("%.300q %x", raw, sha256.Sum256(raw))
				}
				want, got := s.run(nil, layer, outside, file, handle, true, call), s.run(h.caller.Client, layer, outside, file, handle, true, call)
				if got != want {
					t.Errorf("%q with %q gives\n%s\nand with the middleware\n%s", name, fields, want, got)
				}
			}
		}
	})
}

// The handler goes on only once its caller has had each flushed part, and then waits for the caller to have a whole stated length.
func TestNoFlushIsPutOff(t *testing.T) {
	t.Parallel()
	h := newHops(t)
	for _, way := range ways {
		for _, layer := range []string{"none", "logging", "lazy"} {
			s, got, sizes := newSite(t, way, h.caller.Client), make(chan struct{}), []int{0, 1, 3000, medium, 1}
			s.serve(stack(h.caller.Client, layers[layer], true, func(w http.ResponseWriter, r *http.Request) {
				if way != "gateway" { // which flushes only a body of unknown length
					w.Header().Set("Content-Length", strconv.Itoa(3002+medium))
				}
				for _, size := range sizes {
					write(w, size)
					_ = http.NewResponseController(w).Flush()
					select {
					case <-got:
					case <-r.Context().Done():
					}
				}
			}))
			ctx, cancel := context.WithTimeout(client.Fork(t.Context()), patience)
			response := fetch(ctx, h.caller.Transport(s.transport), s.url, nil)
			for _, size := range sizes {
				if _, err := io.ReadFull(response.Body, make([]byte, size)); err != nil {
					t.Fatalf("%s under %s: %v", way, layer, err)
				}
				got <- struct{}{}
			}
			h.drain(response)
			cancel()
		}
	}
}

// The handler pays for one parcel before its answer, one in the middle, and one after its last write. It never pays for a fourth.
func TestEveryAnswerCarriesItsEventsOrMakesThemUnsure(t *testing.T) {
	t.Parallel()
	h, file := newHops(t), labelFile(t)
	bank, gateway := h.process(client.Options{}), h.process(client.Options{})
	wants := map[string][]string{} // the pasts that are right
	for _, way := range ways {
		s := newSite(t, way, gateway.Client)
		eachLayer(t, func(t *testing.T, layerName string, layer layer, outside bool) {
			for name, handle := range goodAnswers {
				key := func(moment string) string {
					return fmt.Sprint(way, " ", layerName, " ", outside, " ", name, ": ", moment)
				}
				s.serve(stack(bank.Client, layer, outside, func(w http.ResponseWriter, r *http.Request) {
					pay := func(moment string) { bank.Emit(r.Context(), "parcel", key(moment), "paid") }
					pay("before")
					handle(answer{w, r, file, func(...any) {}, func() { pay("midway") }})
					pay("after")
				}))
				ctx := client.Fork(t.Context())
				h.drain(fetch(ctx, h.caller.Transport(s.transport), s.url, nil))
				s.serving.Wait()
				wants[key("before")], wants[key("midway")], wants[key("after")], wants[key("never")] = []string{"paid"}, []string{"paid"}, []string{"missing"}, []string{""}
				switch small := slices.Contains([]string{"small", "a status", "a full buffer", "small and stated"}, name); {
				case !outside && (layerName == "buffering" || layerName == "timing out"), small && (!outside || layerName == "none"):
					wants[key("after")] = []string{"paid"}
				case !outside && layerName == "compressing": // the caller counts the unpacked bytes, unless the packed ones are few
					wants[key("midway")], wants[key("after")] = []string{"paid", "missing"}, []string{"paid", "missing"}
				case layerName == "compressing" && way == "gateway": // which counts the packed bytes
					wants[key("midway")] = []string{"missing"}
				case !outside && layerName == "hiding" && name == "flushed":
					wants[key("after")] = []string{"paid"}
				}
				for _, moment := range []string{"before", "midway", "after", "never"} {
					h.caller.Emit(ctx, "parcel", key(moment), "released")
				}
			}
		})
	}
	flush(h.clients...)
	for key, want := range wants {
		if got := strings.Join(h.node.Past(key, "released"), " "); !slices.Contains(want, got) {
			t.Errorf("%s: the release follows %q, want %q", key, got, want)
		}
	}
}
