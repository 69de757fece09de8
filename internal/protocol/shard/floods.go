package shard

import (
	"time"

	"rove.example/rove/internal/protocol/replica"
)

// floodSpacing is the least time between two of a node's portions that go on with a flood.
const floodSpacing = retryAfter

// floods paces the keys that have more verdicts due than one portion holds. Each may have millions, and no sender
// waits for them, so nothing else would keep them from taking the node's loop and disk. They take turns.
type floods struct {
	turns map[string]time.Duration // when each key may go on
	last  time.Duration            // the latest of those
}

// rests reports whether a key must wait for its turn.
func (f *floods) rests(key string, now time.Duration) bool { return now < f.turns[key] }

// queue gives a key the next turn.
func (f *floods) queue(key string, now time.Duration) {
	if now >= f.last {
		f.turns, f.last = map[string]time.Duration{}, now
	}
	f.last += floodSpacing
	f.turns[own(key)] = f.last
}

// settleInTurn fires a key's deadlines up to a time, unless it is a flood that must wait.
func (h *home) settleInTurn(key string, rec *replica.Record, through time.Duration) {
	if h.set.floods.rests(key, h.env.Now) {
		return
	}
	end, fit := h.replica.End(), true
	if h.dueEdition(key, rec) != 0 {
		*rec, fit = h.current(key)
	}
	if settled := fit && h.settle(key, rec, through); !settled && h.replica.End() == end {
		return
	}
	if left := h.replica.Latest(key).Deadline; left != 0 && left <= through {
		h.set.floods.queue(key, h.env.Now)
	}
}
