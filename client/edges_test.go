//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
)

func TestAStreamReachesTheFlowThatReadsIt(t *testing.T) {
	for name, c := range map[string]struct {
		past []string
		work func(h *hops, ctx context.Context, url string) context.Context
	}{
		"after Join": {[]string{"paid"}, func(h *hops, ctx context.Context, url string) context.Context {
			branch := client.Fork(ctx)
			response := h.get(branch, url)
			client.Join(ctx, branch)
			h.drain(response)
			return ctx
		}},
		"in part, after Join": {[]string{"missing"}, func(h *hops, ctx context.Context, _ string) context.Context {
			branch := client.Fork(ctx)
			response := h.get(branch, h.service(func(s served) { paysMidStream(s); s.flush(); s.wait() }))
			client.Join(ctx, branch)
			_, _ = io.ReadFull(response.Body, make([]byte, 1))
			return ctx
		}},
		"in a branch, which can't be told from another": {[]string{"missing"}, func(h *hops, ctx context.Context, url string) context.Context {
			response, branch := h.get(ctx, url), client.Fork(ctx)
			h.drain(response)
			return h.caller.Import(context.Background(), h.caller.Export(branch))
		}},
		"in a branch that is joined": {[]string{"paid"}, func(h *hops, ctx context.Context, url string) context.Context {
			response, branch := h.get(ctx, url), client.Fork(ctx)
			h.drain(response)
			return client.Join(ctx, branch)
		}},
		"but no branch that began before the call": {nil, func(h *hops, ctx context.Context, url string) context.Context {
			branch := client.Fork(ctx)
			h.drain(h.get(ctx, url))
			return branch
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHops(t)
			h.release(c.work(h, client.Fork(t.Context()), h.service(paysMidStream)), c.past...)
		})
	}
}

