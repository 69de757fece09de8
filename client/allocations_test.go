package client

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// withoutSender returns a client whose events wait for answerAll.
func withoutSender(keys int) *Client {
	c := &Client{timer: time.NewTimer(time.Hour), keys: newKeyStripes("p", keys, 0)}
	c.intake.events.limit = 32 << 20
	return c
}

func answerAll(c *Client) {
	items, _ := c.intake.take()
	for it := items.pop(); it != nil; it = items.pop() {
		c.finish(it)
	}
}

// usualAllocations emits rounds of events on new keys, each in a flow of its own, with collections between the rounds.
// It returns the median of the rounds' allocations, since other goroutines' are counted too.
func usualAllocations(c *Client, events int, between func(*Client)) uint64 {
	var counts []uint64
	for round := range 15 {
		flows, keys := make([]context.Context, events), make([]string, events)
		for i := range flows {
			flows[i], keys[i] = newFlow(context.Background(), Token{}), strconv.Itoa(round*events+i)
		}
		runtime.GC()
		runtime.GC()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i, ctx := range flows {
			c.Emit(ctx, "parcel", keys[i], "scanned", Int("grams", 1200))
		}
		runtime.ReadMemStats(&after)
		counts = append(counts, after.Mallocs-before.Mallocs)
		between(c)
	}
	return slices.Sorted(slices.Values(counts))[len(counts)/2]
}

// An allocation can make Emit assist the garbage collector, for milliseconds.
func TestSteadyEmitsAllocateNothingBetweenCollections(t *testing.T) {
	for _, keys := range []int{16, 2*stripeKeys - 1} { // a full table, and one that is still filling
		for _, events := range []int{10, maxSpareStates - 6} { // too few for a slab, and enough
			if n := usualAllocations(withoutSender(keys), events, answerAll); n > 0 {
				t.Errorf("%d events allocate %d times in a table for %d keys", events, n, keys)
			}
		}
	}
}

func TestEmitNeverAllocates(t *testing.T) {
	c, ctx := withoutSender(stripeKeys), Fork(t.Context())
	backlog := usualAllocations(c, 100, func(*Client) {})
	noFlow := testing.AllocsPerRun(100, func() { c.Emit(t.Context(), "parcel", "P1", "scanned") })
	twoKeys := testing.AllocsPerRun(100, func() { c.Emit(c.Emit(ctx, "parcel", "P1", "scanned"), "parcel", "P2", "scanned") })
	var broken error
	if backlog > 0 || noFlow > 0 || twoKeys > 0 {
		broken = fmt.Errorf("100 events in a backlog allocate %d times, one with no flow %v times, and two keys in a flow %v times", backlog, noFlow, twoKeys)
	}
	known.Bug(t, broken)
}

// The goroutine that reads answers can lose its processor while it releases a key.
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
