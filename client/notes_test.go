//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/streamtest"
)

func TestASmallAnswerNeedsNoQuestion(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.service(func(s served) { write(s, 2<<10); s.pay() })))
	if text := h.caller.Export(ctx); !strings.HasPrefix(text, "r1.") {
		t.Errorf("a released client can't read %q", text)
	}
	if h.release(ctx, "paid"); h.node.Questions()+uint64(h.node.Stored()) > 0 {
		t.Errorf("there were %d questions and %d notes", h.node.Questions(), h.node.Stored())
	}
}

// The reference waits in a queue until its writer is gone.
func TestANoteOutlivesItsProcess(t *testing.T) {
	for name, c := range map[string]struct {
		handle      func(served)
		paid, other []string
	}{
		"with news":   {paysMidStream, []string{"paid"}, nil},
		"with none":   {served.flush, nil, nil},
		"and is open": {func(s served) { s.flush(); s.wait() }, []string{"missing"}, []string{"missing"}},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			if response := h.get(ctx, h.service(c.handle)); c.other == nil {
				h.drain(response)
			}
			must(0, h.clients[1].Close(t.Context()))
			eventually(t, "the node has had a farewell", func() bool { return h.node.Farewells() == 1 })
			h.clients = h.clients[:1]
			h.caller.Emit(ctx, "parcel", "P2", "released")
			h.release(ctx, c.paid...)
			wantPast(t, h.node, "P2", "released", c.other...)
		})
	}
}

func TestNotesAreStoredUnasked(t *testing.T) {
	h := newHops(t)
	url := h.service(served.flush)
	h.get(client.Fork(t.Context()), h.service(func(s served) { s.flush(); s.wait() }))
	for range 5 {
		h.drain(h.get(client.Fork(t.Context()), url))
	}
	eventually(t, "the ended calls are stored", func() bool { return h.node.Stored() == 5 })
}

// The writer has nothing to send, and its call is open.
func TestAWriterAnswersAtItsNextNode(t *testing.T) {
	h, first, ctx := newHops(t), streamtest.Start(t, 2), client.Fork(t.Context())
	bank := start(t, client.Options{}, first, h.node)
	h.get(ctx, h.plain(bank.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))))
	eventually(t, "it has a stream", func() bool { return bank.Stats().Connects > 0 })
	first.SetDown(true)
	h.release(ctx)
}

func TestReferencesDoNotPileUpInAToken(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.drain(h.get(ctx, h.service(paysMidStream)))
	url := h.service(func(s served) { write(s, 3000) })
	for range 100 {
		h.drain(h.get(ctx, url))
		if text := h.caller.Export(ctx); len(text) > 250 {
			t.Fatalf("a token of %d bytes", len(text))
		}
	}
	h.release(ctx, "paid")
}

// A flow makes a call after each key that it meets, long after it has outgrown a header.
func TestALargeFlowStoresEachKeyOnce(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	hub, text := h.process(client.Options{}), ""
	for i := range 1500 {
		text = h.caller.Header(h.caller.Emit(ctx, "parcel", fmt.Sprint("KP", 1_000_000_000+i), "loaded"))
	}
	for _, key := range []string{"KP1000000000", "KP1000000700", "KP1000001499"} {
		hub.Emit(hub.Import(t.Context(), text), "parcel", key, "unloaded")
		flush(h.clients...)
		wantPast(t, h.node, key, "unloaded", "loaded")
	}
	if stored := h.node.Stored(); stored > 1500/200 {
		t.Errorf("it stored %d notes", stored)
	}
}

