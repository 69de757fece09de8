package poll

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSilentConnectionDelaysItsAcknowledgementsAgain(t *testing.T) {
	p := run(t, Loop{Tick: time.Millisecond})
	l, client := serveOn(t, p, "")
	for range 2 {
		if err := unix.SetsockoptInt(l.conn.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1); err != nil {
			t.Fatal(err)
		}
		exchange(t, client, "half a line", "") // which gets no answer
		for limit := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			quick, err := unix.GetsockoptInt(l.conn.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
			if err != nil || time.Now().After(limit) {
				t.Fatalf("acknowledgements still go at once: %v", err)
			} else if quick == 0 {
				break
			}
		}
	}
}
