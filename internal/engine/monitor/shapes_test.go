package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"rove.example/rove/internal/model/event"
)

// shape makes a history of events with the given types.
type shape func(size size, types ...string) []event.Event

type size struct{ events, sources int }

// tenEach is n events from n/10 sources.
func tenEach(n int) size { return size{n, n / 10} }

// linked makes a shape in which event i follows the events that links returns.
func linked(links func(i, sources int, rng *rand.Rand) []int) shape {
	return func(size size, types ...string) []event.Event {
		rng, sources := rand.New(rand.NewPCG(7, 7)), size.sources
		events := make([]event.Event, size.events)
		for i := range events {
			var after []event.ID
			for _, j := range links(i, sources, rng) {
				if j >= 0 {
					after = append(after, events[j].ID)
				}
			}
			attrs := fmt.Sprintf(`{"id":%d,"user":%d,"site":"north"}`, i, rng.IntN(2))
			events[i] = newEvent(fmt.Sprint("source-", i%sources), i/sources+1, types[rng.IntN(len(types))], attrs, after...)
		}
		return events
	}
}

var (
	line  = linked(func(i, _ int, _ *rand.Rand) []int { return []int{i - 1} })
	apart = linked(func(int, int, *rand.Rand) []int { return nil })
	web   = linked(func(i, sources int, rng *rand.Rand) []int {
		return []int{i - 1 - rng.IntN(sources), i - 1 - rng.IntN(sources)}
	})
)

func backward(s shape) shape {
	return func(size size, types ...string) []event.Event {
		events := s(size, types...)
		slices.Reverse(events)
		return events
	}
}

func shuffled(s shape) shape {
	return func(size size, types ...string) []event.Event {
		events := s(size, types...)
		rand.New(rand.NewPCG(3, 3)).Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		return events
	}
}

// scalingShapes are the histories that BenchmarkScaling tries with every rule.
var scalingShapes = map[string]shape{
	"line": line, "apart": apart, "web": web, "backward": backward(web), "shuffled": shuffled(line),
	"twins": linked(func(i, _ int, _ *rand.Rand) []int { return []int{i - 2} }), // two lines that never meet
	"near":  linked(func(i, _ int, rng *rand.Rand) []int { return []int{i - 1 - rng.IntN(8), i - 1 - rng.IntN(8)} }),
	"far":   linked(func(i, _ int, rng *rand.Rand) []int { return []int{rng.IntN(i+1) - 1, rng.IntN(i+1) - 1} }),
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
