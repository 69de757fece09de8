package shard

import (
	"cmp"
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
	// A reader that is catching up holds expiry back for holdLease after each page, and for at most maxHold in all.
	holdLease, maxHold = 10 * time.Second, time.Hour
)

// expiries tells, for each outcome, whether a verdict beyond some index has expired since some time.
type expiries [verdict.NumOutcomes]staircase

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

// latest returns when a verdict beyond an index with one of these outcomes last expired, or 0.
func (x *expiries) latest(after uint64, outcomes verdict.Outcomes) (at time.Duration) {
	for outcome, steps := range x {
		for _, s := range steps {
			if s.index > after && outcomes.Has(verdict.Outcome(outcome)) {
				at = max(at, s.at)
			}
		}
	}
	return at
}

func (h *home) readExpiries() (x expiries) {
	in := codec.NewReader(h.replica.CatalogRecord(expiriesKey))
	recorded := in.Len() > 0
	for i := range x {
		switch histories := h.env.View.Histories; {
		case recorded:
			x[i] = codec.ReadList(&in, func(in *codec.Reader) step { return step{in.Uint(), time.Duration(in.Uint())} })
		case h.replica.Purged > 0 && len(histories) > 0: // format 1 kept only the index, and the upgrade began the first history
			x[i] = staircase{{h.replica.Purged, histories[0].At}}
		}
	}
	return x
}

// newestByOutcome has the index of a monitor's newest verdict of each outcome, or 0.
type newestByOutcome [verdict.NumOutcomes]uint64

func (n *newestByOutcome) add(b replica.Batch) {
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		n[v.Outcome] = max(n[v.Outcome], b.Index)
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
	if !changed {
		return
	}
	var record []byte
	for _, steps := range c.expiries {
		record = codec.AppendList(record, steps, func(b []byte, s step) []byte { return codec.Uint(codec.Uint(b, s.index), s.at) })
	}
	h.editCatalog(replica.Edits{}.Set(expiriesKey, record))
}

// expiryHold lets readers that are catching up get past the oldest verdicts. In a busy cluster
// some expire every second, so no long read would otherwise end without a loss.
type expiryHold struct{ since, until time.Duration }

func (x *expiryHold) renew(now time.Duration) {
	if now >= x.until {
		x.since = 0
	}
	x.since, x.until = cmp.Or(x.since, now), now+holdLease
}

// mayExpire reports whether monitors may be deleted now.
func (h *home) mayExpire() bool {
	x, now := h.catalog.hold, h.env.Now
	held := now < x.until && now-x.since < min(h.env.View.ShortestRetention(), maxHold)
	return !held && h.catalogIsCurrent()
}
