package core

import "time"

// Timed is a Core in a process that may be frozen at any instruction.
//
// The core must never take an input at a time from before the input came. A deadline would count from
// too early, and a peer's clock would seem ahead, which moves this node's time forward.
// So the clock is read for each input, once it is in hand, and never for a whole iteration.
type Timed struct {
	core  *Core
	clock func() time.Duration
}

// NewTimed is New on the process's monotonic clock.
func NewTimed(cfg Config, clock func() time.Duration) (Timed, error) {
	c, err := New(cfg, clock())
	return Timed{c, clock}, err
}

// Enter returns the core at the present time, for one input that has already arrived.
func (t Timed) Enter() *Core {
	t.core.Advance(t.clock())
	return t.core
}

// Peek returns the core as it is, for reading. A callback from the core may use it.
func (t Timed) Peek() *Core { return t.core }
