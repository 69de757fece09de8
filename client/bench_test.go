package client_test

import (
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
