package drain

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// Batches are between minGap and maxGap apart.
	minGap, maxGap = 300 * time.Microsecond, 20 * time.Millisecond
	// After so long with none, an event is not likely to get company, and goes at once.
	idleAfter = 3 * time.Millisecond
	// gapsInAnswer is how many batches are sent in the time that a node takes to answer one.
	gapsInAnswer = 8
	// fullBatch is how many items are worth a write, whatever gap a node has asked for.
	fullBatch = 64
	// No event lingers while more than this fraction of the buffer is in use.
	lingerShare = 8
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

// fillTime tells how long the writer takes to emit a full batch.
type fillTime struct {
	took, since time.Duration
	items       int
}

// note takes the count of a look at the ring.
func (f *fillTime) note(found int, now time.Duration) {
	f.items += found
	if f.items >= fullBatch {
		*f = fillTime{took: (now - f.since) * fullBatch / time.Duration(f.items), since: now}
	}
}

// useOf returns how much of a gap is of use: none if items come further apart, and no more than fills a batch.
func (f *fillTime) useOf(gap, now time.Duration) time.Duration {
	took := max(f.took, now-f.since)
	if gap*fullBatch < took {
		return 0
	}
	return min(gap, took)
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
	linger    atomic.Int64 // how long events that decide nothing wait for others, or 0 for as long as the gap
	rushed    atomic.Bool  // the drainer was woken for an event that can decide something
	nextRush  atomic.Int64 // the earliest time to do that again
	deciding  atomic.Pointer[clientproto.TypeSet]
}

// allowLinger takes up a node's offer, unless someone waits for answers, or the user has chosen a wait.
func (s *Drainer) allowLinger(offered time.Duration, deferrable bool) {
	if !deferrable || s.config.Linger != 0 || !s.config.Alerts {
		offered = 0
	}
	if linger := &s.pace.linger; linger.Load() != int64(offered) {
		linger.Store(int64(offered))
	}
}

// Alert has the drainer look in time at a new event of a type, with which so many bytes of the ring are in use.
func (s *Drainer) Alert(eventType string, used uint64) {
	lingers := s.pace.linger.Load() != 0
	switch urgent := s.pace.deciding.Load().Has(eventType) || lingers && used > uint64(s.config.Buffer/lingerShare); {
	case urgent && s.rush():
	case urgent && lingers: // its timer is far off
		s.Wake()
	default:
		s.Arm()
	}
}

// Arm sees to it that the drainer looks at the ring. Setting its timer may have to wake a thread, which is a system call.
func (s *Drainer) Arm() {
	if !s.pace.armed.Load() && !s.pace.armed.Swap(true) {
		s.timer.Reset(s.linger())
	}
}

// rush has the drainer look now, and reports whether it will. It does that once in a gap at most, so a busy writer still has batches.
func (s *Drainer) rush() bool {
	p := &s.pace
	if p.rushed.Load() || s.now() < time.Duration(p.nextRush.Load()) {
		return false
	}
	p.rushed.Store(true)
	s.Wake()
	return true
}

// Wake has the drainer look now, whatever becomes of its timer.
func (s *Drainer) Wake() {
	select {
	case s.wakeup <- struct{}{}:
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

// linger returns how long the first event of a batch waits.
func (s *Drainer) linger() time.Duration {
	if s.config.Linger > minGap && s.pace.flushing.Load() {
		return minGap
	} else if s.config.Linger != 0 {
		return s.config.Linger
	} else if offered := s.pace.linger.Load(); offered != 0 && !s.pace.flushing.Load() {
		return time.Duration(offered)
	}
	wait := time.Duration(s.pace.nextBatch.Load()) - s.now()
	if wait < -idleAfter {
		return 0
	}
	return max(wait, minGap)
}
