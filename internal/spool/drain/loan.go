package drain

import (
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/spin"
	"rove.example/rove/internal/spool/ring"
)

// A drainer in its writer's process costs that process several wake-ups in each beat. So while all is calm it lends the ring to a
// drainer outside, keeps only its stream, and sleeps. Each record puts an alarm off, by what the borrower has stored. See journal/lending-a-ring.md.
//
// Invariant: the loan is over by the time at which the lender would have called its own node late, if it had a second. It then goes on as any new drainer would.

const (
	// A ring is lent after minCalm, and after twice as long for each loan that soon ends, up to maxCalm.
	minCalm, maxCalm = time.Second, 16 * time.Second
	// A lender looks at its ring at least once in choresEvery while records come.
	choresEvery = time.Second
	// A writer of more than busyRate events a second keeps its ring: its wake-ups are a small part of its cost, and its node may need the time.
	busyRate = 250
	// maxPatience bounds the wait for a borrower. A lender times no answers, so one slow moment would set that for the whole loan.
	maxPatience = minTimeout
	// Records that are due within one dueSteps of a beat share a mark.
	dueSteps = 4
)

// Borrower is the way to a drainer of the same ring in another process.
type Borrower interface {
	// Ready reports whether there is one, and it can read all records.
	Ready() bool
	// Lend has it go on from the stored progress, with Prompt in its Config.
	Lend()
	// Stored returns the progress that it has stored, if that is whole, and the ring's end.
	Stored() (p ring.Progress, tail uint64, whole bool)
	// Recall ends any loan, and has the Ring's Next go on from a position.
	Recall(from uint64)
}

type loan struct {
	lent atomic.Bool

	// The drainer's mu guards these.
	following bool   // the lender has read for the last time
	rolled    uint64 // how far the last roll reaches

	mu                spin.Mutex
	marks             []mark
	patience          time.Duration // for an event that can decide
	ringsAt, choresAt time.Duration

	// These belong to the goroutine in Run.
	calm, since, endedAt time.Duration
	late                 bool // that is why the last one ended
	busy                 bool
	acked                uint64
	countedAt            time.Duration
}

// mark says that so many events should have their answers by a time, or else all records before a position.
type mark struct {
	due          time.Duration
	events, tail uint64
}

func (m mark) isMet(p *ring.Progress) bool {
	return m.events > 0 && p.Acked+p.Conflicts+p.Dropped >= m.events || m.events == 0 && p.Settled >= m.tail
}

// watch follows a record during a loan. events counts those in the ring, or is 0 if the record is none.
func (s *Drainer) watch(events uint64, slack time.Duration) {
	l, now := &s.loan, s.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	due := (now + l.patience + slack).Truncate(max(s.beat.Period()/dueSteps, 1))
	for i := len(l.marks) - 1; i >= max(len(l.marks)-3, 0) && events > 0; i-- {
		if m := &l.marks[i]; m.due == due && m.events > 0 {
			m.events = max(m.events, events)
			return
		}
	}
	p, tail, whole := s.config.Borrower.Stored()
	if last := len(l.marks) - 1; last >= 0 && l.marks[last].due == due && l.marks[last].events == events {
		l.marks = l.marks[:last]
	}
	l.marks = append(l.marks, mark{due, events, tail})
	if s.review(&p, whole, now); now >= l.choresAt {
		l.choresAt = now + choresEvery
		s.Wake()
	}
}

// review forgets the marks that are met, and sets the alarm for the first of the others. It reports whether that is past. The caller holds the loan's mu.
func (s *Drainer) review(p *ring.Progress, whole bool, now time.Duration) (late bool) {
	l := &s.loan
	if l.marks = slices.DeleteFunc(l.marks, func(m mark) bool { return whole && m.isMet(p) }); len(l.marks) == 0 {
		return false
	}
	first := slices.MinFunc(l.marks, func(a, b mark) int { return int(min(max(a.due-b.due, -1), 1)) }).due
	if first < l.ringsAt || first > l.ringsAt && l.ringsAt-now < 2*s.beat.Period() { // one that is far off can be put off later
		l.ringsAt = first
		s.pace.chime.Load().Set(first - now)
	}
	return first <= now
}

