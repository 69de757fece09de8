package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestConnectionGivesUpOnUnacknowledgedData(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	conn := dial(t, b.Addr()).(*net.TCPConn)
	// The handshake takes the descriptor away, so look at the socket through another.
	file, err := conn.File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	l, err := a.handshake(conn, b.Addr())
	if err != nil {
		t.Fatal(err)
	}
	l.serve(func(error) {})
	var millis int
	var raw syscall.RawConn
	if raw, err = file.SyscallConn(); err == nil {
		err = raw.Control(func(fd uintptr) { millis, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
	}
	if err != nil || int64(millis) != ackTimeout.Milliseconds() {
		t.Fatalf("the timeout is %d ms: %v", millis, err)
	}
}
