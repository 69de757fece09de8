package poll

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/sys/thread"
)

// gate is an epoll set round a watcher's. It is opened and shut without waking the thread that waits at it.
type gate struct {
	fd, watcher int
	event       unix.EpollEvent
}

// newGate returns one that is shut.
func (w *watcher) newGate() (*gate, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, w.fd, &unix.EpollEvent{}); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &gate{fd: fd, watcher: w.fd}, nil
}

func (d *gate) set(open bool) {
	var event unix.EpollEvent
	if open {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(d.fd, unix.EPOLL_CTL_MOD, d.watcher, &event) // a change takes no memory, so it can't fail
}

// wait returns when the gate is open and the watcher has something ready, or the time is up. It may return sooner.
func (d *gate) wait(milliseconds int) {
	_, _ = thread.Block(unix.SYS_EPOLL_PWAIT, uintptr(d.fd), uintptr(unsafe.Pointer(&d.event)), 1, uintptr(milliseconds))
}

func (d *gate) close() { _ = unix.Close(d.fd) }
