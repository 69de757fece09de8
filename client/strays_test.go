//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"fmt"
	"io"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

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

func TestAForkFromNoFlowAfterADamagedToken(t *testing.T) {
	h := newHops(t)
	h.caller.Absorb(t.Context(), "r1.cut")
	h.caller.Emit(h.caller.Import(t.Context()), "parcel", "imported", "released")
	h.release(client.Fork(t.Context()), "missing")
	wantPast(t, h.node, "imported", "released")
}

func TestRepliesWithNoFlow(t *testing.T) {
	node := streamtest.Start(t, 1)
	depot, bank, hub := start(t, client.Options{}, node), start(t, client.Options{}, node), start(t, client.Options{}, node)
	reply := func(key string) {
		depot.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "parcel", key, "paid")))
	}
	underWay := client.Fork(t.Context())
	reply("first")
	hub.Emit(hub.Import(t.Context(), depot.Export(t.Context())), "parcel", "first", "sorted")
	hub.Emit(hub.Import(t.Context(), depot.Export(underWay)), "parcel", "first", "loaded")
	for i := range 200 {
		reply(fmt.Sprint(i))
	}
	depot.Emit(underWay, "parcel", "0", "released")
	depot.Emit(client.Fork(t.Context()), "parcel", "later", "released")
	flush(depot, bank, hub)
	wantPast(t, node, "first", "sorted", "paid")
	wantPast(t, node, "first", "loaded", "missing", "paid", "sorted")
	wantPast(t, node, "0", "released", "missing")
	wantPast(t, node, "later", "released")
}

func TestAForkFromNoFlowAfterAPartOfAStream(t *testing.T) {
	h := newHops(t)
	response := h.get(t.Context(), h.service(func(s served) { paysMidStream(s); s.flush(); s.wait() }))
	_, _ = io.ReadFull(response.Body, make([]byte, 1))
	h.caller.Emit(client.Fork(t.Context()), "parcel", "P2", "loaded")
	h.release(client.Fork(t.Context()), "missing")
	wantPast(t, h.node, "P2", "loaded")
}

func TestWorkWithNoFlowFollowsAStreamThatItReads(t *testing.T) {
	h := newHops(t)
	h.drain(h.get(t.Context(), h.service(paysMidStream)))
	h.release(t.Context(), "paid")
}

// However many keys a job with no flow has heard of, a later fork's short token makes just those unsure.
func TestAForkAfterWorkWithNoFlowOnManyKeys(t *testing.T) {
	for _, parcels := range []int{2, 17, 600, 10_500} {
		h := newHops(t)
		bank, hub := h.process(client.Options{}), h.process(client.Options{})
		for i := range parcels {
			h.caller.Absorb(t.Context(), bank.Export(bank.Emit(t.Context(), "parcel", fmt.Sprint("P", i), "paid")))
		}
		text := h.caller.Header(h.caller.Emit(client.Fork(t.Context()), "parcel", "own", "paid"))
		if len(text) > 200 {
			t.Errorf("after %d keys, the token has %d bytes", parcels, len(text))
		}
		forked := hub.Import(t.Context(), text)
		for key, past := range map[string][]string{"P0": {"missing"}, fmt.Sprint("P", parcels-1): {"missing"}, "own": {"paid"}, "other": nil} {
			hub.Emit(forked, "parcel", key, "released")
			flush(h.clients...)
			wantPast(t, h.node, key, "released", past...)
		}
		if text := h.caller.Export(h.caller.Import(t.Context())); text != "" {
			t.Errorf("a message's flow that began later has the token %q", text)
		}
	}
}
