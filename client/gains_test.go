//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"rove.example/rove/client"
)

func TestNoLayerRepeatsARequestsTokenInItsResponse(t *testing.T) {
	for name, serve := range map[string]func(*hops) string{
		"two middlewares": func(h *hops) string {
			return h.plain(h.process(client.Options{}).Middleware(h.handler(func(served) {})))
		},
		"a gateway": func(h *hops) string {
			origin := h.service(func(served) {})
			return h.service(func(s served) { s.relay(fetch(s.request.Context(), s.rove.Transport(nil), origin, s.request.Header)) })
		},
	} {
		h, ctx := newHops(t), client.Fork(t.Context())
		for i := range 100 { // more than a response holds
			h.caller.Emit(ctx, "parcel", fmt.Sprintf("%036d", i), "paid")
		}
		response := fetch(ctx, http.DefaultTransport, serve(h), http.Header{client.HeaderName: {h.caller.Export(ctx)}, "Rove-Stream": {"keeps"}})
		if token := response.Header.Get(client.HeaderName); response.StatusCode != http.StatusOK || token != "r1.AI3vAtI,r1.AI3vAtI" { // both are empty
			t.Errorf("with %s, the status is %d and the token is %.20q", name, response.StatusCode, token)
		}
	}
}

func TestNoLevelOfDeepImportsMissesAnEventUnawares(t *testing.T) {
	h := newHops(t)
	levels := []context.Context{h.caller.Import(t.Context())}
	for i := range 14 {
		levels = append(levels, h.caller.Import(levels[i]))
	}
	bank := h.process(client.Options{})
	for i, ctx := range levels {
		key := fmt.Sprint(i)
		bank.Emit(levels[14], "parcel", key, "paid")
		h.caller.Emit(ctx, "parcel", key, "released")
		if flush(h.clients...); h.node.Past(key, "released") == nil {
			t.Errorf("level %d is sure, and follows nothing", i)
		}
	}
}

func TestAnUploadThatCanBeMadeAgainCarriesTheEventsBetweenItsWrites(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	url := h.service(func(s served) {
		must(io.Copy(io.Discard, s.request.Body))
		s.pay()
	})
	makeBody := func() (io.ReadCloser, error) {
		body, out := io.Pipe()
		go func() {
			defer out.Close()
			must(io.WriteString(out, "first"))
			h.caller.Emit(ctx, "parcel", "P1", "ordered")
			must(io.WriteString(out, "second"))
		}()
		return body, nil
	}
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, url, must(makeBody())))
	request.GetBody = makeBody
	h.drain(must(h.caller.Transport(nil).RoundTrip(request)))
	flush(h.clients...)
	wantPast(t, h.node, "P1", "paid", "ordered")
}
