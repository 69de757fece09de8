//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

func TestAProxyMayRewriteALongResponse(t *testing.T) {
	for _, size := range []int{2*huge - 1, 2*huge + 1} {
		h := newHops(t)
		want := bytes.Repeat([]byte("x"), size)
		origin := h.service(func(s served) { payMidDocument(huge, true)(s, s.request, s.pay) })
		response := h.get(client.Fork(t.Context()), h.proxy(origin, func([]byte) []byte { return want }))
		var got bytes.Buffer
		var err error
		for err == nil {
			_, err = io.CopyN(&got, response.Body, huge)
		}
		if !errors.Is(err, io.EOF) || got.Len() != size || response.ContentLength >= 0 && response.ContentLength != int64(size) {
			t.Errorf("read %d of %d bytes, with a stated length of %d: %v", got.Len(), size, response.ContentLength, err)
		}
	}
}

func TestAGatewayThatCopiesEveryFieldMayRewriteALongResponse(t *testing.T) {
	h := newHops(t)
	origin := h.service(func(s served) { payMidDocument(huge, true)(s, s.request, s.pay) })
	response := h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := fetch(r.Context(), http.DefaultTransport, origin, r.Header)
		maps.Copy(w.Header(), answer.Header)
		w.Header().Del("Content-Length")
		_, _ = io.CopyN(io.Discard, answer.Body, 1)
		_, _ = io.Copy(w, answer.Body)
	})))
	h.drain(response)
}

func TestAGatewayThatJoinsFieldsGetsTheLength(t *testing.T) {
	h := newHops(t)
	origin := h.service(func(s served) { payMidDocument(huge, true)(s, s.request, s.pay) })
	h.drain(h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		request, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, origin, nil)
		request.Host = r.Host
		for name, values := range r.Header { // as Node.js does
			request.Header.Set(name, strings.Join(values, ", "))
		}
		if answer, err := http.DefaultClient.Do(request); err != nil || answer.ContentLength != 2*huge {
			t.Error(answer, err)
		}
	}))))
}

func TestALengthOutlivesAProxyThatDropsTrailers(t *testing.T) {
	h := newHops(t)
	response := h.get(t.Context(), h.proxy(h.service(func(s served) { payMidDocument(huge, true)(s, s.request, s.pay) }), nil))
	h.drain(response)
	if response.ContentLength != 2*huge {
		t.Errorf("the header is %v", response.Header)
	}
}

func TestAShortBodyFailsBehindAProxy(t *testing.T) {
	h := newHops(t)
	origin := h.service(func(s served) {
		s.Header().Set("Content-Length", fmt.Sprint(2*huge))
		write(s, huge)
	})
	if _, err := io.ReadAll(h.get(t.Context(), h.proxy(origin, bytes.Clone)).Body); err == nil {
		t.Error("half of a body was taken for all of it")
	}
}

func TestAnAnswerArrivesWhileItsHandlerGoesOn(t *testing.T) {
	for name, c := range map[string]struct {
		size   int
		answer func(s served, origin string)
	}{
		"relayed and flushed": {1, func(s served, origin string) {
			target, _ := url.Parse(origin)
			proxy := httputil.NewSingleHostReverseProxy(target)
			proxy.Transport = s.rove.Transport(nil)
			proxy.ServeHTTP(s.ResponseWriter, s.request)
			s.flush()
		}},
		"in a long write": {medium / 2, func(s served, _ string) { write(s, medium) }},
		"to its huge length": {2 * huge, func(s served, _ string) {
			payMidDocument(huge, true)(s, s.request, s.pay)
			s.flush()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHops(t)
			ctx, cancel := context.WithTimeout(client.Fork(t.Context()), patience)
			defer cancel()
			origin := h.service(func(s served) { write(s, 1) })
			response := h.get(ctx, h.service(func(s served) { c.answer(s, origin); <-t.Context().Done() }))
			if _, err := io.ReadFull(response.Body, make([]byte, c.size)); err != nil || ctx.Err() != nil {
				t.Error(err, ctx.Err())
			}
		})
	}
}

func TestTheWriterKeepsItsInterfaces(t *testing.T) {
	h, left := newHops(t), make(chan error, 1)
	response := h.get(t.Context(), h.service(func(s served) {
		w, ok := s.ResponseWriter.(interface {
			http.Flusher
			http.Hijacker
			http.Pusher
			io.ReaderFrom
			io.StringWriter
			CloseNotify() <-chan bool
		})
		if !ok {
			left <- errors.New("the writer lacks an interface")
			return
		}
		gone := w.CloseNotify()
		w.Flush()
		<-gone
		left <- nil
	}))
	response.Body.Close()
	if err := <-left; err != nil {
		t.Error(err)
	}
}

func TestATrailerFitsItsReader(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	bank := h.process(client.Options{HeaderBytes: 8000})
	h.drain(h.get(ctx, h.plain(bank.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		for i := range 500 {
			bank.Emit(r.Context(), "parcel", fmt.Sprint("P", i+1), "paid")
		}
		w.Header().Set(http.TrailerPrefix+"Sum", strings.Repeat("1", 1500))
	})))))
	h.release(ctx, "paid")
}

func TestARequestKeepsItsTrailer(t *testing.T) {
	h := newHops(t)
	body, writer := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, h.service(func(s served) {
		_, _ = io.Copy(io.Discard, s.request.Body)
		s.Header().Set("Sum", s.request.Trailer.Get("Sum"))
	}), body)
	request.Trailer = http.Header{"Sum": nil}
	go func() {
		_, _ = writer.Write(make([]byte, medium))
		request.Trailer.Set("Sum", "1")
		writer.Close()
	}()
	response, err := h.caller.Transport(nil).RoundTrip(request)
	if err != nil || response.Header.Get("Sum") != "1" {
		t.Fatal(response, err)
	}
	response.Body.Close()
}

func TestEveryCloseTellsOfDrops(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetPolicy(always(streamtest.Silence))
	c := start(t, client.Options{}, node)
	c.Emit(t.Context(), "parcel", "P1", "paid")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for i := range 2 {
		if err := c.Close(ctx); !errors.Is(err, client.ErrDropped) {
			t.Errorf("call %d of Close returned %v", i+1, err)
		}
	}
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
	if shows(wire.text, "P2") || !shows(wire.text, "P1") {
		t.Errorf("the token is %q", wire.text)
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

func TestAGatewayRelaysALongResponseUnderALayerThatCannotFlush(t *testing.T) {
	h := newHops(t)
	origin, _ := url.Parse(h.service(func(s served) { write(s, huge) }))
	gateway := h.handler(func(s served) {
		proxy := httputil.NewSingleHostReverseProxy(origin)
		proxy.Transport = s.rove.Transport(nil)
		proxy.ServeHTTP(s.ResponseWriter, s.request)
	})
	h.drain(h.get(client.Fork(t.Context()), h.plain(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		gateway.ServeHTTP(struct{ http.ResponseWriter }{w}, r)
	}))))
}
