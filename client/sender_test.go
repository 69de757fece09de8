package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

func always(result clientproto.Result) streamtest.Policy {
	return func(*event.Event) clientproto.Result { return result }
}

func TestFailsOverAndComesBack(t *testing.T) {
	for name, fail := range map[string]func(*streamtest.Node){
		"down":     func(n *streamtest.Node) { n.SetDown(true) },
		"silent":   func(n *streamtest.Node) { n.SetPolicy(always(streamtest.Silence)) },
		"refusing": func(n *streamtest.Node) { n.SetPolicy(always(clientproto.Retry)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second := streamtest.Start(t, 1), streamtest.Start(t, 2)
			c := start(t, client.Options{}, first, second)
			c.Emit(t.Context(), "parcel", "P1", "before")
			flush(c)
			fail(first)
			c.Emit(t.Context(), "parcel", "P1", "during")
			flush(c)
			if got := second.Events(); len(got) != 1 || got[0].Type != "during" {
				t.Fatalf("the second node has %+v", got)
			}
			first.SetPolicy(nil)
			first.SetDown(false)
			eventually(t, "the client is back", func() bool {
				c.Emit(t.Context(), "parcel", "P1", "after")
				return len(first.Events()) > 1
			})
		})
	}
}

func TestStaysWithAnOverloadedNodeThatShowsLife(t *testing.T) {
	t.Parallel()
	first, second := streamtest.Start(t, 1), streamtest.Start(t, 2)
	second.SetDown(true)
	c := start(t, client.Options{}, first, second)
	c.Emit(t.Context(), "parcel", "P1", "before")
	flush(c)
	first.SetPolicy(always(streamtest.Silence))
	first.ShowLife()
	time.Sleep(100 * time.Millisecond)
	second.SetDown(false)
	c.Emit(t.Context(), "parcel", "P1", "waits")
	for range 50 {
		time.Sleep(50 * time.Millisecond)
		first.ShowLife()
	}
	if stats := c.Stats(); stats.Connects != 1 || stats.Resent != 0 {
		t.Errorf("it has left: %+v", stats)
	}
	flush(c) // the node is silent now
}

