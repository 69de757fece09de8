package thread

import (
	"runtime"
	"syscall"
	"time"
)

const (
	// A yield that takes longer than contended shows that cores are short. Where some are idle, a thread that has just been woken may still use one.
	contended = 100 * time.Microsecond
	// The caller then rests restFactor times as long, but at most longestRest, so its work always ends.
	restFactor, longestRest = 4, 20 * time.Millisecond
)

// GiveWay is for long work that nobody waits for, after every few hundred microseconds of it. It returns at once unless something else wants this core.
//
// A low priority would not do: the collector, and whoever needs a lock, would then wait for a thread that gets no turn.
func GiveWay() {
	began := time.Now()
	runtime.Gosched()
	_, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // it can't fail
	if waited := time.Since(began); waited > contended {
		time.Sleep(min(restFactor*waited, longestRest))
	}
}
