package alarm

import (
	"os"
	"syscall"
	"time"
	"unsafe"
)

// kernelTimer is a timerfd. Its calls can't block, so they don't tell the scheduler.
type kernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

// newKernelTimer returns nil if the system gives none.
func newKernelTimer(ring func()) *kernelTimer {
	const monotonic = 1
	fd, _, errno := syscall.RawSyscall(syscall.SYS_TIMERFD_CREATE, monotonic, syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if errno != 0 {
		return nil
	}
	k := &kernelTimer{file: os.NewFile(fd, "alarm")}
	k.raw, _ = k.file.SyscallConn() // it fails only for a nil file
	go func() {
		var count [8]byte
		_ = k.raw.Read(func(fd uintptr) bool { // it ends with the file
			if _, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), uintptr(len(count))); errno == 0 {
				ring()
			}
			return false
		})
	}()
	return k
}

func (k *kernelTimer) set(wait time.Duration) {
	times := [2]syscall.Timespec{1: syscall.NsecToTimespec(int64(max(wait, 1)))}
	_ = k.raw.Control(func(fd uintptr) { // both fail only after close
		_, _, _ = syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
	})
}

func (k *kernelTimer) close() { _ = k.file.Close() }
