package client_test

import (
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/stream/streamtest"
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
