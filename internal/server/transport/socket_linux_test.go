package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsGiveUpOnUnacknowledgedData(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	a, b := start(t, Config{}), start(t, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	dialled := dial(t, listener.Addr().String())
	accepted, err := listener.Accept()
	must(err)

	// A handshake takes the descriptor away, so look at each socket through another.
	var copies []int
	for _, conn := range []net.Conn{dialled, accepted} {
		raw, err := conn.(*net.TCPConn).SyscallConn()
		must(err)
		must(raw.Control(func(fd uintptr) {
			copied, err := unix.Dup(int(fd))
			must(err)
			copies = append(copies, copied)
			t.Cleanup(func() { _ = unix.Close(copied) })
		}))
	}
	go b.admit(accepted)
	l, err := a.handshake(dialled, b.Addr())
	must(err)
	l.serve(func(error) {})
	for i, fd := range copies {
		if millis, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); err != nil || int64(millis) != ackTimeout.Milliseconds() {
			t.Errorf("end %d: the timeout is %d ms: %v", i, millis, err)
		}
	}
}
