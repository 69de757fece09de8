package client

import (
	"context"
	"fmt"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/known"
)

// withoutSender returns a client whose events wait for answerAll.
func withoutSender(keys int) *Client {
	c := newClient(Options{Spool: ring.Off, Keys: keys, BufferBytes: 32 << 20}, nil)
	c.openRing([]*url.URL{{Host: "nowhere"}})
	return c
}

func answerAll(c *Client) {
	c.ring.SetProgress(&ring.Progress{Free: c.ring.Tail()})
	c.ring.Prepare()
	c.releaseHeld()
}

// restock does the work of supply.
func restock() {
	for len(lowSpares) > 0 {
		(<-lowSpares).fill()
	}
}

// usualAllocations runs rounds of work on new keys, with collections between the rounds.
// It returns the median of the rounds' allocations, since other goroutines' are counted too.
func usualAllocations(c *Client, calls int, begin func() context.Context, work func(ctx context.Context, key string), between func(*Client)) uint64 {
	var counts []uint64
	for round := range 15 {
		flows, keys := make([]context.Context, calls), make([]string, calls)
		for i := range flows {
			flows[i], keys[i] = begin(), strconv.Itoa(round*calls+i)
		}
		restock()
		runtime.GC()
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i, ctx := range flows {
			work(ctx, keys[i])
		}
		runtime.ReadMemStats(&after)
		counts = append(counts, after.Mallocs-before.Mallocs)
		between(c)
	}
	return slices.Sorted(slices.Values(counts))[len(counts)/2]
}

// An allocation can make Emit assist the garbage collector, for milliseconds.
func TestEmitNeverAllocates(t *testing.T) {
	for name, begin := range map[string]func(c *Client, shared context.Context) context.Context{
		"no flow":          func(*Client, context.Context) context.Context { return t.Context() },
		"a new flow":       func(*Client, context.Context) context.Context { return Fork(t.Context()) },
		"a growing flow":   func(_ *Client, shared context.Context) context.Context { return shared },
		"an imported flow": func(c *Client, _ context.Context) context.Context { return c.Import(c.Import(t.Context())) },
		"a flow with references": func(c *Client, _ context.Context) context.Context {
			return WithToken(t.Context(), refer(c.reference(1, 1), c.reference(2, 2)))
		},
		"a streamed response": func(c *Client, _ context.Context) context.Context {
			ctx := Fork(t.Context())
			flowOf(ctx).hold(heldReading{&reading{unread: []ID{c.reference(1, 1)}}, true})
			c.openCall(flowOf(ctx))
			return ctx
		},
	} {
		for state, between := range map[string]func(*Client){"answered": answerAll, "in a backlog": func(c *Client) { c.ring.Prepare(); c.releaseHeld() }} {
			for _, keys := range []int{16, 2*stripeKeys - 1} { // a full table, and one that is still filling
				c, shared := withoutSender(keys), Fork(t.Context())
				if n := usualAllocations(c, 50, func() context.Context { return begin(c, shared) }, func(ctx context.Context, key string) {
					c.Emit(c.Emit(ctx, "parcel", key, "scanned", Int("grams", 1200)), "order", key, "placed")
				}, between); n > 0 {
					t.Errorf("100 events with %s, %s, allocate %d times in a table for %d keys", name, state, n, keys)
				}
			}
		}
	}
}

func TestAClientFillsAStockThatRunsLow(t *testing.T) {
	c, err := New(Options{Nodes: []string{"http://127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close(t.Context())
	s := newSpares[entry](8)
	for deadline := time.Now().Add(30 * time.Second); len(s.stock) < cap(s.stock)/2; time.Sleep(time.Millisecond) {
		if len(s.stock) == 0 {
			s.get()
		}
		if time.Now().After(deadline) {
			t.Fatal("the stock stays low")
		}
	}
}

func TestABurstThatOutrunsTheStocksAllocatesNothing(t *testing.T) {
	c := withoutSender(16)
	var broken error
	if n := usualAllocations(c, 2000, t.Context, func(ctx context.Context, key string) { c.Emit(ctx, "parcel", key, "scanned") }, answerAll); n > 0 {
		broken = fmt.Errorf("2,000 events allocate %d times", n)
	}
	known.Bug(t, broken, "events allocate")
}

// The drainer can lose its processor while it releases a key.
func TestEmitDoesNotWaitForAStalledRelease(t *testing.T) {
	c, done := withoutSender(16), make(chan struct{})
	c.keys[0].mu.Lock()
	defer c.keys[0].mu.Unlock()
	go func() {
		defer close(done)
		for key := range 100 {
			c.EmitAfter(Token{}, "parcel", strconv.Itoa(key/2), "scanned")
		}
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Error("Emit waits")
	}
}
