package main

import (
	"context"
	"runtime"
	"testing"
	"time"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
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
	// A cluster may hide one late node, but no verdict can be given without crossing a link.
	allLate := &measure.Fault{Network: true, Strike: func(_ context.Context, s *measure.Stage) error {
		for _, n := range s.Well {
			s.Network.Degrade(n.Name, fault.Link{Delay: 40 * time.Millisecond})
		}
		return nil
	}}
	for _, s := range []scenario{{name: "late", fault: allLate}, find("kill-leader")[0]} {
		if err := f.measure(t.Context(), s, binary, out); err != nil {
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
