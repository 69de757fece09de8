package monitor

import "math"

// The limits of one key. All lie well past 10,000 events from 1,000 sources.
const (
	maxSources = 1 << 16
	// maxWaiting bounds unready events and notices of drops together.
	maxWaiting = 1 << 16
	maxSteps   = 1 << 17
	// maxWords bounds the memory for the steps' sets to 32 MiB: about 23,000 facts.
	maxWords = 1 << 22

	// A state may use promisedBytes for its first promisedEvents, and maxBytes after them.
	// Garbage adds at most a fifteenth, and two such states still fit the queue to a peer.
	promisedEvents = 10_000
	promisedBytes  = 29 << 20
	maxBytes       = 7 << 20

	// Once a state has abridgeAfter bytes, it keeps of each new value only what the rules need.
	abridgeAfter = 1 << 20
	// Past condenseAfter, it keeps at most eventRoom bytes of an event's values, so that the promised events fit.
	condenseAfter = 22 << 20
	eventRoom     = 512

	// recentDigests is how many of the latest events are remembered well enough to see a conflict.
	recentDigests = 256
)

// The work of matching is counted in units of a few nanoseconds.
const (
	// searchWork is what a search may use past the promised sizes, or for a mark:
	// enough to test 10,000 events with CEL, twice.
	// reducedWork replaces it once searches have shown that they need more.
	searchWork  = 4_000_000
	reducedWork = 200_000
	// supervisedWork is what is done between two questions to a supervisor.
	supervisedWork = 50_000
	// fillsPerEdge is how many rows of a table take as long as one edge of an event.
	fillsPerEdge = 4
)

// Load gives up buffers of more than largeMemory bytes when it is given a state under smallState.
const (
	largeMemory = 8 << 20
	smallState  = 4 << 10
)

// largeLog is the size from which a log grows by doubling.
const largeLog = 1 << 20

// fits reports whether the state has room for n more bytes.
func (m *Monitor) fits(n int) bool {
	size := len(m.log) - m.garbage + n
	return size <= maxBytes || m.events <= promisedEvents && size <= promisedBytes
}

// allowSearch starts the account of a search that a verdict depends on.
// Within the promised sizes it may take as long as it needs.
func (m *Monitor) allowSearch() {
	m.search.evaluator.Undecided = false
	if m.events <= promisedEvents {
		m.search.limit = math.MaxInt64
	} else {
		m.search.allow(m.flags&overrun != 0)
	}
}

// allowHint starts the account of a search whose result only prunes later ones.
func (m *Monitor) allowHint() { m.search.allow(m.flags&(overrun|costlyHints) != 0) }

func (s *search) allow(reduced bool) {
	if s.limit = s.evaluator.Work + searchWork; reduced {
		s.limit = s.evaluator.Work + reducedWork
	}
}

func (s *search) exhausted() bool { return s.evaluator.Work > s.limit || s.stopped() }

// Supervise makes later Folds call goOn after each fraction of a millisecond's
// matching, and return Abandoned if it says no. goOn may be nil. It holds until the next Load.
func (m *Monitor) Supervise(goOn func() bool) {
	s := &m.search
	s.goOn, s.askAt = goOn, s.effort()+supervisedWork
}

// effort follows time more closely than work does. It includes what no limit applies to.
func (s *search) effort() int64 {
	const edgeWork = 16
	return s.evaluator.Work + s.evaluator.Read + edgeWork*s.edges
}

func (s *search) stopped() bool { return s.effort() > s.askAt && s.ask() }

func (s *search) ask() (stop bool) {
	if s.abandoned = s.abandoned || s.goOn != nil && !s.goOn(); !s.abandoned {
		s.askAt = s.effort() + supervisedWork
	}
	return s.abandoned
}
