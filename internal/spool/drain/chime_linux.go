package drain

import (
	"os"
	"syscall"
	"time"
	"unsafe"
)

// chime is a timer of the kernel's. In a process that is otherwise asleep, one of Go's wakes a thread when it
// is set, and three more when it is due. This one wakes only its reader. See journal/beat.md.
type chime struct {
	file *os.File
	raw  syscall.RawConn
}

// newChime returns nil if the system gives none. ring is called on another goroutine, until close.
func newChime(ring func()) *chime {
	const monotonic = 1
	fd, _, errno := syscall.RawSyscall(syscall.SYS_TIMERFD_CREATE, monotonic, syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if errno != 0 {
		return nil
	}
	c := &chime{file: os.NewFile(fd, "chime")}
	c.raw, _ = c.file.SyscallConn() // it fails only for a nil file
	go func() {
		var count [8]byte
		_ = c.raw.Read(func(fd uintptr) bool { // it ends with the file
			if _, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), uintptr(len(count))); errno == 0 {
				ring()
			}
			return false
		})
	}()
	return c
}

// set reports whether the chime will ring after a wait.
func (c *chime) set(wait time.Duration) (ok bool) {
	times := [2]syscall.Timespec{1: syscall.NsecToTimespec(int64(max(wait, 1)))}
	_ = c.raw.Control(func(fd uintptr) { // it fails only after close
		_, _, errno := syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
		ok = errno == 0
	})
	return ok
}

func (c *chime) close() { _ = c.file.Close() }
