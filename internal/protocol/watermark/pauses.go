package watermark

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

// readingTicks is for how many ticks a node must run to read what has gathered in its sockets.
const readingTicks = 12

// ticks has the times of a node's latest ticks, the newest first. Events that come in a gap between them wait
// in sockets, where the core can't see them, and its first inputs after the gap may well be others.
type ticks [readingTicks]time.Duration

func (t *ticks) note(now time.Duration) {
	copy(t[1:], t[:])
	t[0] = now
}

// readThrough is the start of the earliest recent gap, or else now. The slack for clocks covers a short one, or all but its excess.
func (t *ticks) readThrough(now time.Duration) time.Duration {
	through, next := now, now
	for _, at := range t {
		if at == 0 {
			break
		}
		if gap := next - at; gap > limits.LateTick {
			through = at
		} else {
			through = min(through, now-gap+clockDrift)
		}
		next = at
	}
	return through
}
