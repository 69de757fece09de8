package poll

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// porch is a gate that Go's poller watches. Its timer is the kernel's, since each of Go's would wake the runtime's monitor.
type porch struct {
	watch  *watcher
	gate   *gate
	file   *os.File
	raw    syscall.RawConn
	timer  int
	ringAt time.Time
}

func (w *watcher) newPorch() (*porch, error) {
	gate, err := w.newGate()
	if err != nil {
		return nil, err
	}
	p, blocks := &porch{watch: w, gate: gate}, unix.SetNonblock(gate.fd, true)
	p.file = os.NewFile(uintptr(gate.fd), "epoll")
	p.raw, _ = p.file.SyscallConn() // it fails only for no file
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		err = unix.EpollCtl(w.fd, unix.EPOLL_CTL_ADD, p.timer, &unix.EpollEvent{Fd: int32(p.timer), Events: unix.EPOLLIN | unix.EPOLLET})
	}
	if err = errors.Join(err, blocks, p.file.SetReadDeadline(time.Time{})); err != nil { // the last fails unless Go's poller has it
		p.close()
		return nil, err
	}
	return p, nil
}

// use begins or ends a run of waits.
func (p *porch) use(used bool) {
	if p.gate.set(used); !used { // the loop will keep this thread, so others must take over Go's poller and watch the processors
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		runtime.Gosched()
	}
}

// wait may end up to a millisecond late.
func (p *porch) wait(limit time.Duration) (ready []readiness) {
	end := time.Now().Add(limit)
	if late := p.ringAt.Sub(end); late < 0 || late > time.Millisecond {
		const slack = time.Millisecond / 10
		p.ringAt = end.Add(slack)
		_ = unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(limit + slack))}, nil) // its arguments are valid
	}
	_ = p.raw.Read(func(uintptr) bool { // only close could fail it
		ready = p.watch.wait(0, true)
		return len(ready) > 0 || !time.Now().Before(end)
	})
	return slices.DeleteFunc(ready, func(r readiness) bool { return r.fd == p.timer })
}

func (p *porch) close() { _, _ = p.file.Close(), unix.Close(p.timer) }
