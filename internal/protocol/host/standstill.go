package host

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// A suspended machine's clock may stand still, so a stamp says only that an event came no earlier. If a commit reaches its home past a
// cutoff and well past the host's time, the home sends its own time back. Held against the question, that is the most that the host can
// have been behind. A slow message looks the same, so a host asks again if that would make an answer late,
// and then counts the lesser time against its answers. See journal/bugs/clock-that-stood-still.md.

// checkArrivals holds the stamps of a monitor's waiting events against a grant's time, if it has one.
func (h *Host) checkArrivals(s *resident, m *monitor.Monitor, g *peerproto.Grant, askedAt time.Duration) {
	if g.HomeTime == 0 || askedAt == 0 || g.HomeTime < askedAt-limits.ClockBehind { // it may answer an earlier question
		return
	}
	lag := g.HomeTime - askedAt - limits.StampCredit
	for i := range s.events {
		w, e := &s.events[i], s.events[i].event()
		if w.batch.delegation != 0 || w.batch.arrived+w.batch.Age > askedAt || w.checkedBy == g.Home {
			continue
		}
		more, first := min(lag, cmp.Or(w.firstLag, lag))-max(w.lag, w.batch.behind), w.firstLag == 0
		if first && lag > 0 {
			w.firstLag = lag
		}
		switch {
		case more <= 0 || !m.MayAnswer(e) || !m.TestsStamps(e.Emitted+more) && !m.HidesStamp(e):
			w.checkedBy = g.Home
		case !first:
			w.checkedBy, w.lag = g.Home, max(w.lag, w.batch.behind)+more
			postpone(e, more)
		}
	}
}

// postpone says that an event may have been emitted so much later than was thought.
func postpone(e *event.Event, by time.Duration) { e.Emitted, e.Earlier = e.Emitted+by, e.Earlier+by }

// checkedFirst leaves out the events that came after a slow check. With them, a busy key's commits would be refused without end.
func checkedFirst(events []waiting) []waiting {
	if first := &events[0]; first.firstLag != 0 && first.checkedBy != 0 {
		if i := slices.IndexFunc(events, func(w waiting) bool { return w.checkedBy != first.checkedBy }); i > 0 {
			return events[:i]
		}
	}
	return events
}

const (
	// unnoticedStandstill is about the longest for which a home can stand still and not be replaced.
	unnoticedStandstill = time.Second
	// timeCheck is how long a node that has woken takes to hear the time, if some voter does not answer its question.
	timeCheck = limits.Heartbeat + 2*limits.Tick
)

// answerTypes spares most events a closer look. It is nil while any type may answer.
type answerTypes struct {
	names       *[]string
	timeChecked time.Duration // as in Host
}

func (h *Host) answerTypes() answerTypes { return answerTypes{h.env.AnswerTypes(), h.timeChecked} }

// stampedHere reports whether an event may be an answer, and is none of a delegation, whose home has checked it.
func (a answerTypes) stampedHere(w *waiting) bool {
	return w.batch.delegation == 0 && (a.names == nil || includes(*a.names, w.event().Type))
}

// awaitsTime reports whether a short standstill could have made an answer timely, and this node may not have heard of that yet.
func (a answerTypes) awaitsTime(m *monitor.Monitor, w *waiting, now time.Duration) bool {
	e, latest := w.event(), now+unnoticedStandstill
	return a.stampedHere(w) && now < w.batch.since+timeCheck && w.batch.since >= a.timeChecked &&
		m.MayAnswer(e) && (m.HidesStamp(e) || m.MayBeLate(latest) && m.MayTurnLate(latest)(e))
}

// putsOffForTime has such an answer wait, if this node is its home too, so that no other checks its stamp. It asks for the
// time, and looks again then and at each tick, since the answer's trigger may have come.
func (h *Host) putsOffForTime(s *resident, m *monitor.Monitor) bool {
	w := &s.events[0]
	if !h.answerTypes().awaitsTime(m, w, h.env.Now) || !h.isHome(s) {
		return false
	}
	w.asksUntil = h.env.Now + 1
	h.beginAsking(s)
	s.freePlace()
	s.dropDelegations()
	if h.env.CheckTime != nil {
		h.env.CheckTime()
	}
	return true
}

// TimeChecked says that the stamps of the events that came before a time allow for any standstill.
func (h *Host) TimeChecked(before time.Duration) {
	h.timeChecked = before
	for i := 0; i < len(h.residents.busy) && h.asking > 0; i++ {
		h.endAsking(h.residents.busy[i].resident)
	}
}

func (h *Host) isHome(s *resident) bool {
	home, _ := h.env.Route(s.shard)
	return home == h.env.Self()
}

// checkedBy returns the home that may trust the stamps of some events, or 0. A check of the newest covered the others, and a home checks delegations itself.
func checkedBy(events []waiting) cluster.NodeID {
	for _, w := range slices.Backward(events) {
		if w.batch.delegation == 0 {
			return w.checkedBy
		}
	}
	return 0
}

// ClockCaughtUp says that cluster time has just stepped forward, by more than limits.ClockBehind.
// Any event that is here may have come that much later than its stamp says, so no fold of one is sent again.
func (h *Host) ClockCaughtUp(by time.Duration) {
	h.restamp(func(e *event.Event) { postpone(e, by) }, func(w *waiting) {
		postpone(w.event(), max(min(by-w.lag, h.env.Now-w.event().Emitted), 0))
		w.lag, w.firstLag = max(w.lag-by, 0), 0
	})
}

// ClockWasAhead says that this node has just found its time to be so far ahead. Any trigger that is here may be that much older.
func (h *Host) ClockWasAhead(by time.Duration) {
	h.restamp(func(e *event.Event) { e.Earlier += by }, func(w *waiting) { w.event().Earlier += by })
}

func (h *Host) restamp(queued func(*event.Event), taken func(*waiting)) {
	for _, b := range slices.Concat(h.queue.tagged, h.queue.large.all(), h.queue.kept.all()) {
		for i := b.taken; i < len(b.Events); i++ {
			queued(&b.Events[i])
		}
	}
	for _, b := range h.residents.busy {
		for i := range b.events {
			taken(&b.events[i])
		}
		if b.phase > parked {
			h.park(b.resident)
		}
	}
}
