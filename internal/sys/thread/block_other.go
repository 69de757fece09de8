//go:build !linux

package thread

import (
	"errors"
	"syscall"
)

// Read waits for some bytes of a descriptor that blocks.
func Read(fd uintptr, b []byte) error {
	for {
		if _, err := syscall.Read(int(fd), b); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// WriteAt writes nothing on this system.
func WriteAt(uintptr, []byte, int64) bool { return false }

// SyncData follows only a WriteAt that has written.
func SyncData(uintptr) error { return errors.ErrUnsupported }
