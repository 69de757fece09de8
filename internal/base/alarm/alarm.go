// Package alarm has the timers of a process that is mostly asleep.
//
// There, one of Go's timers wakes a thread when it is set, and up to three more when it is due. One that is put off
// still wakes a thread at the time that it had. See journal/an-idle-node.md.
package alarm

import (
	"math"
	"time"
)

// Epoch is the start of the clock that a process's timers share.
var Epoch = time.Now()

// Together returns the wait for the next multiple of an interval, at which all of a process's timers fire in one wake-up.
func Together(interval time.Duration) time.Duration { return interval - time.Since(Epoch)%interval }

// Alarm is a timer of the kernel's, if the system gives one. It wakes a thread only when it rings. Any goroutine may set it.
type Alarm struct {
	kernel *kernelTimer
	plain  *time.Timer
}

// New returns an alarm that is not set. ring is called on another goroutine, and must not block.
func New(ring func()) *Alarm {
	if kernel := newKernelTimer(ring); kernel != nil {
		return &Alarm{kernel: kernel}
	}
	return &Alarm{plain: time.AfterFunc(math.MaxInt64, ring)}
}

// Set has it ring once, after a wait, in place of any time that it had.
func (a *Alarm) Set(wait time.Duration) {
	if a.kernel != nil {
		a.kernel.set(wait)
	} else {
		a.plain.Reset(wait)
	}
}

// Close frees it. A ring may still be under way.
func (a *Alarm) Close() {
	if a.kernel != nil {
		a.kernel.close()
	} else {
		a.plain.Stop()
	}
}
