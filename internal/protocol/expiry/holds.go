package expiry

import (
	"slices"
	"time"

	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// holdLease is how long a reader that is behind keeps its verdicts from expiring, after its last word.
	holdLease = 10 * time.Second
	// maxHold is how long a monitor is kept past its retention for readers, unless that retention is shorter.
	maxHold = time.Hour
)

// hold keeps the verdicts beyond a reader's place from expiring. In a busy cluster some
// expire every second, so no long read would otherwise end without a loss.
type hold struct {
	reader, after uint64
	until         time.Duration
	extra         time.Duration // beyond the usual limit
}

// Hold notes a reader's place, if it is behind, or else that it needs nothing kept.
func (x *Expiry) Hold(reader, after uint64, behind bool) {
	now := x.env.Now
	x.holds = slices.DeleteFunc(x.holds, func(held hold) bool { return held.reader == reader || held.until <= now })
	if behind {
		x.holds = append(x.holds, hold{reader: reader, after: after, until: now + holdLease})
	}
}

// refusedMark is a bookmark that is behind a loss, and when it last came.
type refusedMark struct {
	mark peerproto.Bookmark
	at   time.Duration
}

// refusalMemory is how long after that it counts as a repeat.
const refusalMemory = time.Minute

// HoldPastLoss gives a reader time to come back with a cursor past a loss. Its own holds may have kept
// the verdicts up to the usual limit, where more expire at every moment.
// All readers share that margin, so a bookmark that keeps coming back gets it only once.
func (x *Expiry) HoldPastLoss(mark peerproto.Bookmark, after uint64) {
	now := x.env.Now
	x.refusals = slices.DeleteFunc(x.refusals, func(r refusedMark) bool { return now-r.at > refusalMemory })
	if i := slices.IndexFunc(x.refusals, func(r refusedMark) bool { return r.mark == mark }); i >= 0 {
		x.refusals[i].at = now
		return
	}
	x.refusals = append(x.refusals, refusedMark{mark, now})
	x.holds = append(x.holds, hold{after: after, until: now + holdLease, extra: holdLease})
}

// HeldFor returns how long a batch with some retention is kept past that for readers.
func (x *Expiry) HeldFor(index uint64, keep time.Duration) (longest time.Duration) {
	for _, held := range x.holds {
		if held.after < index && x.env.Now < held.until {
			longest = max(longest, min(keep, maxHold)+held.extra)
		}
	}
	return longest
}

// isHeld reports whether a monitor that is past its retention waits for a reader.
func (x *Expiry) isHeld(key string, rec *replica.Record) bool {
	keep := Retention(x.env.View, key, rec)
	held := x.HeldFor(rec.LastVerdict, keep)
	return held > 0 && x.env.Now-rec.Touched-keep <= held
}
