package ring

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"
	"unsafe"
)

const (
	tmpfsMagic = 0x01021994
	// spareShare is the part of a tmpfs that rings leave to other programs. Headers may use half of that, since a ring with none has no line.
	spareShare = 4
	// growthPause is how long a file does not try to grow after it has failed to.
	growthPause = 100 * time.Millisecond
	// These locks belong to an open file, so closing another descriptor of the same process leaves them.
	getOpenFileLock, setOpenFileLock = 36, 37
)

// files is a ring's file, mapped at its greatest size, and the socket that shows that its writer lives.
type files struct {
	stem     string
	file     *os.File
	mapped   []byte
	slots    int
	retryAt  time.Duration
	turn     bool
	mode     fs.FileMode
	listener *net.UnixListener
	open     context.Context
	hangUp   context.CancelFunc
	lineTo   func(*net.UnixConn)
	offered  chan net.Conn // as in its home
}

// createFiles leaves the file under a name that no drainer looks at.
func createFiles(h *home, stem string) (_ *files, err error) {
	header, err := h.id.header()
	if err != nil {
		return nil, err
	}
	directory := filepath.Dir(stem)
	if err := CheckDirectory(directory); err != nil {
		return nil, err
	}
	var system syscall.Statfs_t
	if syscall.Statfs(directory, &system) != nil || !hasRoom(&system, 2*spareShare, HeaderBytes) {
		return nil, fmt.Errorf("%s is over seven eighths full", directory)
	}
	f := &files{stem: stem, mode: 0o600, lineTo: h.lineTo, offered: h.offered}
	if info, err := os.Stat(directory); err == nil && info.Mode()&fs.ModeSetgid != 0 {
		f.mode = 0o660
	}
	f.open, f.hangUp = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			f.close(f.listener != nil) // or else the names may be another's
		}
	}()
	if err := f.listen(); err != nil {
		return nil, err
	}
	if f.file, err = os.OpenFile(stem+NewSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return nil, err
	}
	if h.id.OwnDrainer { // a kernel with no such locks refuses IsLocked too
		if err := syscall.FcntlFlock(f.file.Fd(), setOpenFileLock, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil && !errors.Is(err, syscall.EINVAL) {
			return nil, os.NewSyscallError("fcntl", err)
		}
	}
	if _, err := f.file.Write(header); err != nil {
		return nil, err
	}
	if f.mapped, err = syscall.Mmap(int(f.file.Fd()), 0, int(slotAt(min(h.slots, maxSlots))), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED); err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if err := f.file.Chmod(f.mode); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *files) publish() error {
	err := os.Rename(f.stem+NewSuffix, f.stem+RingSuffix)
	if err != nil {
		_ = os.Remove(f.stem + NewSuffix) // so that it is made anew
	}
	return err
}

func (f *files) removed() bool { return IsRemoved(f.file) }

// IsRemoved reports whether a file has no name any more.
func IsRemoved(file *os.File) bool {
	var stat syscall.Stat_t
	return syscall.Fstat(int(file.Fd()), &stat) == nil && stat.Nlink == 0
}

// IsLocked reports whether a writer that locks its file still has it. Anyone who can open that may ask.
func IsLocked(file *os.File) (bool, error) {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	err := syscall.FcntlFlock(file.Fd(), getOpenFileLock, &lock)
	return lock.Type != syscall.F_UNLCK, err
}

// CheckDirectory refuses all but tmpfs, since a store to any other file can wait for a disk.
func CheckDirectory(directory string) error {
	var system syscall.Statfs_t
	if err := syscall.Statfs(directory, &system); err != nil {
		return &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if system.Type != tmpfsMagic {
		return fmt.Errorf("%s is not on tmpfs", directory)
	}
	return nil
}

// listen makes the socket, whose name stays when it closes, since only a refusal shows a death. So it gets that name once it listens.
func (f *files) listen() error {
	bound := f.stem + BindSuffix
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: bound})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false)
	if err := errors.Join(os.Chmod(bound, f.mode), os.Rename(bound, f.stem+SocketSuffix)); err != nil {
		listener.Close()
		_ = os.Remove(bound) // a cleaner may have
		return err
	}
	if f.listener != nil {
		f.listener.Close()
	}
	f.listener = listener
	go f.serve(listener)
	return nil
}

func (f *files) mend() {
	if _, err := os.Lstat(f.stem + SocketSuffix); errors.Is(err, fs.ErrNotExist) {
		_ = f.listen() // the directory may be gone too
	}
}

// serve keeps each connection until either end goes, by which a drainer learns of this process's death.
func (f *files) serve(listener *net.UnixListener) {
	for {
		conn, err := listener.AcceptUnix()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(growthPause) // descriptors may have run out
		case f.offered != nil:
			select {
			case f.offered <- conn:
			case <-f.open.Done():
				conn.Close()
			}
		default:
			go func() {
				defer conn.Close()
				defer context.AfterFunc(f.open, func() { conn.Close() })()
				f.lineTo(conn)
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}
}

func (f *files) ringBell() {
	f.mapped[asleepAt] = 0
	_, _ = f.file.WriteAt(awake, asleepAt) // a loan ends if its borrower sleeps on
}

var awake = []byte{0}

// hasRoom reports whether a tmpfs can give so many bytes, and keep one part in so many free. One with no size has no limit.
func hasRoom(system *syscall.Statfs_t, parts, bytes uint64) bool {
	return system.Blocks == 0 || system.Bavail >= system.Blocks/parts+bytes/uint64(system.Bsize)
}

// grow returns nil if the file may not grow.
func (f *files) grow() []byte {
	start := slotAt(f.slots)
	if start >= int64(len(f.mapped)) || Now() < f.retryAt {
		return nil
	}
	var system syscall.Statfs_t
	if syscall.Fstatfs(int(f.file.Fd()), &system) != nil || !hasRoom(&system, spareShare, slotBytes) || syscall.Fallocate(int(f.file.Fd()), 0, start, slotBytes) != nil {
		f.retryAt = Now() + growthPause
		return nil
	}
	f.slots++
	slot := f.mapped[start : start+slotBytes]
	for at := 0; at < len(slot); at += 4096 { // so that no record waits for a page
		slot[at] = 0
	}
	return slot
}

func (f *files) close(remove bool) {
	if remove {
		_ = Remove(f.stem) // a drainer removes what stays
	}
	if f.mapped != nil {
		_ = syscall.Munmap(f.mapped)
		f.mapped = nil
	}
	f.file.Close()
	if f.listener != nil {
		f.listener.Close()
	}
	f.hangUp()
}

func networkNamespace() (inode uint64, ok bool) {
	var stat syscall.Stat_t
	err := syscall.Stat("/proc/self/ns/net", &stat)
	return stat.Ino, err == nil
}

// monotonic reads CLOCK_MONOTONIC, which package time does not show.
func monotonic() time.Duration {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
