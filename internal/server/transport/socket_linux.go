package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd uintptr, timeout time.Duration) {
	// Where the option is missing, connections recover at TCP's own pace.
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
