package expiry

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// A walk reads the index's rows in portions, which grow from the least while all are due.
	leastDueRows, mostDueRows = 16, 1024
	// fetchedAhead is how many monitors it has the disk read at once, and fetchedBatches how many batches of each.
	fetchedAhead, fetchedBatches = 64, 16
)

// dueWalk is a sweep by the index. It reads only the monitors that may be past their retention, and never waits for the disk.
type dueWalk struct {
	from  string // among the rows, or "" at their end
	read  *disk.Keys
	rows  int
	line  string // that is being read
	found []dueMonitor
	// early counts the monitors that were read before their time, since the index knows that only roughly.
	early uint64
}

// dueMonitor is one that is being fetched, and then its verdicts.
type dueMonitor struct {
	key     string
	fetched int
	batch   uint64 // the next
}

// walkDue takes the walk a little further, and reports whether it has ended.
func (x *Expiry) walkDue(w *dueWalk, budget chore.Budget, visit Visit) (done bool) {
	if len(w.found) > 0 {
		x.visitFetched(w, budget, visit)
		return false
	}
	if w.from == "" {
		return true
	}
	if w.read == nil {
		w.rows = min(max(leastDueRows, 4*w.rows), mostDueRows)
		w.read = x.shard.FetchRows(w.from, w.rows)
	}
	if w.read.Done {
		budget.Spend(chore.Overhead + len(w.read.Found))
		x.takeRows(w)
	}
	return false
}

func (x *Expiry) takeRows(w *dueWalk) {
	read, skipTo := w.read, ""
	for _, row := range read.Found {
		if row < skipTo {
			continue
		}
		switch q := replica.ReadQueued(row); {
		case q.Queue == replica.CutQueue && !x.shard.Sheds(q.Name()):
		case q.Queue == replica.CutQueue || x.mayBeDue(w, &q):
			w.found = append(w.found, dueMonitor{key: q.Name()})
		default:
			skipTo = q.NextLine()
		}
	}
	w.read, w.from = nil, replica.RowsAfter(w.from, read)
	if w.from != "" && skipTo > read.Next {
		w.from, w.rows = max(w.from, skipTo), 0
	}
}

// mayBeDue reports whether a row's monitor is worth reading. An entity with a long retention has a turn only in some of the sweeps that a shorter one calls for.
func (x *Expiry) mayBeDue(w *dueWalk, q *replica.Queued) bool {
	timeouts, now, s := x.env.View.TimeoutsOfKey(q.Name()), x.env.Now, &x.sweep
	retention := timeouts.Retain
	if q.Queue == replica.IdleQueue {
		retention = timeouts.RetainIdle
	}
	if now-q.Since <= retention {
		return false
	}
	if q.Line != w.line {
		if last, swept := s.linesSwept[q.Line]; swept && last <= now && now-last < sweepPeriodFor(min(timeouts.Retain, timeouts.RetainIdle))-SweepPeriod(x.env.View) {
			return false
		}
		if s.linesSwept == nil {
			s.linesSwept = map[string]time.Duration{}
		}
		w.line, s.linesSwept[q.Line] = q.Line, now
	}
	return true
}

// visitFetched visits the monitors that are in memory by now.
func (x *Expiry) visitFetched(w *dueWalk, budget chore.Budget, visit Visit) {
	for i, more := 0, true; i < min(len(w.found), fetchedAhead) && more; i++ {
		m := &w.found[i]
		if !x.fetchDue(m) {
			continue
		}
		budget.Spend(chore.RoutineLook)
		rec := x.shard.Committed(m.key)
		if !x.PastRetention(m.key, &rec) {
			w.early++
		}
		more = visit(m.key, &rec)
		m.key = ""
	}
	w.found = slices.DeleteFunc(w.found, func(m dueMonitor) bool { return m.key == "" })
}

// fetchDue reports whether all that a monitor's expiry would read has been fetched.
func (x *Expiry) fetchDue(m *dueMonitor) bool {
	if m.fetched == 0 {
		if x.shard.Fetch(m.key) != 0 {
			return false
		}
		if rec := x.shard.Committed(m.key); x.PastRetention(m.key, &rec) {
			m.batch = rec.LastVerdict
		}
		m.fetched++
	}
	for ; m.batch != 0 && m.fetched <= fetchedBatches; m.fetched++ {
		if x.shard.FetchBatch(m.batch) != 0 {
			return false
		}
		m.batch = x.shard.Batch(m.batch).Previous
	}
	return true
}
