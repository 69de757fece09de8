package client

import (
	"context"
	"math"
	"time"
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
	// So many items pay for one look of the sender's that finds none.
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

// fillTime tells how long the client takes to emit a full batch.
type fillTime struct {
	took, since time.Duration
	items       int
}

// note takes the count of a look at the intake.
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

// pollCredit says whether items come so often that the sender had better set its own timer. That spares Emit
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

// allowLinger takes up a node's offer, unless someone waits for answers, or the user has chosen a wait.
func (s *sender) allowLinger(offered time.Duration, deferrable bool) {
	if !deferrable || s.options.Linger != 0 {
		offered = 0
	}
	if linger := &s.intake.linger; linger.Load() != int64(offered) {
		linger.Store(int64(offered))
	}
}

// alert has the sender look at a new item in time.
func (c *Client) alert(decides bool) {
	in := &c.intake
	lingers := in.linger.Load() != 0
	switch urgent := decides || lingers && in.events.used.Load() > in.events.limit/lingerShare; {
	case urgent && c.rush():
	case urgent && lingers: // its timer is far off
		c.wake()
	default:
		c.arm()
	}
}

// arm sees to it that the sender looks at the intake. Setting its timer may have to wake a thread, which is a system call.
func (c *Client) arm() {
	if !c.intake.armed.Load() && !c.intake.armed.Swap(true) {
		c.timer.Reset(c.linger())
	}
}

// rush has the sender look now, and reports whether it will. It does that once in a gap at most, so a busy client still has batches.
func (c *Client) rush() bool {
	in := &c.intake
	if in.rushed.Load() || c.now() < time.Duration(in.nextRush.Load()) {
		return false
	}
	in.rushed.Store(true)
	c.wake()
	return true
}

// wake has the sender look now, whatever becomes of its timer.
func (c *Client) wake() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

// stoppedTimer runs f after each Reset.
func stoppedTimer(f func()) *time.Timer {
	timer := time.AfterFunc(math.MaxInt64, f)
	timer.Stop()
	return timer
}

// sleep returns when the sender has something to look at, or ctx has ended.
func (c *Client) sleep(ctx context.Context) {
	select {
	case <-c.timer.C:
	case <-c.wakeup:
	case <-ctx.Done():
	}
}

// linger returns how long the first event of a batch waits.
func (c *Client) linger() time.Duration {
	if c.options.Linger > minGap && c.intake.flushing.Load() {
		return minGap
	} else if c.options.Linger != 0 {
		return c.options.Linger
	} else if offered := c.intake.linger.Load(); offered != 0 && !c.intake.flushing.Load() {
		return time.Duration(offered)
	}
	wait := time.Duration(c.intake.nextBatch.Load()) - c.now()
	if wait < -idleAfter {
		return 0
	}
	return max(wait, minGap)
}