// The nodes are down while a client makes more notes than it keeps, or its ring takes.
func TestAForgottenNoteIsNeverTakenForEmpty(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	h.caller = h.process(client.Options{BufferBytes: 1 << 20, DropBytes: 1 << 20})
	h.node.SetDown(true)
	for i := range 2000 {
		h.caller.Emit(ctx, "parcel", fmt.Sprintf("%060d", i), "loaded")
	}
	const notes = 80
	for range notes {
		h.caller.RequestHeader(h.caller.Past(ctx), client.Insiders)
	}
	h.node.SetDown(false)
	flush(h.caller)
	if stored := h.node.Stored(); stored == 0 || stored == notes {
		t.Errorf("%d of %d notes were stored, and the first can only have been empty", stored, notes)
	}
}

func TestNotesOnARealCluster(t *testing.T) {
	t.Parallel()
	fleet := localtest.NewFleet(t, rules, "--pending-timeout=4s")
	depot, bank, hub := fleet.Client(), fleet.Client(), fleet.Client()
	ctx := client.Fork(t.Context())
	for i := range 1000 {
		bank.Emit(ctx, "parcel", fmt.Sprint("many-", i), "paid")
	}
	many := bank.Header(ctx)
	ctx = fleet.Client().Emit(t.Context(), "parcel", "wide", "paid")
	for range 10 {
		client.Join(ctx, fleet.Client().Emit(t.Context(), "parcel", "wide", "scanned"))
	}
	wide := bank.Export(ctx)
	closing, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	must(0, bank.Close(closing))
	depot.Absorb(t.Context(), hub.Export(hub.Emit(t.Context(), "parcel", "stray", "paid")))
	for key, text := range map[string]string{"many-999": many, "unpaid": many, "wide": wide, "stray": depot.Export(client.Fork(t.Context()))} {
		receiver := fleet.Client()
		receiver.Emit(receiver.Import(t.Context(), text), "parcel", key, "released")
	}
	for key, want := range map[string]verdict.Outcome{"many-999": verdict.Satisfied, "unpaid": verdict.Violated, "wide": verdict.Satisfied, "stray": verdict.Inconclusive} {
		fleet.Want(key, want, "paid-first")
	}
}

// Half of the parcels are paid for in the middle of a response. One more response stays open all the while.
func TestTheFailureOfAWritersNodeMakesNothingUnsure(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, rules)
			urls, failing := cluster.URLs(), cluster.Nodes[0]
			defer failing.Kill()
			bank, depot, h := start(t, client.Options{Nodes: urls}), start(t, client.Options{Nodes: urls[1:]}), &hops{t: t}
			url := h.plain(bank.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				write(w, 10_000)
				if key := r.FormValue("pay"); key != "" {
					bank.Emit(r.Context(), "parcel", key, "paid")
				} else if r.URL.Path == "/watch" {
					<-r.Context().Done()
				}
				write(w, 1)
			})))
			watching := client.Fork(t.Context())
			fetch(watching, depot.Transport(nil), url+"/watch", nil)
			const parcels = 200
			for i := range parcels {
				if i == parcels/2 {
					must(0, failing.Signal(signal))
				}
				ctx, key := client.Fork(watching), fmt.Sprint("P", i)
				h.drain(fetch(ctx, depot.Transport(nil), url+[...]string{"?pay=" + key, ""}[i%2], nil))
				depot.Emit(ctx, "parcel", key, "released")
			}
			for i := range parcels {
				localtest.Want(t, cluster.Nodes[1], fmt.Sprint("P", i), "paid-first", [...]verdict.Outcome{verdict.Satisfied, verdict.Violated}[i%2])
			}
		})
	}
}

func TestAWideClockFromAClientWithAFullBufferKeepsItsEdges(t *testing.T) {
	t.Parallel()
	h, ctx := newHops(t), client.Fork(t.Context())
	var scans []string
	for range 20 {
		client.Join(ctx, h.process(client.Options{}).Emit(t.Context(), "parcel", "P1", "scanned"))
		scans = append(scans, "scanned")
	}
	full := h.process(client.Options{BufferBytes: 1})
	h.release(h.caller.Import(t.Context(), full.Export(ctx)), scans...)
}
