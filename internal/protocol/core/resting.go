package core

import (
	"time"

	"rove.example/rove/internal/model/request"
)

const (
	// A node rests for longestRest between iterations if it gets manyPatient events in a tick, and not at all under fewPatient.
	// Each event whose sender waits counts against them.
	longestRest             = 1500 * time.Microsecond
	fewPatient, manyPatient = 10, 30
	// One tick moves the mean by this fraction of the difference.
	restSteps = 16
	// With somePatient it rests for shortRest, from none at fewestPatient. Its peers and syncs bring several inputs for each event.
	shortRest                  = 1500 * time.Microsecond
	fewestPatient, somePatient = 1, 3
	// There is trouble if a peer has owed an answer for longOwed, or a shard's leader has changed. It ends the rests for troubleLasts.
	longOwed, troubleLasts = 25 * time.Millisecond, 500 * time.Millisecond
)

// resting trades a few milliseconds for CPU where nobody would notice. Wake-ups, packets and syncs cost the same
// however much an iteration has to do, so a node with thousands of events a second does better with fewer iterations.
// It rests only for senders that don't wait, since the others would just send less. See journal/resting.md.
type resting struct {
	patient int // in this tick
	mean    float64
	calmAt  time.Duration
	rest    time.Duration
}

func (r *resting) noteBatch(b request.Batch) {
	if b.Sink.Deferrable() {
		r.patient += len(b.Events)
	} else {
		r.patient -= len(b.Events)
	}
}

func (r *resting) noteTrouble(now time.Duration) { r.calmAt, r.rest = now+troubleLasts, 0 }

func (r *resting) tick(now time.Duration) {
	r.mean += (float64(min(max(r.patient, -manyPatient), 2*manyPatient)) - r.mean) / restSteps
	if r.patient, r.rest = 0, 0; now >= r.calmAt {
		r.rest = max(r.partOf(shortRest, fewestPatient, somePatient), r.partOf(longestRest, fewPatient, manyPatient))
	}
}

// partOf returns none of a rest up to one mean, and all of it from another.
func (r *resting) partOf(rest time.Duration, none, all float64) time.Duration {
	return time.Duration(float64(rest) * min(max(r.mean-none, 0)/(all-none), 1))
}

// Rest is the least time that should pass between iterations, however few inputs they have.
func (c *Core) Rest() time.Duration {
	if c.router.IsHub() {
		return max(c.Pace(), c.resting.rest)
	}
	return c.resting.rest
}
