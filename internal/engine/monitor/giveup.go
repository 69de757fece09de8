package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/model/verdict"
)

// A waiter that is closed goes on waiting, so that its flow is judged again if the missing event comes after all.
// On a long key those would pile up. So the newest have an allowance, and the others lapse. All do once a new event needs their room.

// allowance is what closed waiters may hold, or notices of drops.
type allowance struct {
	events, bytes, pieceBytes int
	// sources bounds those that they name, and begun those among them with ready events, each of which costs a cut a border.
	sources, begun int
	named          bitset.Set
}

func (m *Monitor) usualAllowance() allowance {
	return allowance{
		events: 25 * m.sizes.Gaps, bytes: maxBytes / 2, pieceBytes: maxPieceBytes / 2,
		sources: 5 * m.sizes.Gaps, begun: m.sizes.Gaps,
	}
}

func (a *allowance) name(h *history, source int) {
	if a.named.Has(source) {
		return
	}
	a.named.Add(source)
	if a.sources--; h.sources[source].ready > 0 {
		a.begun--
	}
}

func (a *allowance) overdrawn() bool {
	return min(a.events, a.bytes, a.pieceBytes, a.sources, a.begun) < 0
}

// giveUpIfDue enforces the allowance, five times from one cut to the next.
func (m *Monitor) giveUpIfDue() {
	if recent := uint64(m.sizes.Recent); m.waiting.stale() > 0 && m.events > recent && m.events%max(1, recent/10) == 0 {
		m.giveUpBeyond(m.usualAllowance())
	}
}

// makeRoom gives up all that it can, and reports whether that was anything. It leaves a few, which would not pay for the compaction.
func (m *Monitor) makeRoom() bool {
	const few = 16
	return m.waiting.stale() > m.waiting.size()/few && m.giveUpBeyond(allowance{})
}

// giveUpBeyond gives up the oldest closed waiters and notices that an allowance has no room for, and reports whether there were any.
func (m *Monitor) giveUpBeyond(a allowance) bool {
	if m.work.Abandoned() { // which may have left a cut half made
		return false
	}
	w, before := &m.waiting, m.waiting.size()
	m.findDoomed(false)
	if kept := m.oldestWithin(a); !m.work.Stopped() && !m.Lacks() {
		m.giveUpWaiters(kept)
		m.giveUpNotices(a)
	}
	if w.size() == before {
		return false
	}
	m.compact()
	m.dropNeedlessPieces()
	m.findNames()
	return true
}

// mayLapse reports whether a waiter has nothing left to wait for but its past.
func (m *Monitor) mayLapse(i int) bool {
	_, asks := m.questions.find(i)
	return !m.waiting.waiters[i].left && m.waiting.waiters[i].deadline == 0 && !asks
}

// oldestWithin returns the first waiter from which on the closed ones fit an allowance.
func (m *Monitor) oldestWithin(a allowance) int {
	for i, w := range slices.Backward(m.waiting.waiters) {
		if !m.mayLapse(i) {
			continue
		}
		a.events, a.bytes = a.events-1, a.bytes-w.size()
		for _, number := range m.piecesOf(&w) {
			if p, found := m.pieces.Find(number); found {
				a.pieceBytes -= p.Size
			}
		}
		for named, ok := w.at, true; ok; named, ok = w.edges.next(m) {
			a.name(&m.history, named.source)
		}
		if a.overdrawn() || m.work.Stopped() {
			return i + 1
		}
	}
	return 0
}

// giveUpWaiters has the closed ones before kept lapse, and with them the later closed ones that follow any that has.
func (m *Monitor) giveUpWaiters(kept int) {
	w, h := &m.waiting, &m.history
	for i, x := range w.waiters {
		if !m.mayLapse(i) {
			continue
		}
		reason, lapses := verdict.MissingEvent, i < kept
		for need, ok := x.at, len(h.lapses) > 0; ok; need, ok = x.edges.next(m) {
			if _, cause, found := h.lapsedBefore(need); found {
				reason, lapses = cause, true
			}
		}
		if !lapses {
			continue
		}
		if w.needsDrop(x.at) {
			reason = verdict.Dropped
		}
		w.leave(x.at)
		h.editLapses(x.at.source).add(x.at.seq, reason)
		m.lapsed++
	}
}

func (m *Monitor) giveUpNotices(a allowance) {
	w, h := &m.waiting, &m.history
	for _, at := range slices.Backward(w.drops) {
		if !w.isDropped(at) {
			continue
		}
		a.events--
		if a.name(h, at.source); !a.overdrawn() {
			continue
		}
		h.editLapses(at.source).addNotice(at.seq)
		delete(w.missing, at)
		m.flags |= unnamedDrops
	}
}
