package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep is a short, exact sleep. In an idle process the runtime's timers round up to a millisecond.
func sleep(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); d > 0 && unix.Nanosleep(&left, &left) == unix.EINTR; { //nolint:revive // the call is the work
	}
}
