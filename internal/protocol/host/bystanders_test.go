package host

import (
	"fmt"
	"math"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// A flood's senders have used none of their shares yet, so by shares alone the busier steady sender would go last.
func TestASteadySenderGoesAheadOfAFloodsOnset(t *testing.T) {
	const batches, each = 60, 8
	for name, c := range map[string]struct {
		follows     string
		least, most int
	}{"another group": {"friend", batches, batches}, "the flood's group": {"hub", batches / 4, batches / 2}} {
		h := newPacedHost()
		h.wait(forgetSenderAfter)
		for range 30 {
			h.submitTo(&pacedSink{sender: 2, follows: c.follows}, each)
			h.answerAfter(100*time.Millisecond, h.inFlight())
		}
		h.limiter.calmAt = time.Hour // so the limit stays
		h.submit(h.limiter.size + h.limiter.size/lightShare)
		for id := range request.Sender(500) {
			h.queue.senders[100+id] = &sender{tag: h.queue.virtual - maxCredit}
			h.submitTo(&pacedSink{sender: 100 + id, follows: "hub"}, each/2)
		}
		ahead := 0
		for ; ahead < batches; ahead++ {
			sink := h.submitTo(&pacedSink{sender: 2, follows: c.follows}, each)
			if h.freePlaces(3 * each); sink.startedAfter == nil {
				break
			}
		}
		if ahead < c.least || ahead > c.most {
			t.Errorf("%d batches of %s went ahead", ahead, name)
		}
	}
}

func TestManyModestGroupsLeaveTheLargestHalfOfAll(t *testing.T) {
	const backlog = 4000
	h := newPacedHost()
	h.submit(2 * firstLimit)
	large, others := h.submit(backlog), 0
	for id := request.Sender(100); large.startedAfter == nil; id++ {
		h.queue.senders[id] = &sender{tag: math.Inf(1)} // it has had its share
		h.submitTo(&pacedSink{sender: id, follows: fmt.Sprint("friend", id), backlogged: true}, 100)
		if h.freePlaces(100); id > 1000 {
			t.Fatal("the largest group starves")
		}
		others = int(h.queue.modest)
	}
	if all := int(h.queue.throughput); others == 0 || others > all/2+100 {
		t.Errorf("%d of %d events went first", others, all)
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
			h.wait(forgetSenderAfter)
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
			if yields := h.limiter.ceiling < math.MaxInt; steady.quota.Pace != c.pace || flood.quota.Pace != request.Lagging || yields != c.yields {
				t.Errorf("its pace is %d and the flood's %d, and the limiter yields: %v", steady.quota.Pace, flood.quota.Pace, yields)
			}
		})
	}
}
