package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

// BenchmarkEmit times an event of about 600 bytes for a new key, while the
// node is down: first into the buffer, then as a notice, then into the filter.
// The program in bench/emit measures the tail, also with a node that is up.
func BenchmarkEmit(b *testing.B) {
	node := streamtest.Start(b, 1)
	node.SetDown(true)
	c, err := client.New(client.Options{Nodes: []string{node.URL}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = c.Close(b.Context()) })
	keys, note := make([]string, 1<<18), strings.Repeat("x", 500)
	for i := range keys {
		keys[i] = "P" + strconv.Itoa(i)
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		c.Emit(b.Context(), "parcel", keys[i%len(keys)], "scanned", client.Int("weight", i), client.String("note", note))
	}
}

// BenchmarkMessage times what a service does for a message about one parcel: it imports a token, emits, and exports.
func BenchmarkMessage(b *testing.B) {
	node := streamtest.Start(b, 1)
	node.SetDown(true)
	c, err := client.New(client.Options{Name: "depot", Nodes: []string{node.URL}, OnError: func(error) {}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = c.Close(b.Context()) })
	text := c.Export(c.Emit(b.Context(), "parcel", "P1234567", "loaded"))
	b.ReportAllocs()
	for b.Loop() {
		text = c.Export(c.Emit(c.Import(b.Context(), text), "parcel", "P1234567", "scanned"))
	}
}

// BenchmarkCall times a call on loopback in which both sides emit, with the wrappers and without.
func BenchmarkCall(b *testing.B) {
	for _, size := range []int{100, 10_000, 4 << 20} {
		for _, wrapped := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/wrapped=%v", size, wrapped), func(b *testing.B) {
				node := streamtest.Start(b, 1)
				node.SetDown(true)
				c, _ := client.New(client.Options{Name: "depot", Nodes: []string{node.URL}, OnError: func(error) {}})
				b.Cleanup(func() { _ = c.Close(b.Context()) })
				body := make([]byte, size)
				handler, transport := http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					c.Emit(r.Context(), "parcel", "P1234567", "paid")
					_, _ = w.Write(body)
				})), http.DefaultTransport
				if wrapped {
					handler, transport = c.Middleware(handler), c.Transport(transport)
				}
				server := httptest.NewServer(handler)
				defer server.Close()
				b.ReportAllocs()
				for b.Loop() {
					ctx := c.Emit(client.Fork(b.Context()), "parcel", "P1234567", "cleared")
					request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
					response, err := transport.RoundTrip(request)
					if err != nil {
						b.Fatal(err)
					}
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
					c.Emit(ctx, "parcel", "P1234567", "released")
				}
			})
		}
	}
}
