package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// maxSteps bounds a staircase. Beyond it, a reader may be told of a loss that was not its own.
	maxSteps = 16
	// holdLease is how long a reader that is behind keeps its verdicts from expiring, after its last word.
	holdLease = 10 * time.Second
	// holdGrace is how long a new home waits for the words of the last one's readers.
	holdGrace = 2 * time.Second
	// maxHold is how long a monitor is kept past its retention for readers, unless that retention is shorter.
	maxHold = time.Hour
)

// expiries tells, for each outcome, whether a verdict beyond some index has expired since some time.
// From liveOnly on it tells the same without the rules on trial.
type expiries [2 * verdict.NumOutcomes]staircase

const liveOnly = verdict.NumOutcomes

// staircase has the expiries that no other one beats in both index and time. Times rise, and indexes fall.
type staircase []step

type step struct {
	index uint64
	at    time.Duration
}

// add reports whether the staircase has changed.
func (s *staircase) add(next step) bool {
	if slices.ContainsFunc(*s, func(old step) bool { return old.index >= next.index && old.at >= next.at }) {
		return false
	}
	if n := len(*s); n > 0 { // a new home's clock may be a little behind
		next.at = max(next.at, (*s)[n-1].at)
	}
	steps := append(slices.DeleteFunc(*s, func(old step) bool { return old.index <= next.index }), next)
	if len(steps) > maxSteps {
		steps[1].index = steps[0].index
		steps = slices.Delete(steps, 0, 1)
	}
	*s = steps
	return true
}

// latest returns when a verdict beyond an index that a reader wants last expired, or 0.
func (x *expiries) latest(after uint64, mark *peerproto.Bookmark) (at time.Duration) {
	owed := x[:liveOnly]
	if mark.LiveOnly {
		owed = x[liveOnly:]
	}
	for outcome, steps := range owed {
		for _, s := range steps {
			if s.index > after && mark.Outcomes.Has(verdict.Outcome(outcome)) {
				at = max(at, s.at)
			}
		}
	}
	return at
}

func (h *home) readExpiries() (x expiries) {
	in := codec.NewReader(h.replica.CatalogRecord(expiriesKey))
	for i := range x {
		switch histories := h.env.View.Histories; {
		case in.Len() > 0:
			x[i] = codec.ReadList(&in, func(in *codec.Reader) step { return step{in.Uint(), time.Duration(in.Uint())} })
		case i >= liveOnly: // formats before the fifth did not tell them apart
			x[i] = slices.Clone(x[i-liveOnly])
		case h.replica.Purged > 0 && len(histories) > 0: // format 1 kept only the index, and the upgrade began the first history
			x[i] = staircase{{h.replica.Purged, histories[0].At}}
		}
	}
	return x
}

// newestByOutcome has the index of a monitor's newest verdict for each staircase of expiries, or 0.
type newestByOutcome [len(expiries{})]uint64

func (n *newestByOutcome) add(b replica.Batch) {
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		n[v.Outcome] = max(n[v.Outcome], b.Index)
		if live := liveOnly + int(v.Outcome); !v.Shadow {
			n[live] = max(n[live], b.Index)
		}
	}
}

// recordExpiry is due before the entry that deletes a monitor's verdicts. The catalog must be current.
func (h *home) recordExpiry(newest newestByOutcome) {
	c, changed := &h.catalog, false
	for outcome, index := range newest {
		if index > c.closed {
			h.closeBlock() // or the next home could not count them
		}
		if index > 0 && c.expiries[outcome].add(step{index, h.env.Now}) {
			changed = true
		}
	}
	if changed {
		h.writeExpiries(&c.expiries)
	}
}

func (h *home) writeExpiries(x *expiries) {
	var record []byte
	for _, steps := range x {
		record = codec.AppendList(record, steps, func(b []byte, s step) []byte { return codec.Uint(codec.Uint(b, s.index), s.at) })
	}
	h.editCatalog(replica.Edits{}.Set(expiriesKey, record))
}

// rewindExpiries is for a shard that enters a history, where cluster time may have gone back. A new reading
// would begin at the time of an expiry that lies ahead, and miss every loss until then.
func (h *home) rewindExpiries() {
	x, changed := h.readExpiries(), false
	for _, steps := range x {
		for i := range steps {
			if steps[i].at > h.env.Now {
				steps[i].at, changed = h.env.Now, true
			}
		}
	}
	if changed {
		h.writeExpiries(&x)
	}
}

// hold keeps the verdicts beyond a reader's place from expiring. In a busy cluster some
// expire every second, so no long read would otherwise end without a loss.
type hold struct {
	reader, after uint64
	until         time.Duration
	extra         time.Duration // beyond the usual limit
}

// holdFor notes a reader's place, if it is behind, or else that it needs nothing kept.
func (h *home) holdFor(reader, after uint64, behind bool) {
	c, now := &h.catalog, h.env.Now
	c.holds = slices.DeleteFunc(c.holds, func(x hold) bool { return x.reader == reader || x.until <= now })
	if behind {
		c.holds = append(c.holds, hold{reader: reader, after: after, until: now + holdLease})
	}
}

// refusedMark is a bookmark that is behind a loss, and when it last came.
type refusedMark struct {
	mark peerproto.Bookmark
	at   time.Duration
}

// refusalMemory is how long after that it counts as a repeat.
const refusalMemory = time.Minute

// holdPastLoss gives a reader time to come back with a cursor past a loss. Its own holds may have kept
// the verdicts up to the usual limit, where more expire at every moment.
// All readers share that margin, so a bookmark that keeps coming back gets it only once.
func (h *home) holdPastLoss(mark peerproto.Bookmark, after uint64) {
	c, now := &h.catalog, h.env.Now
	c.refusals = slices.DeleteFunc(c.refusals, func(r refusedMark) bool { return now-r.at > refusalMemory })
	if i := slices.IndexFunc(c.refusals, func(r refusedMark) bool { return r.mark == mark }); i >= 0 {
		c.refusals[i].at = now
		return
	}
	c.refusals = append(c.refusals, refusedMark{mark, now})
	c.holds = append(c.holds, hold{after: after, until: now + holdLease, extra: holdLease})
}

// heldFor returns how long a batch with some retention is kept past that for readers.
func (h *home) heldFor(index uint64, keep time.Duration) (longest time.Duration) {
	for _, x := range h.catalog.holds {
		if x.after < index && h.env.Now < x.until {
			longest = max(longest, min(keep, maxHold)+x.extra)
		}
	}
	return longest
}

// isHeld reports whether a monitor that is past its retention waits for a reader.
func (h *home) isHeld(key string, rec *replica.Record) bool {
	keep := h.set.retention(key, rec)
	held := h.heldFor(rec.LastVerdict, keep)
	return held > 0 && h.env.Now-rec.Touched-keep <= held
}
