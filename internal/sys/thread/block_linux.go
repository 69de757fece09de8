package thread

import (
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// block makes a system call that is likely to take long, and gives the processor up first.
// The stack must not grow in between, and an argument may point only into the heap.
//
//go:nosplit
//go:norace
func block(call, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	enterBlockingCall()
	result, _, errno := syscall.RawSyscall6(call, a1, a2, a3, a4, 0, 0)
	exitCall()
	return result, errno
}

// Sleeper lets one goroutine wait for a word in the heap to change.
type Sleeper struct{ limit syscall.Timespec }

// NewSleeper returns one in the heap.
//
//go:noinline
func NewSleeper() *Sleeper { return new(Sleeper) }

const futexWait, futexWake = 128, 129 // within the process

// While waits for Wake if the word has a value, and may return early. It reports false once a limit has passed, unless that is 0.
func (s *Sleeper) While(word *atomic.Int32, value int32, limit time.Duration) (inTime bool) {
	var until *syscall.Timespec
	if limit > 0 {
		s.limit, until = syscall.NsecToTimespec(int64(limit)), &s.limit
	}
	_, errno := block(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), uintptr(unsafe.Pointer(until)))
	return errno != syscall.ETIMEDOUT
}

// Wake follows a change of the word. It does not tell the scheduler.
func (*Sleeper) Wake(word *atomic.Int32) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1) // it can't fail
}

// WriteAt writes bytes that lie in the heap to a file, and reports whether it took them all.
func WriteAt(fd uintptr, b []byte, offset int64) bool {
	if strconv.IntSize < 64 { // the offset would take two arguments
		return false
	}
	n, errno := block(syscall.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset))
	return errno == 0 && int(n) == len(b)
}

// SyncData waits until a file's bytes are on its disk.
func SyncData(fd uintptr) error {
	for {
		if _, errno := block(syscall.SYS_FDATASYNC, fd, 0, 0, 0); errno != syscall.EINTR {
			return errorOf(errno)
		}
	}
}

func errorOf(errno syscall.Errno) error {
	if errno != 0 {
		return errno
	}
	return nil
}
