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
	// AsideRest is the rest of work that stands aside.
	AsideRest = 400 * time.Millisecond
)

// GiveWay is for long work that nobody waits for, after every few hundred microseconds of it. It returns at once unless something else wants this core.
// Work that is to stand aside then all but stops.
//
// A low priority would not do: the collector, and whoever needs a lock, would then wait for a thread that gets no turn.
func GiveWay(aside bool) {
	began := time.Now()
	runtime.Gosched()
	_, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // it can't fail
	if waited := time.Since(began); waited > contended {
		rest := min(restFactor*waited, longestRest)
		if aside {
			rest = AsideRest
		}
		time.Sleep(rest)
	}
}
