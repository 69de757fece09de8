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
	raw, err := in.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	for readable := false; in.ctx.Err() == nil; {
		err := raw.Control(func(fd uintptr) {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, signalCheckMS)
			readable = ready != 0 && !errors.Is(err, unix.EINTR)
		})
		if err != nil || readable {
			return in.file.Read(b)
		}
	}
	return 0, context.Cause(in.ctx)
}
