//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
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

func TestAForkFromNoFlowMayHaveHeardAReply(t *testing.T) {
	h := newHops(t)
	h.drain(h.get(t.Context(), h.service(served.pay)))
	ctx, hub := client.Fork(t.Context()), h.process(client.Options{})
	hub.Emit(hub.Import(t.Context(), h.caller.Export(ctx)), "parcel", "P1", "loaded")
	h.caller.Emit(ctx, "parcel", "P2", "loaded")
	h.release(ctx, "missing")
	wantPast(t, h.node, "P1", "loaded", "missing")
	wantPast(t, h.node, "P2", "loaded")
}

func TestAForkFromNoFlowAfterManyReplies(t *testing.T) {
	h := newHops(t)
	bank := h.process(client.Options{})
	for i := range 200 {
		h.caller.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "parcel", fmt.Sprint("P", i), "paid")))
	}
	h.release(client.Fork(t.Context()), "missing")
}

func TestAForkFromNoFlowAfterAPartOfAStream(t *testing.T) {
	h, rest := newHops(t), make(chan struct{})
	response := h.get(t.Context(), h.service(func(s served) { paysMidStream(s); s.flush(); <-rest }))
	_, _ = io.ReadFull(response.Body, make([]byte, 1))
	aside(func() { h.caller.Emit(client.Fork(t.Context()), "parcel", "P2", "loaded") })
	h.release(client.Fork(t.Context()), "missing")
	close(rest)
	h.drain(response)
	h.caller.Emit(client.Fork(t.Context()), "parcel", "P3", "loaded")
	flush(h.clients...)
	wantPast(t, h.node, "P2", "loaded", "missing")
	wantPast(t, h.node, "P3", "loaded")
}

func TestAForkFromNoFlowAfterADamagedToken(t *testing.T) {
	h := newHops(t)
	h.caller.Absorb(t.Context(), "r1.cut")
	h.release(client.Fork(t.Context()), "missing")
}

// A background job makes its calls with no flow, for as long as the program runs.
func TestWorkWithNoFlowLeavesOtherGoroutinesForksAlone(t *testing.T) {
	h := newHops(t)
	bank := h.process(client.Options{})
	aside(func() {
		for i := range 200 {
			h.caller.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "order", fmt.Sprint(i), "paid")))
		}
		h.caller.Absorb(t.Context(), "r1.cut")
	})
	ctx := client.Fork(t.Context())
	h.drain(h.get(ctx, h.service(served.pay)))
	h.release(ctx, "paid")
}

// forkAfterWaiting returns the token of a flow that is forked after another goroutine has had replies for so many parcels.
func forkAfterWaiting(h *hops, parcels int) string {
	return h.caller.Header(flowAfterWaiting(h, parcels))
}

func flowAfterWaiting(h *hops, parcels int) context.Context {
	bank := h.process(client.Options{})
	aside(func() {
		for i := range parcels {
			h.caller.Absorb(h.t.Context(), bank.Export(bank.Emit(h.t.Context(), "parcel", fmt.Sprint("P", i), "paid")))
		}
	})
	return h.caller.Emit(client.Fork(h.t.Context()), "parcel", "own", "paid")
}

func TestAForkAfterWaitingForWorkWithNoFlow(t *testing.T) {
	for _, parcels := range []int{20, 256} {
		h := newHops(t)
		text, hub, depot := forkAfterWaiting(h, parcels), h.process(client.Options{}), h.process(client.Options{})
		handler := hub.Import(t.Context())
		hub.Import(handler, text)
		onward := depot.Import(t.Context(), hub.Header(handler))
		for key, past := range map[string][]string{"P0": {"missing"}, "P19": {"missing"}, "own": {"paid"}, "other": nil} {
			hub.Emit(handler, "parcel", key, "loaded")
			depot.Emit(onward, "parcel", key, "released")
			flush(h.clients...)
			wantPast(t, h.node, key, "loaded", past...)
			wantPast(t, h.node, key, "released", past...)
		}
	}
}

func TestAForkAfterWorkOnMoreKeysThanAHeaderHolds(t *testing.T) {
	h := newHops(t)
	text := forkAfterWaiting(h, 3000)
	past, _ := client.ParseToken(text)
	if len(past.Latest("parcel", "P2999")) == 0 || len(past.Latest("parcel", "other")) > 0 || len(text) > 400 {
		t.Errorf("the token %s should be short, and mark just the latest keys", text)
	}
}

