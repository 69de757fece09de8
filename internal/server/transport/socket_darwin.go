package transport

import "golang.org/x/sys/unix"

func setAckTimeout(fd uintptr) {
	// Where the option is missing, connections recover at TCP's own pace.
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(ackTimeout.Seconds()))
}
