package host

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// A flood's senders have used none of their shares yet, so by shares alone the busier steady sender would go last.
func TestAHabitGoesAheadOfAFloodsOnsetUntilItIsSpent(t *testing.T) {
	const calmBatches, each = 30, 8
	h := newPacedHost()
	h.wait(habitFor)
	for range calmBatches {
		h.submitTo(&pacedSink{sender: 2}, each)
		h.answerAfter(100*time.Millisecond, h.inFlight())
	}
	h.limiter.calmAt = time.Hour // so the limit stays
	h.submit(h.limiter.size + h.limiter.size/lightShare)
	for id := range request.Sender(500) {
		h.queue.senders[100+id] = &sender{tag: h.queue.virtual - maxCredit}
		h.submitTo(&pacedSink{sender: 100 + id}, each/2)
	}
	ahead := 0
	for ; ahead < 2*calmBatches; ahead++ {
		sink := h.submitTo(&pacedSink{sender: 2}, each)
		if h.freePlaces(3 * each); sink.startedAfter == nil {
			break
		}
	}
	if ahead < calmBatches/2 || ahead > calmBatches {
		t.Errorf("%d batches went ahead, after %d in calm", ahead, calmBatches)
	}
}

func TestOnlyASteadySenderBesideALongBacklogShortensCommits(t *testing.T) {
	for name, c := range map[string]struct {
		calm   time.Duration
		events int
		pace   request.Pace
		yields bool
	}{
		"a steady sender":           {3 * time.Second, 1, request.Prompt, true},
		"a new one":                 {0, 1, request.Prompt, false},
		"one with half of the load": {3 * time.Second, 100, request.Usual, false},
	} {
		t.Run(name, func(t *testing.T) {
			const step = 20 * time.Millisecond
			h := newPacedHost()
			h.wait(habitFor)
			for range c.calm / step {
				h.submitTo(&pacedSink{sender: 2}, c.events)
				h.answerAfter(step, h.inFlight())
			}
			steady, flood := &pacedSink{sender: 2}, &pacedSink{sender: 3, backlogged: true}
			for range 2 * backlogFor / step {
				h.submitTo(flood, max(1, 2000-h.queue.events))
				h.submitTo(steady, c.events)
				h.limiter.size, h.limiter.calmAt = 150, time.Hour
				h.answerAfter(step, h.inFlight())
			}
			if steady.quota.Pace != c.pace || flood.quota.Pace != request.Lagging || h.limiter.yields != c.yields {
				t.Errorf("its pace is %d and the flood's %d, and the limiter yields: %v", steady.quota.Pace, flood.quota.Pace, h.limiter.yields)
			}
		})
	}
}
