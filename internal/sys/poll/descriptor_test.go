package poll

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// The ceilings go by descriptors' numbers, so a connection that moved to a higher one would take the room of another kind.
func TestAnAdoptedConnectionKeepsALowDescriptor(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket, _, _ := socketUnder(conn)
	raw, _ := socket.SyscallConn()
	var before int
	if err := raw.Control(func(fd uintptr) { before = int(fd) }); err != nil {
		t.Fatal(err)
	}
	after, err := detach(socket, socket.Ceiling)
	if err != nil || after > before {
		t.Errorf("it moved from descriptor %d to %d (%v)", before, after, err)
	}
	_ = unix.Close(after)
}
