package monitor

import "time"

// One event or one deadline can decide thousands of instances, whose verdicts need not fit a frame.
// So a caller may take them in portions. What is left undone follows from the state, and any later Fold of
// the same event goes on with it.

const (
	// verdictOverhead is about the size of a verdict without its texts.
	verdictOverhead = 32
	// readOverhead is what reading a piece from a disk costs besides its bytes, in the same unit.
	readOverhead = 2 << 10
	// expiryWork is what one Expire spends on waiters, however few verdicts they have.
	expiryWork = 4_000_000
	// atOnce is the deadline of an instance that is answered, and waits only for room for its verdict.
	atOnce time.Duration = 1
)

// Portion makes Fold, Expire and Needs stop early once their verdicts, and the pieces that they
// have had the cache read, take so many bytes. It holds until the next Load.
func (m *Monitor) Portion(bytes int) { m.portion = bytes }

func (m *Monitor) portionFull() bool {
	return m.portion > 0 && m.out.bytes+m.pieces.readBytes >= m.portion
}

// putsOff is portionFull for a caller with work in hand, which it then leaves for resume.
func (m *Monitor) putsOff() bool {
	full := m.portionFull()
	m.current.putOff = m.current.putOff || full
	return full
}

// resume goes on with what an earlier Fold may have put off.
func (m *Monitor) resume() {
	m.watch()
	m.releaseReady()
	m.spreadDrops()
	m.Expire(atOnce)
}
