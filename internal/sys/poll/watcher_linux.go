package poll

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watcher is an epoll set.
type watcher struct {
	fd      int
	parking *parking
	events  [512]unix.EpollEvent
	ready   []readiness
	coarse  bool // the kernel waits only for whole milliseconds, as before Linux 5.11
}

func newWatcher() (*watcher, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	parking, err := newParking(fd)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &watcher{fd: fd, parking: parking}, nil
}

// descriptor is what another watcher can watch, to learn that this one has something ready.
func (w *watcher) descriptor() int { return w.fd }

func (w *watcher) close() {
	w.parking.close()
	_ = unix.Close(w.fd)
}

// rawWait does not tell the scheduler. An interrupted wait is an empty one.
func (w *watcher) rawWait(limit time.Duration) int {
	if limit > 0 && !w.coarse {
		length := unix.NsecToTimespec(int64(limit))
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(w.fd),
			uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), uintptr(unsafe.Pointer(&length)), 0, 0)
		if errno == 0 {
			return int(count)
		}
		w.coarse, limit = errno != unix.EINTR, 0
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.fd),
		uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), uintptr(milliseconds(limit)), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// set changes what fd is watched for. With no interest it is out of the set, where a hang-up would be reported for ever.
func (w *watcher) set(fd int, old, want interest) error {
	event, op := unix.EpollEvent{Fd: int32(fd)}, unix.EPOLL_CTL_MOD
	if want&readable != 0 {
		event.Events |= unix.EPOLLIN
	}
	if want&writable != 0 {
		event.Events |= unix.EPOLLOUT
	}
	switch {
	case old == want:
		return nil
	case old == 0:
		op = unix.EPOLL_CTL_ADD
	case want == 0:
		op = unix.EPOLL_CTL_DEL
	}
	return unix.EpollCtl(w.fd, op, fd, &event)
}

// wait keeps its processor if it is dedicated.
func (w *watcher) wait(limit time.Duration, dedicated bool) []readiness {
	if !dedicated && limit > 0 {
		w.parking.wait(limit)
		limit = 0
	}
	n := w.rawWait(limit)
	w.ready = w.ready[:0]
	for _, e := range w.events[:n] {
		r := readiness{fd: int(e.Fd)}
		if e.Events&^unix.EPOLLOUT != 0 {
			r.interest |= readable
		}
		if e.Events&^unix.EPOLLIN != 0 {
			r.interest |= writable
		}
		w.ready = append(w.ready, r)
	}
	return w.ready
}

// nap sleeps for less than the millisecond to which Go's timers are rounded.
func nap(d time.Duration, dedicated bool) {
	length := unix.NsecToTimespec(int64(d))
	if dedicated {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
	} else {
		_ = unix.Nanosleep(&length, nil)
	}
}

// delayAcks only saves packets, so it may fail. Like transfer, it does not tell the scheduler.
func delayAcks(fd int) {
	var quick int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&quick)), unsafe.Sizeof(quick), 0)
}

func readSocket(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

func writeSocket(fd int, p []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL)
}

func readPipe(fd int, p []byte) (int, error) { return transfer(unix.SYS_READ, fd, p, 0) }

func writePipe(fd int) (int, error) { return transfer(unix.SYS_WRITE, fd, []byte{0}, 0) }

// transfer makes a call that can't block. It does not tell the scheduler, which
// would wake its monitor thread, and might hand this thread's work to another.
func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
