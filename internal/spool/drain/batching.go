package drain

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/clientproto"
)

const (
	// Batches are between minGap and maxGap apart.
	minGap, maxGap = 300 * time.Microsecond, 20 * time.Millisecond
	// After so long with none, an event is not likely to get company, and goes at once.
	idleAfter = 3 * time.Millisecond
	// gapsInAnswer is how many batches are sent in the time that a node takes to answer one.
	gapsInAnswer = 8
	// A writer is in a hurry once more than this fraction of its buffer is in use.
	hurryShare = 8
	// A drainer that shares its wake-ups goes on looking for so long after an item. That costs less than its bell.
	sharedLooksFor = time.Second / 2
	// So many items pay for one look of the drainer's that finds none.
	itemsForAPoll = 2
)

// batchInterval chooses the time between a link's batches. A write costs both ends more than the events in it,
// so the slower the node answers, the fuller the batches get. It times one item at once, as TCP does.
type batchInterval struct {
	timing bool
	number uint64 // of the timed item
	sentAt time.Duration
	took   [2]time.Duration // the last two answers
}

// sent starts to time an item, unless one is being timed.
func (p *batchInterval) sent(number uint64, now time.Duration) {
	if !p.timing {
		p.timing, p.number, p.sentAt = true, number, now
	}
}

// answered takes note of an item's answer, and returns how long that took if the item was being timed.
func (p *batchInterval) answered(number uint64, now time.Duration) (took time.Duration, timed bool) {
	if !p.timing || number != p.number {
		return 0, false
	}
	p.timing, p.took = false, [2]time.Duration{p.took[1], now - p.sentAt}
	return p.took[1], true
}

// gap goes by the quicker of the last two answers, so that one stalled key does not slow the others.
func (p *batchInterval) gap() time.Duration {
	return min(max(min(p.took[0], p.took[1])/gapsInAnswer, minGap), maxGap)
}

// pollCredit says whether items come so often that the drainer had better set its own timer. That spares Emit
// the waking of a thread, for which a busy machine may take the caller's processor. It counts items in credit.
type pollCredit int

// again takes note of a look, and reports whether to look again after the gap.
func (credit *pollCredit) again(found int, gap time.Duration) bool {
	if found == 0 {
		found = -itemsForAPoll
	}
	*credit = min(*credit+pollCredit(found), itemsForAPoll*pollCredit(1+idleAfter/gap))
	if *credit < itemsForAPoll {
		*credit = 0
	}
	return *credit > 0
}

// pace is what a writer in the same process shares with the drainer. It has no lock, so that no emit waits for one.
type pace struct {
	armed     atomic.Bool  // the timer is set
	flushing  atomic.Bool  // somebody waits for answers
	nextBatch atomic.Int64 // the earliest time to read the ring again
	nextCut   atomic.Int64 // and for an event that can decide something to cut the user's Linger short
	onBeat    atomic.Bool  // nobody waits, and the node knows that
	chime     atomic.Pointer[alarm.Alarm]
	piped     atomic.Pointer[link]
	deciding  atomic.Pointer[clientproto.TypeSet]
}

// Alert has the drainer look in time at a new event of a type, with which the ring has had so many, and has so many bytes in use.
func (s *Drainer) Alert(eventType string, events, used uint64) {
	switch p, filling := &s.pace, used > uint64(s.config.Buffer/hurryShare); {
	case s.loan.lent.Load():
		slack := gathering
		if p.deciding.Load().Has(eventType) {
			slack = 0
		}
		if s.watch(events, slack); filling {
			s.Wake()
		}
	case filling && p.onBeat.CompareAndSwap(true, false): // its timer may be far off
		s.Wake()
	case s.config.Linger > 0 && p.deciding.Load().Has(eventType) && s.now() >= time.Duration(p.nextCut.Load()):
		p.nextCut.Store(int64(s.now() + s.config.Linger))
		s.Wake()
	default:
		s.Arm()
	}
}

// Arm sees to it that the drainer looks at the ring. Setting its timer may have to wake a thread, which is a system call.
func (s *Drainer) Arm() {
	if s.loan.lent.Load() {
		s.watch(0, storeEvery+gathering)
	} else if !s.pace.armed.Load() && !s.pace.armed.Swap(true) {
		s.lookAfter(s.linger())
	}
}

func (s *Drainer) lookAfter(wait time.Duration) {
	switch chime, l := s.pace.chime.Load(), s.inRounds(); {
	case chime != nil && s.pace.onBeat.Load():
		chime.Set(wait)
	case l != nil:
		l.wanted.Store(true)
		s.config.Rounds.list(l)
	default:
		s.timer.Reset(wait)
	}
}

// keepBeat follows a look. A drainer with a process of its own gets a chime when it first goes on the beat.
func (s *Drainer) keepBeat(onBeat bool) {
	if onBeat && s.config.Rounds == nil && s.pace.chime.Load() == nil {
		s.pace.chime.Store(alarm.New(s.Wake))
	}
}

// Wake has the drainer look now, whatever becomes of its timer.
func (s *Drainer) Wake() { nudge(s.wakeup) }

func nudge(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

// stoppedTimer runs f after each Reset.
func stoppedTimer(f func()) *time.Timer {
	timer := time.AfterFunc(math.MaxInt64, f)
	timer.Stop()
	return timer
}

// sleep returns when the drainer has something to look at, or ctx has ended.
func (s *Drainer) sleep(ctx context.Context) {
	select {
	case <-s.timer.C:
	case <-s.wakeup:
	case <-ctx.Done():
	}
}

// untilBeat returns how long the ring's next events wait, if they go on the beat.
func (s *Drainer) untilBeat() (wait time.Duration, ok bool) {
	if !s.pace.onBeat.Load() || s.config.Linger != 0 {
		return 0, false
	}
	return s.beat.Wait(time.Since(alarm.Epoch))
}

// looksAgain takes note of a look at the ring, and reports whether to take the next one unasked.
func (s *Drainer) looksAgain(found int, gap time.Duration, onBeat bool) bool {
	if found > 0 {
		s.foundAt = s.now()
	}
	pays := s.pollCredit.again(found, gap) && (!onBeat || s.pace.chime.Load() == nil) // to set that wakes no thread
	return s.config.Linger == 0 && (pays || onBeat && s.config.Rounds != nil && s.now()-s.foundAt < sharedLooksFor)
}

// linger returns how long the first event of a batch waits.
func (s *Drainer) linger() time.Duration {
	if s.config.Linger > minGap && s.pace.flushing.Load() {
		return minGap
	} else if s.config.Linger != 0 {
		return s.config.Linger
	} else if wait, ok := s.untilBeat(); ok {
		return wait
	}
	wait := time.Duration(s.pace.nextBatch.Load()) - s.now()
	if wait < -idleAfter {
		return 0
	}
	return max(wait, minGap)
}
