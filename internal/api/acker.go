package api

import (
	"context"
	"sync"
	"time"
)

// sweepInterval bounds how long an answer waits for the rest of its frame.
const sweepInterval = 20 * time.Millisecond

// urgency says how soon a link's answers should be written.
type urgency uint8

const (
	idle   urgency = iota
	lazy           // at the next sweep: more answers to the same frames are coming
	urgent         // at the next flush: a frame is fully answered
)

// acker writes the answers of all streams from one goroutine, so that a round
// of the core costs one wake-up, and most frames cost one write.
type acker struct {
	wake chan struct{}

	mu       sync.Mutex
	queues   [urgent + 1][]*link
	sweep    *time.Timer
	sweeping bool // the timer is running
}

func newAcker() *acker {
	return &acker{wake: make(chan struct{}, 1), sweep: time.NewTimer(sweepInterval), sweeping: true}
}

func (a *acker) enqueue(l *link, need urgency) {
	a.mu.Lock()
	a.queues[need] = append(a.queues[need], l)
	if need == lazy && !a.sweeping {
		a.sweeping = true
		a.sweep.Reset(sweepInterval)
	}
	a.mu.Unlock()
}

// flush wakes the acker if anything is urgent.
func (a *acker) flush() {
	a.mu.Lock()
	due := len(a.queues[urgent]) > 0
	a.mu.Unlock()
	if due {
		select {
		case a.wake <- struct{}{}:
		default:
		}
	}
}

func (a *acker) run(ctx context.Context) {
	var links []*link
	for {
		need := urgent
		select {
		case <-a.wake:
		case <-a.sweep.C:
			need = lazy
		case <-ctx.Done():
			return
		}
		a.mu.Lock()
		links, a.queues[need] = a.queues[need], links[:0]
		a.sweeping = a.sweeping && need != lazy
		a.mu.Unlock()
		for _, l := range links {
			l.flush()
		}
		clear(links)
	}
}
