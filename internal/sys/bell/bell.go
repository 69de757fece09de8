// Package bell wakes a goroutine through the kernel, which then wakes just one thread.
//
// A channel costs three sleeps when its sender goes on running, as a node's loop does: the scheduler
// wakes a thread, which naps before it may take the goroutine, and then wakes another to look for more.
package bell

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/sys/thread"
)

// The states of a bell.
const (
	quiet int32 = iota
	rung
	awaited
)

// Bell has one waiter, which keeps its thread and so needs nothing of the scheduler to go on. Any goroutine may ring it.
type Bell struct {
	state atomic.Int32
	sleep *thread.Sleeper
}

// New returns one that is quiet.
func New() *Bell { return &Bell{sleep: thread.NewSleeper()} }

// Ring never blocks.
func (b *Bell) Ring() {
	if b.state.Swap(rung) == awaited {
		b.sleep.Wake(&b.state)
	}
}

// Wait returns once Ring has been called since it last returned, or else after a limit, unless that is 0.
func (b *Bell) Wait(limit time.Duration) (rang bool) {
	thread.Yield()
	for inTime := b.state.CompareAndSwap(quiet, awaited); inTime && b.state.Load() == awaited; {
		inTime = b.sleep.While(&b.state, awaited, limit)
	}
	return b.state.Swap(quiet) == rung
}
