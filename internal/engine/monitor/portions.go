package monitor

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// One event or one deadline can decide thousands of instances, whose verdicts need not fit a frame.
// So a caller may take them in portions. What is left undone follows from the state, and any later Fold of
// the same event goes on with it.

const (
	// verdictOverhead is about the size of a verdict without its texts.
	verdictOverhead = 32
	// expiryWork is what one Expire spends on waiters, however few verdicts they have.
	expiryWork = 4_000_000
	// atOnce is the deadline of an instance that is answered, and waits only for room for its verdict.
	atOnce time.Duration = 1
)

// Portion makes Fold, Expire and Needs stop early once their verdicts, and the pieces that they
// have had the cache read, take so many bytes. It holds until the next Load.
func (m *Monitor) Portion(bytes int) { m.portion = bytes }

func (m *Monitor) portionFull() bool {
	return m.portion > 0 && m.out.bytes+m.pieces.ReadBytes() >= m.portion
}

// putsOff is portionFull for a caller with work in hand, which it then leaves for resume.
func (m *Monitor) putsOff() bool {
	full := m.portionFull()
	m.current.putOff = m.current.putOff || full
	return full
}

// resume goes on with what an earlier Fold may have put off.
func (m *Monitor) resume() {
	if k := slices.IndexFunc(m.questions.open, question.isBookmark); k >= 0 {
		m.answer(m.waiting.waiters[m.questions.open[k].waiter].at, &event.Told{})
	} else {
		m.releaseFor(question{})
	}
}

// releaseFor admits the events that are ready, which a question may have held up.
func (m *Monitor) releaseFor(q question) {
	m.watch()
	m.releaseReady()
	if q.since != 0 && m.current.putOff && m.waiting.count > 0 && len(m.waiting.ready) > 0 && !m.work.Stopped() {
		m.leaveBookmark(q)
	}
	m.spreadDrops()
	m.Expire(atOnce)
}