func TestAResponseHasTheEventsOfImportedFlows(t *testing.T) {
	for name, work := range map[string]func(ctx context.Context, s served, origin string){
		"an event": func(ctx context.Context, s served, _ string) { s.rove.Emit(ctx, "parcel", "P1", "paid") },
		"a deeper event": func(ctx context.Context, s served, _ string) {
			for range 20 {
				ctx = s.rove.Import(ctx, "")
			}
			s.rove.Emit(ctx, "parcel", "P1", "paid")
		},
		"a relayed stream": func(ctx context.Context, s served, origin string) {
			s.relay(fetch(ctx, s.rove.Transport(nil), origin, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			origin, message := h.service(paysMidStream), h.caller.Export(h.caller.Emit(t.Context(), "parcel", "P2", "sent"))
			h.drain(h.get(ctx, h.service(func(s served) { work(s.rove.Import(s.request.Context(), message), s, origin) })))
			h.release(ctx, "paid")
		})
	}
}

func TestMessagesWithOneTokenStayConcurrent(t *testing.T) {
	h := newHops(t)
	batch := h.caller.Import(t.Context(), "")
	h.drain(h.get(h.caller.Import(batch, ""), h.service(served.pay)))
	h.release(h.caller.Import(batch, ""))
}

func inRows(size int) func(served) {
	return func(s served) {
		s.pay()
		for range size / 100 {
			write(s, 100)
		}
	}
}

// Each way leads to a handler that pays. The caller reads the whole answer.
func TestWholeAnswersAreCarriedOrMarked(t *testing.T) {
	file := filepath.Join(t.TempDir(), "label")
	if err := os.WriteFile(file, make([]byte, huge), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		past string
		way  func(h *hops) string
	}{
		"a page in rows, under gzip":        {"paid", func(h *hops) string { return h.plain(compressedEarly(h.handler(inRows(medium)))) }},
		"a long page in rows, under gzip":   {"paid", func(h *hops) string { return h.plain(compressedEarly(h.handler(inRows(1_200_000)))) }},
		"a page in rows, behind a proxy":    {"paid", func(h *hops) string { return h.proxy(h.service(inRows(medium)), nil) }},
		"a huge write, behind a proxy":      {"missing", func(h *hops) string { return h.proxy(h.service(func(s served) { write(s, huge); s.pay() }), nil) }},
		"an empty stream, behind a proxy":   {"missing", func(h *hops) string { return h.proxy(h.service(func(s served) { s.flush(); s.pay() }), nil) }},
		"a stream under two middlewares":    {"paid", func(h *hops) string { return h.plain(h.process(client.Options{}).Middleware(h.handler(paysMidStream))) }},
		"a stream that a gateway has taken": {"paid", func(h *hops) string { return through(h, func(s served, url string) { s.relay(s.call(url)) }) }},
		"a stream that passes a gateway by": {"missing", func(h *hops) string { return through(h, func(s served, url string) { s.relay(s.bypass(url)) }) }},
		"the same, after another stream": {"missing", func(h *hops) string {
			settings := h.service(served.flush)
			return through(h, func(s served, url string) {
				h.drain(s.call(settings))
				s.relay(s.bypass(url))
				s.flush()
			})
		}},
		"a stream that a gateway takes in a branch": {"missing", func(h *hops) string {
			return through(h, func(s served, url string) {
				s.relay(fetch(client.Fork(s.request.Context()), s.rove.Transport(nil), url, nil))
			})
		}},
		"a huge file, behind a proxy": {"paid", func(h *hops) string {
			return h.proxy(h.service(func(s served) { s.pay(); http.ServeFile(s.ResponseWriter, s.request, file) }), nil)
		}},
		"huge content, behind a proxy": {"paid", func(h *hops) string {
			return h.proxy(h.service(func(s served) {
				s.pay()
				http.ServeContent(s.ResponseWriter, s.request, "", time.Time{}, bytes.NewReader(make([]byte, huge)))
			}), nil)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			h.drain(h.get(ctx, c.way(h)))
			h.release(ctx, c.past)
		})
	}
}

// through puts a gateway in front of a handler that pays in the middle of a stream.
func through(h *hops, gateway func(s served, origin string)) string {
	origin := h.service(paysMidStream)
	return h.service(func(s served) { gateway(s, origin) })
}

func TestDoubtIsPassedOn(t *testing.T) {
	for name, c := range map[string]struct {
		answer func(served)
		read   func(io.Reader)
	}{
		"in a header": {served.flush, func(io.Reader) {}},
		"in one huge write": {
			func(s served) { _ = json.NewEncoder(s).Encode(strings.Repeat("x", huge)) },
			func(body io.Reader) { _ = json.NewDecoder(body).Decode(new(string)) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			origin := h.service(func(s served) { paysMidStream(s); s.flush(); s.wait() })
			response := h.get(ctx, h.service(func(s served) {
				_, _ = s.call(origin).Body.Read(make([]byte, 1))
				c.answer(s)
				s.wait()
			}))
			c.read(response.Body)
			response.Body.Close()
			h.release(ctx, "missing")
		})
	}
}

// again repeats each request once, as a library for retries does after a 503.
type again struct{}

func (again) RoundTrip(r *http.Request) (*http.Response, error) {
	if first, err := http.DefaultTransport.RoundTrip(r); err == nil {
		first.Body.Close()
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestRetriesBelowTheTransportMarkTheCaller(t *testing.T) {
	t.Setenv("ROVE_UNINSTRUMENTED", "127.0.0.1")
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(fetch(ctx, h.caller.Transport(again{}), h.plain(http.NotFoundHandler()), nil))
	h.caller.Emit(ctx, "parcel", "P2", "loaded")
	var paying sync.Once
	h.drain(fetch(ctx, h.caller.Transport(again{}), h.service(func(s served) { paying.Do(s.pay) }), nil))
	h.release(ctx, "missing")
	wantPast(t, h.node, "P2", "loaded")
}

func TestAResponseHasTheEventsThatAJoinedBranchImported(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.service(func(s served) {
		branch := client.Fork(s.request.Context())
		s.rove.Emit(s.rove.Import(branch), "parcel", "P1", "paid")
		client.Join(s.request.Context(), branch)
	})))
	h.release(ctx, "paid")
}

// Echo keeps the middleware's writer, and answers a handler's error on it.
func TestAnOuterLayerMayAnswerOnTheMiddlewaresWriter(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	var kept http.ResponseWriter
	inner := h.handler(func(s served) { s.pay(); kept = s.ResponseWriter })
	response := h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inner.ServeHTTP(w, r)
		kept.Header().Set("Retry-After", "1")
		kept.WriteHeader(http.StatusTooManyRequests)
	})))
	if response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") != "1" {
		t.Errorf("the answer is %d, with %v", response.StatusCode, response.Header)
	}
	h.release(ctx, "paid")
}

