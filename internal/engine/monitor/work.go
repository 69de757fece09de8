package monitor

import (
	"math"

	"rove.example/rove/internal/engine/rules"
)

// The work of matching is counted in units of a few nanoseconds.
const (
	// searchWork is what a search may use past the promised sizes, or for a mark:
	// enough to test 10,000 events with CEL, twice.
	// reducedWork replaces it once searches have shown that they need more.
	searchWork  = 4_000_000
	reducedWork = 200_000
	// supervisedWork is what is done between two questions to a supervisor.
	supervisedWork = rules.SupervisedWork
	// fillsPerEdge is how many rows of a table take as long as one edge of an event.
	fillsPerEdge = 4
	// The work of writing a record, reading an edge of one, and finding an event's former digests, for each of its bytes.
	recordWork, edgeReadWork, digestWork = 16, 2, 8
	// rowWork is that of looking for a row.
	rowWork = 64
	// indexWork is that of putting an instance in the index of its rule.
	indexWork = 4
	// shelvedBytesPerWork is how much of a piece is read from a shelf in one unit.
	shelvedBytesPerWork = 8
)

// allowSearch starts the account of a search that a verdict depends on.
// Within the promised sizes it may take as long as it needs.
func (m *Monitor) allowSearch(rule *rules.Rule) {
	if m.events <= promisedEvents {
		m.search.unbounded()
	} else {
		m.search.allow(m.flagsOf(rule)&overrun != 0)
	}
}

// allowHint starts the account of a search whose result only prunes later ones.
func (m *Monitor) allowHint(rule *rules.Rule) {
	m.search.allow(m.flagsOf(rule)&(overrun|costlyHints) != 0)
}

func (s *search) unbounded() { s.limit = math.MaxInt64 }

func (s *search) allow(reduced bool) {
	s.limit = s.evaluator.Work + searchWork
	if reduced {
		s.limit = s.evaluator.Work + reducedWork
	}
}

// excuse takes the work since some count out of the search's account. A monitor that was just loaded has all to
// catch up on, which must not change its verdict.
func (s *search) excuse(since int64) {
	s.evaluator.Read, s.evaluator.Work = s.evaluator.Read+s.evaluator.Work-since, since
}

func (s *search) exhausted() bool { return s.evaluator.Work > s.limit || s.stopped() }

// Supervise makes later Folds call goOn after each fraction of a millisecond's
// matching, and return Abandoned if it says no. goOn may be nil. It holds until the next Load.
func (m *Monitor) Supervise(goOn func() bool) {
	s := &m.search
	if s.evaluator.Stopped == nil {
		s.evaluator.Stopped = s.stopped
	}
	s.goOn, s.askAt = goOn, s.effort()+supervisedWork
}

// effort follows time more closely than work does. It includes what no limit applies to.
func (s *search) effort() int64 {
	const edgeWork = 16
	return s.evaluator.Work + s.evaluator.Read + edgeWork*s.edges + s.visits
}

func (s *search) stopped() bool { return s.effort() >= s.askAt && s.ask() }

// abandon ends the work in hand, as a supervisor would.
func (s *search) abandon() { s.abandoned, s.askAt = true, -1 }

func (s *search) ask() (stop bool) {
	s.askAt = s.effort() + supervisedWork
	if s.abandoned || s.goOn != nil && !s.goOn() {
		s.abandon()
	}
	return s.abandoned
}
