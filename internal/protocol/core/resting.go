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
		r.rest = time.Duration(float64(longestRest) * min(max(r.mean-fewPatient, 0)/(manyPatient-fewPatient), 1))
	}
}

// Rest is the least time that should pass between iterations, however few inputs they have.
func (c *Core) Rest() time.Duration {
	if c.router.IsHub() {
		return max(c.Pace(), c.resting.rest)
	}
	return c.resting.rest
}