// A cache would give that past to other callers.
func TestAResponseDoesNotEchoItsCallersPast(t *testing.T) {
	h := newHops(t)
	var wire tokenTap
	h.drain(fetch(h.caller.Emit(t.Context(), "parcel", "P2", "cleared"), h.caller.Transport(&wire), h.service(served.pay), nil))
	if text := h.caller.Export(h.caller.Import(t.Context(), wire.text)); shows(text, "P2") || !shows(text, "P1") {
		t.Errorf("the token is %q", wire.text)
	}
}

func TestACallerFollowsTheStoredTokenThatItSent(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	bank := h.process(client.Options{})
	stored := http.Header{client.HeaderName: {bank.Export(bank.Emit(t.Context(), "parcel", "P1", "paid"))}}
	h.drain(fetch(ctx, h.caller.Transport(nil), h.service(func(served) {}), stored))
	h.release(ctx, "paid")
}

func TestACopiedHeaderHasWhatItsRequestBrought(t *testing.T) {
	for _, forwardedFor := range []string{"10.0.0.1", "192.0.2.1"} {
		h, ctx := newHops(t), client.Fork(t.Context())
		origin, gateway := h.service(func(served) {}), h.process(client.Options{})
		response := h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			paid := gateway.Emit(r.Context(), "parcel", "P1", "paid")
			answer := fetch(paid, gateway.Transport(nil), origin, http.Header{"X-Forwarded-For": {forwardedFor}})
			w.Header()[client.HeaderName] = answer.Header.Values(client.HeaderName)
		})))
		if text := response.Header.Get(client.HeaderName); shows(text, "P1") != (forwardedFor == "10.0.0.1") {
			t.Errorf("the token for %s is %q", forwardedFor, text)
		}
		h.release(ctx, "paid")
	}
}

// The second release names no host, and would not put back what was left out.
func TestAnEarlierClientGetsItsPastBack(t *testing.T) {
	h := newHops(t)
	header := http.Header{"Rove-Stream": {"call"}, client.HeaderName: {h.caller.Header(h.caller.Emit(t.Context(), "parcel", "P2", "cleared"))}}
	if text := fetch(t.Context(), http.DefaultTransport, h.service(served.pay), header).Header.Get(client.HeaderName); !shows(text, "P2") {
		t.Errorf("the token is %q", text)
	}
}

// tokenTap notes a response's token as it comes off the wire.
type tokenTap struct{ text string }

func (t *tokenTap) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		t.text = response.Header.Get(client.HeaderName)
	}
	return response, err
}

// The reader's first event has the reference, and so must its second, since it has read more.
func TestAReferenceHoldsWhileItsBodyCanBeRead(t *testing.T) {
	for name, reader := range map[string]func(h *hops, ctx context.Context) context.Context{
		"by the caller": func(_ *hops, ctx context.Context) context.Context { return ctx },
		"by a branch":   func(_ *hops, ctx context.Context) context.Context { return client.Fork(ctx) },
		"by an import":  func(h *hops, ctx context.Context) context.Context { return h.caller.Import(ctx) },
	} {
		for _, way := range []string{"direct", "taken", "bypassed"} {
			t.Run(name+" "+way, func(t *testing.T) {
				h, ctx, goOn := newHops(t), client.Fork(t.Context()), make(chan struct{})
				origin := h.service(func(s served) { s.flush(); <-goOn; paysMidStream(s); s.flush(); s.wait() })
				url := origin
				if way != "direct" {
					url = h.service(func(s served) {
						response := map[string]func(string) *http.Response{"taken": s.call, "bypassed": s.bypass}[way](origin)
						maps.Copy(s.Header(), response.Header)
						s.flush()
						_, _ = io.Copy(flushed{s}, response.Body)
					})
				}
				response := h.get(ctx, url)
				ctx = h.caller.Emit(reader(h, ctx), "parcel", "P1", "scanned")
				flush(h.caller)
				wantPast(t, h.node, "P1", "scanned")
				close(goOn)
				_, _ = io.ReadFull(response.Body, make([]byte, 1))
				response.Body.Close()
				h.release(ctx, "missing", "scanned")
			})
		}
	}
}

type flushed struct{ served }

func (f flushed) Write(b []byte) (int, error) {
	defer f.flush()
	return f.ResponseWriter.Write(b)
}

// A gateway that cuts its origin's body short ends its own cleanly.
func TestABodyThatAGatewayCutsInventsNoEdge(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	origin := h.service(func(s served) { write(s, medium); s.pay(); write(s, 1) })
	h.drain(h.get(ctx, h.proxy(origin, func(body []byte) []byte { return body[:medium] })))
	h.release(ctx, "missing")
}
