// Package pace has a node's one budget for work in the background: merges, copies, erasures and checks of files.
//
// Work that events cause is part of their cost. It goes at their pace in any load, so it never becomes a debt.
// All other work shares the time that the events can spare. See journal/one-budget-for-the-background.md.
package pace

import (
	"context"
	"math"
	"sync"
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// The spare time lies between these parts of a processor for each lane.
	leastShare, mostShare = 1.0 / 128, 1.0 / 2
	// It doubles in growEvery while work wants more, and halves in cutEvery while events are behind, or in fadeEvery while it is not used.
	growEvery, cutEvery, fadeEvery = 500 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// For hurryFor after they were behind, work that is due leaves out what it can do without.
	hurryFor = 2 * time.Second
	// A step that took over longestStep has waited, and not worked.
	longestStep = 10 * time.Millisecond
	// Never is the longest rest of work that nothing is owed of.
	Never time.Duration = math.MaxInt64
)

// Budget is safe for any number of goroutines. Until it is adjusted, it takes the node to be idle.
type Budget struct {
	lanes float64

	mu         sync.Mutex
	share      float64 // of a processor for each lane, or 0 while the node is idle
	spentUntil time.Time
	adjustedAt time.Time
	wanted     bool // more than there was, since then
	behindAt   time.Time
}

// NewBudget returns that of a node with so many lanes.
func NewBudget(lanes int) *Budget { return &Budget{lanes: float64(lanes)} }

// Adjust is due in each tick.
func (b *Budget) Adjust(strain disk.Strain) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	halvesIn := fadeEvery
	switch {
	case strain == disk.Idle:
		b.share, b.spentUntil = 0, time.Time{}
		return
	case strain == disk.Behind:
		halvesIn, b.behindAt = cutEvery, now
	case b.wanted || b.spentUntil.After(b.adjustedAt):
		halvesIn = -growEvery
	}
	share := leastShare
	if b.share > 0 {
		share = b.share * math.Exp2(-float64(now.Sub(b.adjustedAt))/float64(halvesIn))
	}
	b.share, b.adjustedAt, b.wanted = min(max(share, leastShare), mostShare), now, false
}

// restAfter pays for a step out of the spare time, unless that would make it rest for too long. It is hurried if that is for lack of time.
func (b *Budget) restAfter(took, least, most time.Duration) (rest time.Duration, hurried bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.share == 0 {
		return 0, false
	}
	now := time.Now()
	rest = max(b.spentUntil.Sub(now), -took) + time.Duration(float64(took)/b.share/b.lanes)
	if rest > most {
		b.wanted = true
		return most, now.Sub(b.behindAt) < hurryFor
	}
	b.spentUntil = now.Add(rest)
	return max(rest, least), false
}

// Work is done in steps of a few milliseconds, by one goroutine.
type Work struct {
	// Rested is for how long it has, in all.
	Rested time.Duration

	budget *Budget
	began  time.Time
}

// Begin starts the first step of some work.
func (b *Budget) Begin() Work { return Work{budget: b, began: time.Now()} }

// Resume starts a step anew, after the work has waited for something else.
func (w *Work) Resume() { w.began = time.Now() }

// Rest ends a step. It returns once the budget has paid for that, or the step is so old, or ctx has ended.
// It reports whether the next step should do only what it must.
func (w *Work) Rest(ctx context.Context, dueAfter time.Duration) (hurried bool) {
	took := time.Since(w.began)
	rest, hurried := w.budget.restAfter(min(took, longestStep), 0, dueAfter-took)
	w.sleep(ctx, rest)
	return hurried
}

// RestTimes ends a step of work that is promised by a time. Unless the node is idle, it rests so many times as long.
func (w *Work) RestTimes(ctx context.Context, times int) {
	took := min(time.Since(w.began), longestStep)
	rest, _ := w.budget.restAfter(took, time.Duration(times)*took, time.Duration(times)*took)
	w.sleep(ctx, rest)
}

// Prepay rests, for some time at most, for work that is yet to come, and can't be timed since it mostly waits for the disk.
func (w *Work) Prepay(ctx context.Context, cost, most time.Duration) {
	rest, _ := w.budget.restAfter(cost, 0, most)
	w.sleep(ctx, rest)
}

func (w *Work) sleep(ctx context.Context, rest time.Duration) {
	began := time.Now()
	if w.began = began; rest <= 0 {
		return
	}
	select {
	case <-time.After(rest):
	case <-ctx.Done():
	}
	w.began = time.Now()
	w.Rested += w.began.Sub(began)
}
