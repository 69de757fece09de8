package monitor

// The limits of one key. All lie well past 10,000 events from 1,000 sources.
const (
	maxSources = 1 << 16
	// maxWaiting bounds unready events and notices of drops together.
	maxWaiting = 1 << 16
	maxSteps   = 1 << 17
	// maxWords bounds the memory for the steps' sets to 32 MiB: about 23,000 facts.
	maxWords = 1 << 22

	// A state may use promisedBytes for its first promisedEvents, and maxBytes after them.
	// Garbage adds at most a fifteenth.
	promisedEvents = 10_000
	promisedBytes  = 22 << 20
	maxBytes       = 7 << 20

	// recentDigests is how many of the latest events are remembered well enough to see a conflict.
	recentDigests = 256
)

// The work of matching is counted in units of a few nanoseconds.
const (
	// searchWork is what each search may always use: enough to test 10,000 events with CEL, twice.
	searchWork = 3_000_000
	// spareWork is what all searches of one Fold may use on top, until the monitor has passed a limit.
	spareWork = 100_000_000
)

// Load gives up buffers of more than largeMemory bytes when it is given a state under smallState.
const (
	largeMemory = 8 << 20
	smallState  = 4 << 10
)

// fits reports whether the state has room for n more bytes.
func (m *Monitor) fits(n int) bool {
	size := len(m.log) - m.garbage + n
	return size <= maxBytes || m.events <= promisedEvents && size <= promisedBytes
}
