package thread

import (
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// A yield that takes longer than contended shows that cores are short. Where some are idle, a thread that has just been woken may still use one.
	contended = 100 * time.Microsecond
	// The caller then rests restFactor times as long, but at most longestRest, so its work always ends.
	restFactor, longestRest = 4, 20 * time.Millisecond
)

// Crew is goroutines with long work of one kind, which nobody waits for.
type Crew struct {
	mu        sync.Mutex
	restUntil time.Time
}

// GiveWay is due after every few hundred microseconds of that work. It returns at once unless something else wants this core.
// Otherwise the caller rests, and then takes an extra rest in turn with the crew. So those bound the work of the whole crew, whatever its size.
//
// A low priority would not do: the collector, and whoever needs a lock, would then wait for a thread that gets no turn.
func (c *Crew) GiveWay(extra time.Duration) {
	began := time.Now()
	runtime.Gosched()
	_, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // it can't fail
	if waited := time.Since(began); waited > contended {
		time.Sleep(min(restFactor*waited, longestRest) + c.queue(began.Add(waited), extra))
	}
}

// queue returns how long it is until a rest ends that follows all the earlier ones.
func (c *Crew) queue(now time.Time, rest time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if rest > 0 {
		rest += max(0, c.restUntil.Sub(now))
	}
	c.restUntil = now.Add(rest)
	return rest
}