func TestASummaryGivesWayToTheKeysOfItsToken(t *testing.T) {
	h := newHops(t)
	hub := h.process(client.Options{HeaderBytes: 1000})
	past, _ := client.ParseToken(hub.Header(hub.Import(t.Context(), forkAfterWaiting(h, 256))))
	if own := past.Latest("parcel", "own"); len(own) != 1 || own[0] == causal.Lost || len(past.Latest("parcel", "other")) > 0 {
		t.Errorf("the token was cut: its own key follows %v", own)
	}
}

// aside runs work on a goroutine of its own, and waits for it.
func aside(work func()) {
	var group sync.WaitGroup
	group.Go(work)
	group.Wait()
}

func TestAnOuterLayerAnswersInTheHandlersPlace(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	paid := make(chan struct{})
	slow := h.handler(func(s served) {
		s.pay()
		close(paid)
		<-t.Context().Done()
	})
	h.drain(h.get(ctx, h.plain(http.TimeoutHandler(slow, 200*time.Millisecond, "late"))))
	<-paid
	h.caller.Emit(ctx, "parcel", "P1", "released")
	flush(h.clients...)
	if len(h.node.Past("P1", "released")) == 0 {
		t.Error("the release neither follows the payment nor is marked")
	}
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
		"a huge write, behind a proxy":      {"paid", func(h *hops) string { return h.proxy(h.service(func(s served) { write(s, huge); s.pay() }), nil) }},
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

func TestACopiedTrailerIsSealedForOutsiders(t *testing.T) {
	for _, size := range []int{1, 8000, huge} {
		h := newHops(t)
		origin := h.service(func(s served) { s.flush(); s.pay(); write(s, size) })
		gateway := h.service(func(s served) {
			response := s.call(origin)
			s.relay(response)
			for name, values := range response.Trailer {
				s.Header()[http.TrailerPrefix+name] = values
			}
		})
		response := fetch(t.Context(), http.DefaultTransport, gateway, http.Header{"X-Forwarded-For": {"192.0.2.1"}})
		h.drain(response)
		texts := append(response.Header.Values(client.HeaderName), response.Trailer.Values(client.HeaderName)...)
		if joined := "," + strings.Join(texts, ","); strings.Contains(joined, ",r1.") {
			t.Errorf("after %d bytes, an outsider got %q", size, joined)
		}
		h.release(h.caller.Import(t.Context(), texts...), "paid")
	}
}

// The clients of 160ee38 move a length to a field that outlives a proxy, for a caller that says "accept".
func TestFieldsOfTheSecondRelease(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	bank := h.process(client.Options{})
	h.drain(h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Rove-Stream") == "accept" {
			t.Error("the caller asked for Rove-Length")
		}
		maps.Copy(w.Header(), http.Header{"Rove-Stream": {"open"}, "Rove-Written": {"1"}})
		w.(http.Flusher).Flush()
		w.Header().Set(http.TrailerPrefix+"Rove-Stream", "end")
		w.Header().Set(http.TrailerPrefix+client.HeaderName, bank.Export(bank.Emit(r.Context(), "parcel", "P1", "paid")))
	}))))
	h.release(ctx, "paid")

	url := h.service(func(s served) { payMidDocument(huge, true)(s, s.request, s.pay) })
	response := fetch(ctx, http.DefaultTransport, url, http.Header{"Rove-Stream": {"accept"}})
	h.drain(response)
	if response.ContentLength != 2*huge || response.Header.Get("Rove-Stream") != "open" {
		t.Errorf("an old caller got %v", response.Header)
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

func TestTheSummariesOfOneProcessDoNotPileUp(t *testing.T) {
	h := newHops(t)
	bank, hub := h.process(client.Options{}), h.process(client.Options{})
	batch := hub.Import(t.Context())
	for i := range 256 {
		aside(func() {
			h.caller.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "parcel", fmt.Sprint("P", i), "paid")))
		})
		if i%32 == 31 {
			hub.Import(batch, h.caller.Export(client.Fork(t.Context())))
		}
	}
	past, _ := causal.Parse(hub.Export(batch))
	summaries := slices.DeleteFunc(slices.Clone(past.Clocks), func(c causal.Clock) bool { return c.Entity != "" })
	if len(summaries) != 1 {
		t.Errorf("the token has %d summaries", len(summaries))
	}
	for i := range 256 {
		if !slices.Contains(past.Clock("parcel", fmt.Sprint("P", i)).Latest, causal.Lost) {
			t.Fatalf("P%d is not marked", i)
		}
	}
}
