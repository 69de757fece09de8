// Package effort counts the work on one key, in units of a few nanoseconds, and says when it must stop.
//
// Invariant: whether a search is exhausted depends only on the work charged to it, never on what a load has left to catch up on.
// All other work counts only towards the supervisor's next question, which changes no verdict.
package effort

import (
	"math"

	"rove.example/rove/internal/engine/rules"
)

const (
	// Search is what a search may use past the promised sizes, or for a mark: enough to test 10,000 events with CEL, twice.
	Search = 4_000_000
	// Reduced replaces it once searches have shown that they need more.
	Reduced = 200_000
	// Candidate is the work of trying a fact, apart from its checks.
	Candidate = 4
	// Record is that of writing a record, or of taking in an edge.
	Record = 16
)

// Meter is the account of one monitor.
type Meter struct {
	// Evaluator charges its own work.
	Evaluator rules.Evaluator

	limit  int64 // of what is charged
	visits int64
	// goOn, if set, is asked once the total passes askAt.
	goOn      func() bool
	askAt     int64
	abandoned bool
}

// Restart forgets the supervisor, and that the work was abandoned.
func (m *Meter) Restart() { m.goOn, m.abandoned = nil, false }

// Supervise has goOn asked after each fraction of a millisecond's work. It may be nil.
func (m *Meter) Supervise(goOn func() bool) {
	if m.Evaluator.Stopped == nil {
		m.Evaluator.Stopped = m.Stopped
	}
	m.goOn, m.askAt = goOn, m.Total()+rules.SupervisedWork
}

// Charge counts work against the search in hand.
func (m *Meter) Charge(n int) { m.Evaluator.Work += int64(n) }

// Charged is the sum of that.
func (m *Meter) Charged() int64 { return m.Evaluator.Work }

// Visit counts work that no limit applies to.
func (m *Meter) Visit(n int) { m.visits += int64(n) }

// Visited is the sum of that.
func (m *Meter) Visited() int64 { return m.visits }

// Total is all work, and follows time closely.
func (m *Meter) Total() int64 { return m.Evaluator.Work + m.Evaluator.Read + m.visits }

// Excuse takes back the charges since Charged gave some sum. A monitor that was just loaded has all to catch up on.
func (m *Meter) Excuse(since int64) {
	m.Evaluator.Read, m.Evaluator.Work = m.Evaluator.Read+m.Evaluator.Work-since, since
}

// Allow begins a search that may be charged so much.
func (m *Meter) Allow(n int64) { m.limit = m.Evaluator.Work + n }

// AllowAll begins one with no limit.
func (m *Meter) AllowAll() { m.limit = math.MaxInt64 }

// Limited reports whether the search in hand has one.
func (m *Meter) Limited() bool { return m.limit != math.MaxInt64 }

// Exhausted reports whether it must give up.
func (m *Meter) Exhausted() bool { return m.Evaluator.Work > m.limit || m.Stopped() }

// Stopped reports whether all work must end. It asks the supervisor if that is due.
func (m *Meter) Stopped() bool { return m.Total() >= m.askAt && m.ask() }

// Abandon ends the work in hand, as a supervisor would.
func (m *Meter) Abandon() { m.abandoned, m.askAt = true, -1 }

// Abandoned reports whether the work has been ended. It asks nobody.
func (m *Meter) Abandoned() bool { return m.abandoned }

func (m *Meter) ask() (stop bool) {
	m.askAt = m.Total() + rules.SupervisedWork
	if m.abandoned || m.goOn != nil && !m.goOn() {
		m.Abandon()
	}
	return m.abandoned
}
