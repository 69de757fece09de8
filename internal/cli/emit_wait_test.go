package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// A line counts from when it is read. So one that waited for a silent node would be dated too late.
func TestEmitReadsItsLinesBeforeAnyNodeHasAnswered(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }))
	defer silent.Close()
	defer cancel()
	in, lines := io.Pipe()
	defer lines.Close()
	command := EmitCmd{File: "-", Timeout: time.Hour}
	command.URL = []string{silent.URL}
	out := NewOutput(in, io.Discard, io.Discard)
	out.running = ctx
	go func() {
		_ = command.Run(ctx, out) // it ends with the test
		in.Close()
	}()
	patience := time.AfterFunc(30*time.Second, func() { in.Close() })
	defer patience.Stop()
	for range 3 {
		if _, err := io.WriteString(lines, "{}\n"); err != nil {
			t.Fatal("a line was not read while the node was silent")
		}
	}
}
