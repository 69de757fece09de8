package store

import (
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// bell wakes one goroutine, which waits in a read of a pipe. So the kernel wakes just
// its thread. A channel has the scheduler wake two, and one of them sleep once more.
type bell struct {
	pipe    [2]int
	bytes   [2]byte // one for each end
	state   atomic.Int32
	yielded time.Time
}

// yieldEvery keeps the waiter under the 10 ms after which the runtime takes a goroutine's
// processor by force. Each time that it does, its monitor thread wakes fifty times in a row.
const yieldEvery = 6 * time.Millisecond

// The states of a bell.
const (
	quiet int32 = iota
	rung
	awaited
)

func (b *bell) open() error {
	if err := unix.Pipe(b.pipe[:]); err != nil {
		return err
	}
	unix.CloseOnExec(b.pipe[0])
	unix.CloseOnExec(b.pipe[1])
	return nil
}

// ring never blocks, since the pipe holds at most one byte.
func (b *bell) ring() error {
	if b.state.Swap(rung) != awaited {
		return nil
	}
	return passByte(unix.Write, b.pipe[1], b.bytes[1:])
}

// wait returns once ring has been called since it last returned.
func (b *bell) wait() (err error) {
	if time.Since(b.yielded) >= yieldEvery {
		runtime.Gosched()
		b.yielded = time.Now()
	}
	if b.state.CompareAndSwap(quiet, awaited) {
		err = passByte(unix.Read, b.pipe[0], b.bytes[:1])
	}
	b.state.Store(quiet)
	return err
}

func (b *bell) close() { _, _ = unix.Close(b.pipe[0]), unix.Close(b.pipe[1]) }

func passByte(call func(int, []byte) (int, error), fd int, one []byte) error {
	for {
		if _, err := call(fd, one); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
