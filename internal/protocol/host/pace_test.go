package host

import (
	"slices"
	"testing"
	"time"
)

func TestPaceFollowsTheUsualCommit(t *testing.T) {
	const ms = time.Millisecond
	h := newPacedHost()
	for _, c := range []struct {
		name     string
		nodes    int
		took     []time.Duration
		from, to time.Duration
	}{
		{"quick commits", 5, []time.Duration{ms, 4 * ms}, 0, 0},
		{"a slow network", 5, []time.Duration{8 * ms, 12 * ms, 16 * ms}, 1050 * time.Microsecond, 1250 * time.Microsecond},
		{"a very slow one", 5, []time.Duration{time.Second}, fewNodesPace, fewNodesPace},
		{"a full cluster of 25", 25, []time.Duration{100 * ms}, 10 * ms, 10 * ms},
		{"one of 1,000", 1000, []time.Duration{time.Second}, anyNodesPace, anyNodesPace},
		{"which has room again", 1000, []time.Duration{4 * ms}, 0, 0},
		{"one key in three stalls", 5, []time.Duration{time.Second, ms, ms}, 0, 0},
	} {
		h.env.View.Nodes = slices.Repeat(h.env.View.Nodes[:1], c.nodes)
		for range 500 {
			for _, took := range c.took {
				h.lateness.answered(took)
			}
		}
		if got := h.Pace(); got < c.from || got > c.to {
			t.Errorf("%s: the pace is %v, want %v to %v", c.name, got, c.from, c.to)
		}
	}
}

// Among many nodes, commits are slow because each rests between its iterations, however few are in flight.
func TestLongRestsDoNotShrinkTheLimit(t *testing.T) {
	limitAmong := func(nodes int) int {
		h := newPacedHost()
		h.env.View.Nodes = slices.Repeat(h.env.View.Nodes, nodes)
		for range 40 {
			h.submit(max(1, 2*h.limiter.size-len(h.residents.busy)))
			h.answerAfter(240*time.Millisecond, h.inFlight())
		}
		return h.limiter.size
	}
	if few, many := limitAmong(5), limitAmong(100); many < 2*few {
		t.Errorf("the limit is %d among 5 nodes, and %d among 100", few, many)
	}
}
