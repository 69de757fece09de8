//go:build !linux

package thread

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Read waits for some bytes of a descriptor that blocks.
func Read(fd uintptr, b []byte) error {
	for {
		if _, err := syscall.Read(int(fd), b); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// Watch is the arguments of a wait.
type Watch struct{}

// Await reports whether a descriptor could be read, or has failed, within a limit.
func (*Watch) Await(fd uintptr, limit time.Duration) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(limit.Milliseconds())+1); !errors.Is(err, syscall.EINTR) {
			return n != 0
		}
	}
}

// WriteAt writes nothing on this system.
func WriteAt(uintptr, []byte, int64) bool { return false }

// SyncData follows only a WriteAt that has written.
func SyncData(uintptr) error { return errors.ErrUnsupported }
