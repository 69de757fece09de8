package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// doom works out which waiters have a dropped event in their past. It is built only while
// a dropped event is missing. If one arrives after all, what follows from the others is worked out again.
type doom struct {
	valid bool
	// drops and waiters say how many of each it has seen.
	drops, waiters int
	// from gives, for a source, its first event that is dropped or needs a dropped one.
	from map[int]doomed
	// dependents lists for each source the waiters that need one of its events.
	dependents [][]dependent
	todo       []doomedWaiter
}

type doomed struct {
	seq   uint64
	cause place
}

type dependent struct {
	waiter int
	needs  uint64
}

type doomedWaiter struct {
	waiter int
	cause  place
}

// drop folds a notice about an event that has not arrived.
func (m *Monitor) drop(id event.ID) {
	if m.rules.Name == event.ProcessEntity {
		m.mark(verdict.Dropped, "a process of the service "+wording.Clip(id.Source)+", has vanished, and nobody has delivered all of its ring: its last events may be lost, on any keys")
		m.raise(ended)
		return
	}
	m.mark(verdict.Dropped, "event "+wording.Name(id)+" was dropped by its sender")
	for !m.mayWait(1, len(id.Source)+recordOverhead) {
		if !m.makeRoom() {
			m.lapseNotice(id)
			return
		}
	}
	at := place{m.intern(id.Source), id.Seq}
	m.commit(appendPlace(m.begin(tagDrop), at))
	m.spreadDrops()
}

// spreadDrops closes the waiters that need a dropped event.
func (m *Monitor) spreadDrops() { m.findDoomed(true) }

// findDoomed works out which waiters need a dropped event. Unless it closes them, it stops at the first that is still open.
func (m *Monitor) findDoomed(closes bool) {
	w, d := &m.waiting, &m.waiting.doom
	if len(w.missing) == 0 || w.count == 0 {
		return
	}
	if !d.valid {
		*d = doom{valid: true, from: map[int]doomed{}, dependents: d.dependents[:0]}
	}
	for ; d.drops < len(w.drops) && !m.work.Stopped(); d.drops++ {
		m.work.Visit(effort.Record)
		if at := w.drops[d.drops]; w.isDropped(at) {
			m.condemn(at, at)
		}
	}
	for ; d.waiters < len(w.waiters) && !m.work.Stopped(); d.waiters++ {
		if x := w.waiters[d.waiters]; !x.left {
			for need, ok := (place{x.at.source, x.at.seq - 1}), true; ok; need, ok = x.edges.next(m) {
				if !m.history.isReady(need) {
					d.depend(d.waiters, need)
				}
			}
		}
	}
	for len(d.todo) > 0 && !m.work.Stopped() {
		t := d.todo[len(d.todo)-1]
		x := &w.waiters[t.waiter]
		if x.deadline != 0 && (!closes || m.putsOff()) {
			return
		}
		if d.todo = d.todo[:len(d.todo)-1]; x.deadline != 0 {
			m.closeWaiter(t.waiter, verdict.Dropped, m.blameSource(t.cause.source, "its past has event "+wording.Name(m.history.id(t.cause))+", which was dropped"))
		}
		m.condemn(x.at, t.cause)
	}
}

// needsDrop reports whether spreadDrops has just found a dropped event in a waiter's past.
func (w *waitingRoom) needsDrop(at place) bool {
	first, found := w.doom.from[at.source]
	return len(w.missing) > 0 && found && first.seq <= at.seq
}

func (d *doom) depend(waiter int, need place) {
	if first, ok := d.from[need.source]; ok && first.seq <= need.seq {
		d.todo = append(d.todo, doomedWaiter{waiter, first.cause})
	}
	d.dependents = lists.Extend(d.dependents, need.source)
	d.dependents[need.source] = append(d.dependents[need.source], dependent{waiter, need.seq})
}

// condemn notes that the event at a place, and so every later one of its source, needs cause.
func (m *Monitor) condemn(at, cause place) {
	d := &m.waiting.doom
	m.work.Visit(effort.Record)
	first, had := d.from[at.source]
	if had && first.seq <= at.seq {
		return
	}
	d.from[at.source] = doomed{at.seq, cause}
	d.dependents = lists.Extend(d.dependents, at.source)
	m.work.Visit(len(d.dependents[at.source]))
	for _, x := range d.dependents[at.source] {
		if x.needs >= at.seq && (!had || x.needs < first.seq) {
			d.todo = append(d.todo, doomedWaiter{x.waiter, cause})
		}
	}
}

// reconsider forgets what followed from the drops, one of which was false.
func (d *doom) reconsider() {
	d.drops, d.todo = 0, d.todo[:0]
	clear(d.from)
}

// closeWaiter makes a waiter's instances inconclusive. It goes on waiting, for the sake of later events.
func (m *Monitor) closeWaiter(i int, reason verdict.Reason, message string) {
	if w := &m.waiting.waiters[i]; w.trigger || w.older {
		m.recall(i)
		m.endInstances(reason, message)
	}
	m.commit(codec.Uint(m.begin(tagClose), i))
}
