package monitor

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// workload is what one key's checker is given.
type workload struct {
	size
	rules int // copies of one rule
}

// dimensions has a workload and one that is ten times as large, for each way to grow. Keys are in package check.
var dimensions = []struct {
	name         string
	small, large workload
}{
	{"events", workload{size{1000, 100}, 1}, workload{size{10_000, 100}, 1}},
	{"sources", workload{size{10_000, 100}, 1}, workload{size{10_000, 1000}, 1}},
	{"both", workload{size{1000, 100}, 1}, workload{size{10_000, 1000}, 1}},
	{"rules", workload{size{1000, 100}, 10}, workload{size{1000, 100}, 100}},
}

// BenchmarkScaling reports how many times longer the larger workload of each dimension takes.
func BenchmarkScaling(b *testing.B) {
	for _, d := range dimensions {
		tried := map[string]bool{}
		for _, c := range largeCases {
			if tried[c.rule] {
				continue
			}
			tried[c.rule] = true
			for _, name := range slices.Sorted(maps.Keys(scalingShapes)) {
				b.Run(d.name+"/"+c.name+"/"+name, func(b *testing.B) {
					small, large := newTrial(b, d.small, c.rule, scalingShapes[name]), newTrial(b, d.large, c.rule, scalingShapes[name])
					for b.Loop() {
						small.run(b)
						large.run(b)
					}
					b.ReportMetric(float64(large.best)/float64(d.large.events), "ns/event")
					b.ReportMetric(float64(large.best)/float64(small.best), "times")
				})
			}
		}
	}
}

// trial folds one history again and again, and keeps the shortest time.
type trial struct {
	rules   *rules.Entity
	events  []event.Event
	monitor Monitor
	best    time.Duration
}

func newTrial(b *testing.B, w workload, rule string, s shape) *trial {
	return &trial{rules: compile(b, slices.Repeat([]string{rule}, w.rules)...), events: s(w.size, "a", "b", "t"), best: math.MaxInt64}
}

func (t *trial) run(b *testing.B) {
	start := cpuTime(b)
	if err := t.monitor.Load(t.rules, "k", nil); err != nil {
		b.Fatal(err)
	}
	for i := range t.events {
		t.monitor.Fold(&t.events[i], 0, timeout)
		t.monitor.Verdicts()
	}
	t.best = min(t.best, cpuTime(b)-start)
}

// cpuTime leaves out the time that other processes take, which the longer workload would get more of.
func cpuTime(b *testing.B) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}