// lends is due at each look, and reports whether the ring is not to be read. atHome says that events go to the first node.
func (s *Drainer) lends(atHome, patient bool) bool {
	l, now := &s.loan, s.now()
	if s.config.Borrower == nil {
		return false
	}
	if span := now - l.countedAt; span >= minCalm/2 {
		acked := s.Progress().Acked
		l.busy, l.acked, l.countedAt = float64(acked-l.acked) > busyRate*span.Seconds(), acked, now
	}
	if !l.lent.Load() {
		if l.busy || !atHome || s.pace.chime.Load() == nil {
			l.since = now
		}
		// Now is enough, since any doubt's roll call takes a drainer off the beat. One that has caused this look would end the loan at once, and put the next off.
		onBeat := patient && s.pace.onBeat.Load() && !s.pace.flushing.Load()
		if !onBeat || now-l.since < max(l.calm, minCalm) || !s.config.Borrower.Ready() || !s.beginLoan(now) {
			return false
		}
	}
	s.ring.Look()
	s.follow()
	p, tail, whole := s.config.Borrower.Stored()
	l.mu.Lock()
	l.ringsAt = 0 // it may have rung for another cause
	late := s.review(&p, whole, s.now())
	many := whole && slices.ContainsFunc(l.marks, func(m mark) bool { return m.events > p.Acked+p.Conflicts+p.Dropped+deferrableItems })
	l.mu.Unlock()
	s.mu.Lock()
	urgent := s.settled() < s.wanted || tail-s.ledger.free() > uint64(s.config.Buffer/hurryShare)
	owes := s.settled() < l.rolled
	s.mu.Unlock()
	if late || many || urgent || l.busy || s.unread || !atHome || !s.config.Borrower.Ready() {
		s.recall(late)
		return false
	}
	if owes { // nothing tells of the borrower's progress
		s.timer.Reset(tick)
	}
	s.ring.Progressed() // last, since any caller of Progress may have taken the borrower's meanwhile
	s.gatherOwn()
	return true
}

// beginLoan reads the ring a last time, since only later records get marks. The lender sees to all that it has read, and the borrower repeats the open ones.
func (s *Drainer) beginLoan(now time.Duration) (begun bool) {
	if p := s.Progress(); p.Settled < p.Free { // some have moved
		return false
	}
	l := &s.loan
	l.mu.Lock()
	period := s.beat.Period() // even with one node, since the borrower may fail apart from it
	l.marks, l.choresAt, l.patience = nil, now+choresEvery, min(period+max(s.answerTimes.knownLimit(), minLate+period), maxPatience)
	l.mu.Unlock()
	l.since = now
	l.lent.Store(true)
	s.config.Borrower.Lend()
	s.readRing()
	s.mu.Lock()
	defer s.mu.Unlock()
	l.following = true
	return true
}

// follow takes the borrower's progress for the lender's own, once that has nothing open.
func (s *Drainer) follow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.loan.following || len(s.ledger.entries) > 0 || s.settled() < s.ledger.read {
		return
	}
	p, tail, whole := s.config.Borrower.Stored()
	if l := &s.ledger; whole && p.Free >= l.read && p.Free <= tail {
		l.read, l.counts, l.freed, s.tally.counted = p.Free, p.Freed, p.Freed, p.Freed.Dropped
		if s.config.From.Filtered = s.config.From.Filtered || p.Filtered; p.Losses > l.losses {
			l.losses, s.naming.sending, s.naming.reading = p.Losses, p.Losses, p.Losses
		}
		s.pace.flushing.Store(s.settled() < s.wanted)
	}
}

// recall ends a loan, if there is one.
func (s *Drainer) recall(late bool) {
	l, now := &s.loan, s.now()
	if !l.lent.Load() {
		return
	}
	s.follow()
	s.mu.Lock()
	l.lent.Store(false)
	l.following = false
	from, rolled := s.ledger.read, l.rolled
	s.mu.Unlock()
	s.config.Borrower.Recall(from)
	s.ring.Progressed() // if the borrower has just settled all, no answer follows that would end a flush
	if l.calm = min(2*max(l.calm, minCalm), maxCalm); now-l.since > 2*l.calm {
		l.calm = minCalm
	}
	l.since, l.endedAt, l.late = now, now, late
	s.pace.armed.Store(true) // a look follows
	s.Hurry(rolled)
}

// date treats an item that the borrower may have sent as this drainer's own, sent on the beat.
func (l *loan) date(it *item, period, now time.Duration) {
	if it.emitted >= l.endedAt || l.endedAt == 0 {
		return
	}
	if it.inherited = true; l.late {
		it.sentAt = min(it.emitted+period, now)
	}
}
