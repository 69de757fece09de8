package cli

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// signalCheckMS is how often a command that waits for input looks for a signal.
const signalCheckMS = 100

// interruptible is a terminal or a pipe whose reads end with ctx. Standard input is shared with
// other programs, so it stays blocking, and has no deadlines.
type interruptible struct {
	ctx  context.Context
	file *os.File
}

func (in interruptible) Read(b []byte) (int, error) {
	for fds := []unix.PollFd{{Fd: int32(in.file.Fd()), Events: unix.POLLIN}}; in.ctx.Err() == nil; {
		if ready, err := unix.Poll(fds, signalCheckMS); ready != 0 && !errors.Is(err, unix.EINTR) {
			return in.file.Read(b)
		}
	}
	return 0, context.Cause(in.ctx)
}
