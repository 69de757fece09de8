package notes

import (
	"slices"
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
	if q.ended {
		return true
	}
	if q.atHome() {
		if at := n.lastHindered(q); at > q.beganAt {
			q.giveUpAt = max(q.giveUpAt, at+n.lastTry())
		}
	}
	switch {
	case n.env.Now < q.giveUpAt:
	case q.atHome(), q.done != nil:
		n.deliver(q)
	default:
		n.abandon(q)
	}
	return q.ended
}

// atHome holds also once the node has lost the shard, since it can still hear a reply.
func (q *inquiry) atHome() bool { return q.storedAt != 0 }

// hindrances are the recent times at which a reply may have been held up by a cut, or behind its writer's backlog of events.
type hindrances struct {
	cutAt    time.Duration
	backlogs []backlog // both of their times rise
}

type backlog struct{ since, seenAt time.Duration }

// note is due at each tick. It forgets what is older than a span.
func (h *hindrances) note(now, sinceRound, backlogSince, span time.Duration) {
	if sinceRound > outOfTouch {
		h.cutAt = now
	}
	h.backlogs = slices.DeleteFunc(h.backlogs, func(b backlog) bool { return now-b.seenAt > span || backlogSince != 0 && b.since >= backlogSince })
	if backlogSince != 0 {
		h.backlogs = append(h.backlogs, backlog{backlogSince, now})
	}
}

func (n *Notes) noteHindrances() {
	if now := n.env.Now; len(n.inquiries.forHomes) > 0 {
		n.hindrances.note(now, n.env.Watermarks.SinceRound(now), n.env.Watermarks.Backlog(), n.lastTry())
	}
}

// lastHindered returns the last such time for an inquiry, or 0. A backlog counts if it began before the event was stored, and not for ever.
// It holds up no reply of a connector that is not there, and waiting for those would keep the backlog alive.
func (n *Notes) lastHindered(q *inquiry) time.Duration {
	if q.missed > 0 && q.missed >= q.sent && q.open == 1 {
		return n.hindrances.cutAt
	}
	for _, b := range slices.Backward(n.hindrances.backlogs) {
		if b.since-limits.BacklogNotice <= q.storedAt {
			return max(n.hindrances.cutAt, min(b.seenAt, q.storedAt+(limits.BacklogTimeouts-1)*n.env.Pending))
		}
	}
	return n.hindrances.cutAt
}
