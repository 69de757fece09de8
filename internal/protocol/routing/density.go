package routing

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

// A node is dense while it has more frames than it should exchange directly. Until then they take fewer legs, and meet fewer machines that may stall.
const (
	// Frames are counted for a beat at a time. So many counts in a row must be over the limit, since a listing or a stall makes a single one.
	countsOver = 4
	// The node stays dense for denseFor after the last count that came near the limit.
	denseFor, near = time.Second, 0.8
	// Where packets are dear, a node falls behind before it reaches the limit. What it managed then is its limit while it stays dense, for up to swampedFor.
	swampedFor = time.Minute
)

// These are frames a second, both ways. A holder may have a fifth more than it would as a gateway, since each dense one adds to the others' work.
// Any other node would have far fewer.
const holderFrames, hostFrames = 1.2 * float64(2*time.Second/frameTime), 2500

// density counts the frames that could be forwarded, whichever way they take.
type density struct {
	tally
	limit         float64 // frames a second
	over, swamped int     // counts in a row
	began, until  time.Duration

	managed      float64
	managedUntil time.Duration
}

// tally is one count.
type tally struct {
	since              time.Duration
	frames, iterations int
}

// endIteration is given the most neighbours that a gateway has. A node is behind if its iterations have more than a frame to and from each.
func (d *density) endIteration(now time.Duration, degree int) {
	if d.iterations++; now < d.since+limits.Beat {
		return
	}
	rate, limit := float64(d.frames)/(now-d.since).Seconds(), d.limit
	if d.swamped++; d.frames < 2*degree*d.iterations || now < d.until {
		d.swamped = 0
	} else if d.swamped == countsOver {
		d.managed, d.managedUntil, d.began, d.until = near*rate, now+swampedFor, now, now+denseFor
	}
	if now < d.managedUntil && now < d.until {
		limit = min(limit, d.managed)
	}
	if d.over++; rate < limit {
		d.over = 0
	}
	switch {
	case now < d.until && rate >= near*limit:
		d.until = now + denseFor
	case d.over >= countsOver:
		d.began, d.until = now, now+denseFor
	}
	d.tally = tally{since: now}
}
