package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/streamtest"
)

func bytesAllocated(from, to int, step func(i int)) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := from; i < to; i++ {
		step(i)
	}
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func fetchIn(t *testing.T, c *tested, r *http.Request) {
	t.Helper()
	response, err := c.Transport(nil).RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	must(io.Copy(io.Discard, response.Body))
	response.Body.Close()
}

func TestAHandlersItemsDoNotPayForAllEarlierReferences(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	records := httptest.NewServer(c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 3000)) })))
	defer records.Close()
	cost := map[string]uint64{}
	for _, each := range []string{"nothing", "a flow", "a write"} {
		c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			cost[each] = bytesAllocated(0, 500, func(i int) {
				ctx := r.Context()
				if each == "a flow" {
					ctx = c.Import(ctx, "")
				}
				fetchIn(t, c, httptest.NewRequestWithContext(ctx, http.MethodGet, records.URL, nil))
				if c.Emit(ctx, "parcel", fmt.Sprint("P", i), "paid"); each == "a write" {
					must(w.Write([]byte("paid")))
					must(0, http.NewResponseController(w).Flush())
				}
			})
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
		if t.Log(each, cost[each]); cost[each] > 5*cost["nothing"] {
			t.Errorf("with %s for each item, a handler allocates over five times as much", each)
		}
	}
}

func TestAStreamsMessagesCostTheSameHoweverManyCameBefore(t *testing.T) {
	c, ctx := start(t, client.Options{}, streamtest.Start(t, 1)), client.Fork(t.Context())
	stream := c.OpenStream(ctx)
	defer stream.Close()
	branch := client.Fork(ctx)
	read := func(i int) {
		stream.Absorb(causal.Token{}.With("parcel", fmt.Sprint("P", i), client.ID{Source: "feed", Seq: 1}, 0).String())
	}
	if first, _, last := bytesAllocated(0, 200, read), bytesAllocated(200, 1800, read), bytesAllocated(1800, 2000, read); last > 4*first {
		t.Fatalf("the cost grows from %d to %d bytes", first, last)
	}
	for i := 2000; i <= 10_000; i++ {
		read(i)
	}
	for flow, wants := range map[context.Context]map[string]client.ID{
		ctx:    {"P9999": {Source: "feed", Seq: 1}, "P10000": causal.Lost},
		branch: {"P9999": causal.Lost, "P10000": causal.Lost},
	} {
		for key, want := range wants {
			if got := client.TokenOf(flow).Latest("parcel", key); !slices.Equal(got, []client.ID{want}) {
				t.Errorf("%s follows %v, and not %v", key, got, want)
			}
		}
	}
	if losses := c.Stats().Forgotten; losses != 1 {
		t.Errorf("the full flow is reported %d times", losses)
	}
}

func TestABranchOfAFullStreamIsUnsureOfItsLaterMessages(t *testing.T) {
	node := streamtest.Start(t, 1)
	c, ctx := start(t, client.Options{}, node), client.Fork(t.Context())
	c.Emit(ctx, "parcel", "mine", "ordered")
	stream := c.OpenStream(ctx)
	defer stream.Close()
	read := func(key string) {
		stream.Absorb(causal.Token{}.With("parcel", key, client.ID{Source: "feed", Seq: 1}, 0).String())
	}
	client.Fork(ctx)
	for i := range 10_001 {
		read(fmt.Sprint("P", i))
	}
	branch := client.Fork(ctx)
	read("mine")
	c.Emit(branch, "parcel", "mine", "released")
	flush(c)
	wantPast(t, node, "mine", "released", "missing", "ordered")
}
