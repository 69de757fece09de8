// Package durable keeps the small files with which a command goes on after a crash.
package durable

import (
	"errors"
	"os"
	"syscall"
)

// ErrLocked means that another process has a lock.
var ErrLocked = errors.New("it is locked")

// Lock is held until it is released, or the process ends.
type Lock struct{ file *os.File }

// TakeLock takes the one that a file stands for.
func TakeLock(path string) (*Lock, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if file.Close(); errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, err
	}
	return &Lock{file}, nil
}

// Release unlocks the file first, since a process that is being started shares its lock for a moment.
func (l *Lock) Release() {
	_ = syscall.Flock(int(l.file.Fd()), syscall.LOCK_UN) // if that fails, closing does it soon enough
	l.file.Close()
}

// Replace leaves the old file or the new one after a crash.
func Replace(path string, text []byte) error {
	if err := Write(path+".next", os.O_TRUNC, text); err != nil {
		return err
	}
	return os.Rename(path+".next", path)
}

// Write opens a file with one more flag, and syncs what it writes.
func Write(path string, flag int, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// SyncDir makes a directory's names outlast a crash.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
