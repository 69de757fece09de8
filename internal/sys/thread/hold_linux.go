package thread

import (
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const futexWait, futexWake = 128, 129 // within one process

// Hold waits while a word is 1, for at most a time, which must be under 10 ms. It may return sooner.
// The goroutine keeps its thread and its processor, so Release needs nothing of the scheduler.
func Hold(word *atomic.Uint32, longest time.Duration) {
	Yield()
	timeout := syscall.NsecToTimespec(int64(longest))
	_, _, _ = syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// Release sets a word to 0, and ends a Hold on it.
func Release(word *atomic.Uint32) {
	if word.Swap(0) != 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1)
	}
}
