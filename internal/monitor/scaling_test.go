package monitor

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/rules"
)

// scalingShapes are the histories that BenchmarkScaling tries with every rule.
var scalingShapes = map[string]shape{
	"line": line, "apart": apart, "web": web, "backward": backward(web), "shuffled": shuffled(line),
	"near": linked(func(i, _ int, rng *rand.Rand) []int { return []int{i - 1 - rng.IntN(8), i - 1 - rng.IntN(8)} }),
	"far":  linked(func(i, _ int, rng *rand.Rand) []int { return []int{rng.IntN(i+1) - 1, rng.IntN(i+1) - 1} }),
	"fans": linked(func(i, sources int, _ *rand.Rand) (links []int) {
		if i%sources > 0 {
			return []int{i - i%sources}
		}
		for j := i - sources + 1; j < i; j++ {
			links = append(links, j)
		}
		return links
	}),
}

// BenchmarkScaling reports how many times longer ten times the events and sources of one key take.
func BenchmarkScaling(b *testing.B) {
	tried := map[string]bool{}
	for _, c := range largeCases {
		if tried[c.rule] {
			continue
		}
		tried[c.rule] = true
		for _, name := range slices.Sorted(maps.Keys(scalingShapes)) {
			b.Run(c.name+"/"+name, func(b *testing.B) {
				r, shape := compile(b, c.rule), scalingShapes[name]
				small, large := shape(promisedEvents/10, "a", "b", "t"), shape(promisedEvents, "a", "b", "t")
				var forSmall, forLarge Monitor
				short, long := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
				for b.Loop() {
					short, long = min(short, timeFolds(b, &forSmall, r, small)), min(long, timeFolds(b, &forLarge, r, large))
				}
				b.ReportMetric(float64(long)/promisedEvents, "ns/event")
				b.ReportMetric(float64(long)/float64(short), "times")
			})
		}
	}
}

func timeFolds(b *testing.B, m *Monitor, r *rules.Entity, events []event.Event) time.Duration {
	start := time.Now()
	if err := m.Load(r, "k", nil); err != nil {
		b.Fatal(err)
	}
	for i := range events {
		m.Fold(&events[i], 0, timeout)
		m.Verdicts()
	}
	return time.Since(start)
}
