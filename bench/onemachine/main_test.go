package main

import (
	"runtime"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

// TestFaultsShowInTheFigures checks what a slow machine can't undo: a fault only adds time, and a dead node's work still counts.
func TestFaultsShowInTheFigures(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the benchmark reads /proc")
	}
	binary := local.Build(t)
	f := flags{
		Binary: []string{binary}, Short: true, Duration: time.Second, Warmup: time.Millisecond,
		Nodes: 4, Rate: 1000, Live: 100, Processes: 20, EventBytes: 200,
	}
	out := newSummary(f.Binary, "")
	for _, name := range []string{"late", "kill-leader"} {
		if err := f.measure(t.Context(), find(name)[0], binary, out); err != nil {
			t.Fatal(err)
		}
	}
	for figure, least := range map[string]float64{
		"late.max_ms": 40, "late.calm_p99": 0.001, "kill-leader.node_us": 1, "kill-leader.peer_bytes": 1,
	} {
		if got := out.figures[binary][figure]; len(got) != 1 || got[0] < least {
			t.Errorf("%s is %v, want %v or more", figure, got, least)
		}
	}
	if err := out.finish(); err != nil {
		t.Error(err)
	}
}
