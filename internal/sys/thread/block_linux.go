package thread

import (
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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

// Read waits for some bytes of a descriptor that blocks. They must lie in the heap.
func Read(fd uintptr, b []byte) error {
	for {
		if _, errno := block(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0); errno != syscall.EINTR {
			return errorOf(errno)
		}
	}
}

// Watch is the arguments of a wait. It must lie in the heap.
type Watch struct {
	fd   unix.PollFd
	left unix.Timespec
}

// Await reports whether a descriptor could be read, or has failed, within a limit.
func (w *Watch) Await(fd uintptr, limit time.Duration) bool {
	w.fd, w.left = unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(limit))
	for {
		if n, errno := block(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&w.fd)), 1, uintptr(unsafe.Pointer(&w.left)), 0); errno != syscall.EINTR {
			return n != 0
		}
	}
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
