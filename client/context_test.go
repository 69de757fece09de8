package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

func get(ctx context.Context, t *testing.T, c *tested, url string) {
	t.Helper()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := (&http.Client{Transport: c.Transport(nil)}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if len(request.Header) > 0 {
		t.Errorf("the caller's request was changed: %v", request.Header)
	}
}

func TestOrderFlowsThroughRequestsAndResponses(t *testing.T) {
	for name, respond := range map[string]func(http.ResponseWriter){
		"nothing": func(http.ResponseWriter) {},
		"body":    func(w http.ResponseWriter) { _, _ = io.WriteString(w, "ok") },
		"status":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusConflict) },
		"flush":   func(w http.ResponseWriter) { w.(http.Flusher).Flush() },
	} {
		t.Run(name, func(t *testing.T) {
			node := streamtest.Start(t, 1)
			caller, callee := start(t, client.Options{}, node), start(t, client.Options{}, node)
			server := httptest.NewServer(callee.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.WriteHeader(http.StatusEarlyHints)
				callee.Emit(r.Context(), "parcel", "P1", "paid")
				respond(w)
			})))
			defer server.Close()
			ctx := caller.Emit(t.Context(), "parcel", "P1", "cleared")
			get(ctx, t, caller, server.URL)
			caller.Emit(ctx, "parcel", "P1", "released")
			get(t.Context(), t, caller, server.URL)
			flush(caller, callee)
			wantPast(t, node, "P1", "paid", "cleared")
			wantPast(t, node, "P1", "released", "cleared", "paid")
			if !caller.heard(client.ErrForgotten) {
				t.Error("a response's token was dropped in silence")
			}
		})
	}
}

func TestBranchesAreConcurrentUntilJoined(t *testing.T) {
	node := streamtest.Start(t, 1)
	a, b, c := start(t, client.Options{}, node), start(t, client.Options{}, node), start(t, client.Options{}, node)
	ctx := a.Emit(t.Context(), "parcel", "P1", "booked")
	left := b.Emit(client.Fork(ctx), "parcel", "P1", "cleared")
	right := c.Emit(client.Fork(ctx), "parcel", "P1", "paid")
	client.Join(ctx, left, right)
	a.Emit(ctx, "parcel", "P1", "released")
	flush(a, b, c)
	wantPast(t, node, "P1", "paid", "booked")
	wantPast(t, node, "P1", "released", "booked", "cleared", "paid")
}

func TestWideTokensAreNarrowed(t *testing.T) {
	node, key := streamtest.Start(t, 1), strings.Repeat("k", 34)
	options := client.Options{Name: "a-service-with-a-very-long-name"}
	gateway, ctx := start(t, options, node), client.Fork(t.Context())
	for range 1000 {
		process := start(t, options, node)
		gateway.Absorb(ctx, process.Export(process.Emit(t.Context(), "parcel", key, "scanned")))
		if err := process.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
		if text := gateway.Export(ctx); len(text) > 128 {
			t.Fatalf("a token of %d bytes", len(text))
		}
	}
	if stats := gateway.Stats(); stats.Emitted > 0 { // an event would mark a key that has expired
		t.Errorf("passing tokens on has emitted: %+v", stats)
	}
	gateway.Emit(t.Context(), "parcel", key, "unrelated")
	last := start(t, options, node)
	last.Emit(last.Import(t.Context(), gateway.Export(ctx)), "parcel", key, "delivered")
	flush(gateway, last)
	past := strings.Join(node.Past(key, "delivered"), " ")
	if strings.Count(past, "scanned") != 1000 || strings.Contains(past, "missing") {
		t.Fatalf("the past is %s", past)
	}
	wantPast(t, node, key, "unrelated")
}

func TestMessageAboutManyParcels(t *testing.T) {
	node := streamtest.Start(t, 1)
	depot, hub, other := start(t, client.Options{}, node), start(t, client.Options{}, node), start(t, client.Options{}, node)
	ctx := client.Fork(t.Context())
	for i := range 2000 {
		depot.Emit(ctx, "parcel", fmt.Sprintf("P%04d", i), "loaded")
	}
	whole, header := hub.Import(t.Context(), depot.Export(ctx)), depot.Header(ctx)
	cut := other.Import(t.Context(), header)
	for _, key := range []string{"P0000", "P1999"} {
		hub.Emit(whole, "parcel", key, "unloaded")
		other.Emit(cut, "parcel", key, "billed")
	}
	flush(depot, hub, other)
	wantPast(t, node, "P1999", "unloaded", "loaded")
	wantPast(t, node, "P0000", "billed", "loaded")
	wantPast(t, node, "P1999", "billed", "loaded")
	if one := client.TokenOf(ctx).Only("parcel", "P0007"); len(header) > 7000 || depot.heard(client.ErrForgotten) || len(one.String()) > 128 || len(one.Latest("parcel", "P0007")) != 1 {
		t.Fatalf("a header of %d bytes, and %q for one key", len(header), one)
	}
}

func TestLostContextIsNeverReady(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	ctx := c.Import(t.Context(), "r1.broken")
	c.Emit(c.Import(t.Context(), c.Export(ctx)), "parcel", "damaged", "released")

	ctx = client.Fork(t.Context())
	for i := range 10_001 {
		c.Emit(ctx, "parcel", fmt.Sprintf("P%05d", i), "loaded")
	}
	other := start(t, client.Options{}, node)
	other.Emit(ctx, "parcel", "P00000", "released")
	other.Emit(ctx, "parcel", "P10000", "released")
	flush(c, other)
	wantPast(t, node, "damaged", "released", "missing")
	wantPast(t, node, "P00000", "released", "loaded")
	wantPast(t, node, "P10000", "released", "missing")
	if !c.heard(client.ErrDamaged) || c.Stats().Forgotten != 2 {
		t.Fatalf("%+v", c.Stats())
	}
}
