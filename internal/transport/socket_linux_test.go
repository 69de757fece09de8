package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsGiveUpOnUnacknowledgedData(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	pass(t, a, b, "hello")
	for _, p := range []*peer{a.peer(b.Addr()), b.peer(a.Addr())} {
		p.mu.Lock()
		var millis int
		err := p.link.socket.raw.Control(func(fd uintptr) {
			millis, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		})
		p.mu.Unlock()
		if err != nil || int64(millis) != ackTimeout.Milliseconds() {
			t.Fatalf("the timeout is %d ms: %v", millis, err)
		}
	}
}
