package notes

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

// Silence makes an event unsure for good. So only its home draws that conclusion, and only after a time in which a reply could have come.

const (
	// leastTry is how long a home asks, however long the event has waited.
	leastTry = time.Second
	// After a hindrance it goes on until each question has been repeated, and its writer's claim renewed if the timeout is that long.
	repeatedIn, renewedIn = slowestRepeat + leastTry, slowestRenewal + slowestRepeat + leastTry
	// A home that has had no round of watermarks for outOfTouch may be cut off.
	outOfTouch = 2 * time.Second
)

func (n *Notes) lastTry() time.Duration { return min(max(n.env.Pending/2, repeatedIn), renewedIn) }

// firstTry is how long a home asks at least. One that begins late has been hindered.
func (n *Notes) firstTry(storedAt time.Duration) time.Duration {
	return min(max(n.env.Now-storedAt-limits.AskAtHome, leastTry), n.lastTry())
}

// endIfDue ends an inquiry whose time is up, and reports whether it has ended.
func (n *Notes) endIfDue(q *inquiry) bool {
	now, lastTry := n.env.Now, n.lastTry()
	switch {
	case q.ended, now+lastTry < q.giveUpAt:
	case q.atHome() && n.isHindered(q):
		q.giveUpAt = now + lastTry
	case now < q.giveUpAt:
	case q.atHome(), q.done != nil:
		n.deliver(q)
	default:
		n.abandon(q)
	}
	return q.ended
}

// atHome holds also once the node has lost the shard, since it can still hear a reply.
func (q *inquiry) atHome() bool { return q.storedAt != 0 }

// isHindered reports whether a reply may be held up by a cut, or behind its writer's backlog of events.
func (n *Notes) isHindered(q *inquiry) bool {
	now, backlog := n.env.Now, n.env.Watermarks.Backlog()
	return n.env.Watermarks.SinceRound(now) > outOfTouch ||
		backlog != 0 && backlog-limits.BacklogNotice <= q.storedAt && now-q.storedAt < (limits.BacklogTimeouts-1)*n.env.Pending
}
