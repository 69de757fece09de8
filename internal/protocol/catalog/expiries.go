package catalog

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// expiriesKey is the record of the expiries.
const expiriesKey = "E"

// maxSteps bounds a staircase. Beyond it, a reader may be told of a loss that was not its own.
const maxSteps = 16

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

// LostAt returns when a verdict beyond an index that a reader wants last expired, or 0.
func (c *Catalog) LostAt(after uint64, mark *peerproto.Bookmark) time.Duration {
	if after >= c.log.NewestExpired() {
		return 0
	}
	c.load()
	return c.expiries.latest(after, mark)
}

func readExpiries(log Log, view *cluster.View) (x expiries) {
	in := codec.NewReader(log.CatalogRecord(expiriesKey))
	for i := range x {
		switch histories := view.Histories; {
		case in.Len() > 0:
			x[i] = codec.ReadList(&in, func(in *codec.Reader) step { return step{in.Uint(), time.Duration(in.Uint())} })
		case i >= liveOnly: // formats before the fifth did not tell them apart
			x[i] = slices.Clone(x[i-liveOnly])
		case log.NewestExpired() > 0 && len(histories) > 0: // format 1 kept only the index, and the upgrade began the first history
			x[i] = staircase{{log.NewestExpired(), histories[0].At}}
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
func (c *Catalog) recordExpiry(newest newestByOutcome) {
	changed := false
	for outcome, index := range newest {
		if index > c.closed {
			c.closeBlock() // or the next home could not count them
		}
		if index > 0 && c.expiries[outcome].add(step{index, c.env.Now}) {
			changed = true
		}
	}
	if changed {
		c.expiries.write(c.log)
	}
}

func (x *expiries) write(log Log) {
	var record []byte
	for _, steps := range x {
		record = codec.AppendList(record, steps, func(b []byte, s step) []byte { return codec.Uint(codec.Uint(b, s.index), s.at) })
	}
	edit(log, replica.Edits{}.Set(expiriesKey, record))
}

// RewindExpiries is for a shard that enters a history, where cluster time may have gone back. A new reading
// would begin at the time of an expiry that lies ahead, and miss every loss until then.
func RewindExpiries(log Log, e *env.Env) {
	x, changed := readExpiries(log, e.View), false
	for _, steps := range x {
		for i := range steps {
			if steps[i].at > e.Now {
				steps[i].at, changed = e.Now, true
			}
		}
	}
	if changed {
		x.write(log)
	}
}
