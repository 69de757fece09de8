package node

import "time"

// staleFor is how long a node that has woken is taken to need for what waits in its sockets.
const staleFor = 3 * time.Second

// waking notices a pause of the process that is long beside the retention. The requests that it reads next may be as old,
// and their senders long served elsewhere. Their keys may have expired since, so that they would not pass for repeats.
type waking struct {
	ranAt, staleUntil time.Time
}

// woke is due in each iteration. It reports whether such a pause has just ended.
func (w *waking) woke(now time.Time, retention time.Duration) bool {
	last := w.ranAt
	w.ranAt = now
	// Only the wall clock runs while a machine is suspended.
	if last.IsZero() || retention == 0 || max(now.Sub(last), now.Round(0).Sub(last.Round(0))) < retention/2 {
		return false
	}
	w.staleUntil = now.Add(staleFor)
	return true
}

// stale reports whether events that come in this iteration must be refused.
func (w *waking) stale() bool { return w.ranAt.Before(w.staleUntil) }