func TestOnlyNodeIsRedialledWhenSilent(t *testing.T) {
	t.Parallel()
	node, seen := streamtest.Start(t, 1), 0
	node.SetPolicy(func(*event.Event) clientproto.Result {
		if seen++; seen == 1 {
			return streamtest.Silence
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{}, node)
	c.Emit(t.Context(), "parcel", "P1", "stalled")
	c.Emit(t.Context(), "parcel", "P2", "fine")
	flush(c)
	if got, stats := node.Events(), c.Stats(); len(got) != 2 || got[0].Type != "fine" || stats.Connects != 2 || stats.Resent != 1 {
		t.Fatalf("the node has %+v; %+v", got, stats)
	}
}

func TestWindowBoundsUnansweredEvents(t *testing.T) {
	node, seen := streamtest.Start(t, 1), make(chan struct{}, 100)
	node.SetPolicy(func(*event.Event) clientproto.Result {
		seen <- struct{}{}
		return streamtest.Silence
	})
	c := start(t, client.Options{Window: 3}, node)
	for range 10 {
		c.Emit(t.Context(), "parcel", "P1", "scanned")
	}
	eventually(t, "the window is full", func() bool { return len(seen) >= 3 })
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := c.Close(ctx); !errors.Is(err, context.DeadlineExceeded) || len(seen) != 3 || c.Stats().Dropped != 10 {
		t.Fatalf("got %v after %d events; %+v", err, len(seen), c.Stats())
	}
}

func TestOverflowMarksEveryKey(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetDown(true)
	c := start(t, client.Options{BufferBytes: 10 << 10, DropBytes: 10 << 10, Keys: 1}, node)
	var dropped []string
	for i := range 1000 {
		key := fmt.Sprint("P", i)
		if _, receipt := c.EmitAfter(client.Token{}, "parcel", key, "paid", client.String("note", strings.Repeat("x", 500))); receipt.Dropped {
			dropped = append(dropped, key)
		}
	}
	node.SetDown(false)
	flush(c)
	count, suspects := node.Drops()
	stats, events := c.Stats(), node.Events()
	if count != uint64(len(dropped)) || stats.Dropped != count || stats.Acked+count != 1000 || stats.Filtered == 0 || stats.Filtered == count || !c.heard(client.ErrDropped) {
		t.Fatalf("%d were dropped, and the node counted %d; %+v", len(dropped), count, stats)
	}
	for _, key := range dropped {
		if !suspects("parcel", key) && !slices.ContainsFunc(events, func(e event.Event) bool { return e.Dropped && e.Key == key }) {
			t.Errorf("%s is not marked", key)
		}
	}

	// The monitor knows of no dropped ID for these, so their next generation must not pass as complete.
	c.Emit(t.Context(), "parcel", "P900", "released")
	c.Emit(t.Context(), "parcel", "new", "released")
	flush(c)
	wantPast(t, node, "P900", "released", "missing")
	wantPast(t, node, "new", "released")
}

func TestRefusalIsADrop(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Entity == "crate" {
			return clientproto.Refused
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{Keys: 1}, node)
	c.Emit(t.Context(), "crate", "C1", "paid")
	flush(c)
	c.Emit(t.Context(), "parcel", "P1", "paid", client.JSON("n", []byte("tru")))
	flush(c)
	count, _ := node.Drops()
	if got := node.Events(); len(got) != 1 || !got[0].Dropped || count != 2 || c.Stats().Refused != 2 || !c.heard(client.ErrRefused) {
		t.Fatalf("the node has %+v and counted %d; %+v", got, count, c.Stats())
	}
	node.SetPolicy(nil) // the entity gets rules
	c.Emit(t.Context(), "crate", "C1", "released")
	flush(c)
	if last := node.Events()[1]; !last.Unsure {
		t.Fatalf("%+v hides the refused event", last)
	}
}

func TestGivesUpOnOldEvents(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetDown(true)
	c := start(t, client.Options{GiveUp: time.Millisecond}, node)
	c.Emit(t.Context(), "parcel", "P1", "paid")
	eventually(t, "it gives up", func() bool { return c.heard(client.ErrDropped) })
	node.SetDown(false)
	flush(c)
	if count, _ := node.Drops(); count != 1 || len(node.Events()) != 1 || !node.Events()[0].Dropped {
		t.Fatalf("the node has %+v and counted %d", node.Events(), count)
	}
}

func TestRepeatsEndWithinTheNodesRetention(t *testing.T) {
	node := streamtest.Start(t, 1)
	node.SetRetain(2 * time.Millisecond)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Type == "paid" {
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	node.SetDown(true)
	c := start(t, client.Options{GiveUp: math.MaxInt64}, node)
	c.Emit(t.Context(), "parcel", "P1", "paid")
	c.Emit(t.Context(), "parcel", "P2", "cleared")
	time.Sleep(100 * time.Millisecond) // a first sending is no repeat, however late
	node.SetDown(false)
	flush(c)
	if stats := c.Stats(); stats.Dropped != 1 || stats.Acked != 1 {
		t.Fatalf("%+v", stats)
	}
}

func TestTokenAndTLS(t *testing.T) {
	node := streamtest.New(1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			http.Error(w, "wrong token", http.StatusUnauthorized)
			return
		}
		node.ServeHTTP(w, r)
	}))
	defer server.Close()
	node.URL = server.URL
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	right, wrong := start(t, client.Options{Token: "secret\n", TLS: config}, node), start(t, client.Options{Token: "guess", TLS: config}, node)
	right.Emit(t.Context(), "parcel", "P1", "paid")
	flush(right)
	eventually(t, "the wrong token is reported", func() bool {
		wrong.mu.Lock()
		defer wrong.mu.Unlock()
		return strings.Contains(fmt.Sprint(wrong.errors), `401: "wrong token"`)
	})
}

func TestNothingIsLostThroughBreaksAndRetries(t *testing.T) {
	t.Parallel()
	nodes := []*streamtest.Node{streamtest.Start(t, 1), streamtest.Start(t, 2)}
	for _, node := range nodes {
		node.SetPolicy(func(*event.Event) clientproto.Result {
			if rand.N(20) == 0 {
				return clientproto.Retry
			}
			return clientproto.Acked
		})
	}
	c := start(t, client.Options{Keys: 8, Window: 500, BufferBytes: 1 << 20}, nodes...)
	const writers, each = 8, 3000
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for i := range each {
				c.Emit(t.Context(), "parcel", fmt.Sprint("P", rand.N(200)), "scanned")
				if i%300 == 0 {
					time.Sleep(20 * time.Millisecond)
					nodes[rand.N(2)].SetDown(false)
				}
			}
		})
	}
	wg.Wait()
	flush(c)
	distinct := map[string]bool{}
	for _, e := range slices.Concat(nodes[0].Events(), nodes[1].Events()) {
		distinct[fmt.Sprint(e.Key, e.ID)] = true
	}
	if stats := c.Stats(); len(distinct) != writers*each || stats.Buffered != 0 || stats.BufferedBytes != 0 || stats.Resent == 0 {
		t.Fatalf("the nodes know of %d events; %+v", len(distinct), stats)
	}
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
