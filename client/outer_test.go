//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"rove.example/rove/client"
)

type loggingWriter struct{ http.ResponseWriter }

func (w loggingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func logged(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(loggingWriter{w}, r) })
}

// timeUp ends a request's time when the test says so. Its deadline has passed, so the middleware is ready for that.
type timeUp struct{ context.Context }

func (timeUp) Deadline() (time.Time, bool) { return time.Now(), true }

func TestATimeoutHandlersAnswerHasTheFlow(t *testing.T) {
	for name, c := range map[string]struct {
		past   []string
		layers func(h *hops, inner http.Handler) http.Handler
		work   func(served)
	}{
		"an event":           {[]string{"paid"}, nil, served.pay},
		"no event":           {nil, nil, func(served) {}},
		"after a part":       {[]string{"paid"}, nil, func(s served) { write(s, 100); s.pay() }},
		"after a flush":      {[]string{"missing"}, nil, func(s served) { s.flush(); s.pay() }},
		"under a wrapper":    {[]string{"paid"}, func(_ *hops, inner http.Handler) http.Handler { return logged(inner) }, served.pay},
		"around another":     {[]string{"paid"}, func(_ *hops, inner http.Handler) http.Handler { return http.TimeoutHandler(inner, 2*time.Hour, "") }, served.pay},
		"in two middlewares": {[]string{"paid"}, func(h *hops, inner http.Handler) http.Handler { return h.process(client.Options{}).Middleware(inner) }, served.pay},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			late, expire := context.WithCancel(t.Context())
			slow := h.handler(func(s served) {
				c.work(s)
				expire()
				<-t.Context().Done()
			})
			if c.layers != nil {
				slow = c.layers(h, slow)
			}
			response := h.get(ctx, h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				http.TimeoutHandler(slow, time.Hour, "late").ServeHTTP(w, r.WithContext(timeUp{late}))
			})))
			h.drain(response)
			if response.StatusCode != http.StatusServiceUnavailable {
				t.Error(response.Status)
			}
			h.release(ctx, c.past...)
		})
	}
}

func TestATimeoutHandlerPassesOnAnAnswerInTime(t *testing.T) {
	for _, size := range []int{0, 100, huge} {
		for _, past := range [][]string{nil, {"paid"}} {
			h, ctx := newHops(t), client.Fork(t.Context())
			quick := http.TimeoutHandler(h.handler(func(s served) {
				write(s, size)
				write(s, size)
				if past != nil {
					s.pay()
				}
			}), time.Hour, "late")
			for _, url := range []string{h.plain(quick), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				quick.ServeHTTP(w, r.WithContext(timeUp{r.Context()}))
			}))} {
				if n, err := io.Copy(io.Discard, h.get(ctx, url).Body); err != nil || int(n) != 2*size {
					t.Errorf("read %d of %d bytes: %v", n, 2*size, err)
				}
			}
			h.release(ctx, append(past, past...)...)
		}
	}
}

func TestAnUpgradesTokenIsSealedForOutsiders(t *testing.T) {
	for _, wrapped := range []bool{true, false} {
		h := newHops(t)
		origin, _ := url.Parse(h.service(func(s served) {
			s.pay()
			s.Header().Set("Connection", "Upgrade")
			s.Header().Set("Upgrade", "websocket")
			s.WriteHeader(http.StatusSwitchingProtocols)
			if conn, _, err := http.NewResponseController(s.ResponseWriter).Hijack(); err == nil {
				conn.Close()
			}
		}))
		gateway := h.service(func(s served) {
			proxy := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(origin) }}
			if wrapped {
				proxy.Transport = s.rove.Transport(nil)
			}
			proxy.ServeHTTP(s.ResponseWriter, s.request)
		})
		response := fetch(t.Context(), http.DefaultTransport, gateway, http.Header{
			"X-Forwarded-For": {"192.0.2.1"}, "Connection": {"Upgrade"}, "Upgrade": {"websocket"},
		})
		texts := response.Header.Values(client.HeaderName)
		if len(texts) != 1 || strings.HasPrefix(texts[0], "r1.") || response.StatusCode != http.StatusSwitchingProtocols {
			t.Errorf("an outsider got %s with %q", response.Status, texts)
		}
		h.release(h.caller.Import(t.Context(), texts...), "paid")
	}
}

func TestAForksTokenAfterManyRepliesToNoFlow(t *testing.T) {
	for replies, want := range map[int][]string{16: nil, 17: {"missing"}, 200: {"missing"}} {
		t.Run(fmt.Sprint(replies), func(t *testing.T) { // each needs a goroutine that has heard nothing
			h := newHops(t)
			bank, hub := h.process(client.Options{}), h.process(client.Options{})
			for i := range replies {
				text := bank.Export(bank.Emit(t.Context(), "parcel", fmt.Sprint("P", i), "paid"))
				h.caller.Absorb(t.Context(), text)
				h.caller.Absorb(t.Context(), text)
			}
			forked := hub.Import(t.Context(), h.caller.Export(h.caller.Emit(client.Fork(t.Context()), "parcel", "own", "paid")))
			for _, key := range []string{"P0", "own", "other"} {
				hub.Emit(forked, "parcel", key, "released")
			}
			hub.Emit(hub.Import(t.Context(), h.caller.Export(h.caller.Import(t.Context()))), "parcel", "imported", "released")
			flush(h.clients...)
			wantPast(t, h.node, "P0", "released", "missing")
			wantPast(t, h.node, "own", "released", "paid")
			wantPast(t, h.node, "other", "released", want...)
			wantPast(t, h.node, "imported", "released")
		})
	}
}
