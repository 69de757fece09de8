//go:build !linux

package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// watcher uses poll(2), whose cost grows with the number of sockets.
type watcher struct {
	wanted map[int]interest
	fds    []unix.PollFd
	ready  []readiness
}

func newWatcher() (*watcher, error) { return &watcher{wanted: map[int]interest{}}, nil }

func (*watcher) descriptor() int { return -1 }

func (*watcher) close() {}

func (w *watcher) set(fd int, _, want interest) error {
	w.wanted[fd] = want
	if want == 0 {
		delete(w.wanted, fd)
	}
	return nil
}

func (w *watcher) wait(limit time.Duration, _ bool) []readiness {
	w.fds, w.ready = w.fds[:0], w.ready[:0]
	for fd, want := range w.wanted {
		entry := unix.PollFd{Fd: int32(fd)}
		if want&readable != 0 {
			entry.Events |= unix.POLLIN
		}
		if want&writable != 0 {
			entry.Events |= unix.POLLOUT
		}
		w.fds = append(w.fds, entry)
	}
	_, _ = unix.Poll(w.fds, milliseconds(limit)) // an interrupted wait is an empty iteration
	for _, entry := range w.fds {
		if entry.Revents != 0 {
			w.ready = append(w.ready, readiness{int(entry.Fd), readable | writable})
		}
	}
	return w.ready
}

func nap(d time.Duration, _ bool) { time.Sleep(d) }

func delayAcks(int) {}

func readSocket(fd int, p []byte) (int, error) { return unix.Read(fd, p) }

func writeSocket(fd int, p []byte) (int, error) { return unix.Write(fd, p) }

func readPipe(fd int, p []byte) (int, error) { return unix.Read(fd, p) }

func writePipe(fd int) (int, error) { return unix.Write(fd, []byte{0}) }
