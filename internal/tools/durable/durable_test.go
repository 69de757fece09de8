package durable

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
)

// A process that is being started has a copy of every descriptor for a moment.
func TestALockIsFreeOnceItIsReleased(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	first, err := TakeLock(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := TakeLock(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("a second lock: %v", err)
	}
	inherited, err := syscall.Dup(int(first.file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(inherited)
	first.Release()
	second, err := TakeLock(path)
	if err != nil {
		t.Fatal(err)
	}
	second.Release()
}
