package monitor

import "rove.example/rove/internal/base/limits"

// The limits of one key. All lie well past 10,000 events from 1,000 sources.
const (
	maxSources = 1 << 16
	// maxKnownSources also counts those that came past maxSources, whose events have lapsed. Cuts retire them long before they are so many.
	maxKnownSources = 4 * maxSources
	// maxWaiting bounds unready events and notices of drops together.
	maxWaiting = 1 << 16
	maxSteps   = 1 << 17
	// maxWords bounds the memory for the steps' sets to 128 MiB: about 46,000 facts, which is more than usualCuts leave.
	maxWords = 1 << 24
	// maxOpen bounds the open instances, which take a byte of the state each.
	maxOpen = 3_000_000

	// A state may use promisedBytes for its first promisedEvents, and maxBytes after them.
	// Garbage adds at most a fifteenth, and two such states still fit the queue to a peer.
	promisedEvents = 10_000
	promisedBytes  = limits.StateBytes
	maxBytes       = 7 << 20
	// maxPieceBytes bounds the pieces after the first promisedEvents.
	maxPieceBytes = 640 << 20

	// Once a state has largeState bytes, it keeps of each new value only what the rules need,
	// and a part of an event that has more than inlineBytes becomes a piece.
	largeState  = 128 << 10
	inlineBytes = 128
	// inlineTerms takes the place of inlineBytes for an event's results of guards, one for each term of its type.
	inlineTerms = 512

	// recentDigests is how many of the latest events have their digests in the state.
	recentDigests = 256
)

var usualCuts = CutSizes{Recent: promisedEvents, Idle: 1000, Facts: 12_000, Open: 14_000, Gaps: 2000}

// Load gives up buffers of more than largeMemory bytes when it is given a state under smallState.
const (
	largeMemory = 8 << 20
	smallState  = 4 << 10
)

// largeLog is the size from which a log grows by doubling.
const largeLog = 1 << 20

// fileHoldBytes is the room of a file's holds, which none leaves before its end. No node stores or sends them, so they take none of the state's.
const fileHoldBytes = maxLog / 4

// size is how much of its room the state uses.
func (m *Monitor) size() int {
	size := len(m.log) - m.garbage
	if m.setting == InFile {
		size -= min(m.doubts.heldBytes, fileHoldBytes)
	}
	return size
}

// fits reports whether the state has room for n more bytes.
func (m *Monitor) fits(n int) bool {
	size := m.size() + n
	return size <= m.history.room*maxBytes && m.pieces.Bytes()/m.history.room <= maxPieceBytes || m.events <= promisedEvents && size <= promisedBytes
}

// mayWait reports whether there is room for one more unready event, with so many new sources and bytes.
// Those leave some for the events that are ready or lapse, which are what brings the next cut.
func (m *Monitor) mayWait(sources, bytes int) bool {
	if m.events > promisedEvents && m.waiting.bytes > maxBytes/2 {
		bytes += maxBytes / 8
	}
	return m.waiting.size() < maxWaiting && (sources == 0 || len(m.history.sources)+sources <= maxSources*7/8) && m.fits(bytes)
}
