package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parking has a goroutine wait for an epoll set in Go's own poller, so that it holds no thread and no processor, and the runtime's monitor can sleep.
// Go watches a second set, which has the first only during a wait. Its timer is the kernel's, since one of Go's would wake that monitor.
type parking struct {
	outer, inner, timer int
	file                *os.File
	raw                 syscall.RawConn
	events              [2]unix.EpollEvent
}

func newParking(inner int) (_ *parking, err error) {
	p := &parking{inner: inner}
	if p.outer, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	err = unix.SetNonblock(p.outer, true)
	p.file = os.NewFile(uintptr(p.outer), "parking")
	p.raw, _ = p.file.SyscallConn() // it fails only for a nil file
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	p.timer = timer
	if err = errors.Join(err, timerErr,
		unix.EpollCtl(p.outer, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(p.outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{})); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *parking) close() { _, _ = p.file.Close(), unix.Close(p.timer) }

// wait returns once the inner set has something ready, or after a limit. No call here can block or fail, so none tells the scheduler.
func (p *parking) wait(limit time.Duration) {
	p.setTimer(limit)
	p.watchInner(unix.EPOLLIN)
	_ = p.raw.Read(func(uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.outer), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		return count > 0 || errno != 0
	})
	p.watchInner(0)
}

func (p *parking) setTimer(limit time.Duration) {
	times := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(limit))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&times)), 0, 0, 0)
}

func (p *parking) watchInner(events uint32) {
	event := unix.EpollEvent{Events: events}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.outer), unix.EPOLL_CTL_MOD, uintptr(p.inner), uintptr(unsafe.Pointer(&event)), 0, 0)
}
