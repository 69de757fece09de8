package clientproto

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// quietSocket reads and writes without telling Go's scheduler, which it may since the calls never block.
// The first ordinary call in an idle process wakes the runtime's monitor thread, which then
// polls for a millisecond. That costs more than all else for an event: see journal/spacing-writes.md.
type quietSocket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is one direction's call in progress.
type transfer struct {
	sync.Mutex
	call  uintptr
	bytes []byte
	done  int
	errno syscall.Errno
	try   func(fd uintptr) bool // made once, which spares each call an allocation
}

func quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	s := &quietSocket{Conn: conn, raw: raw, in: transfer{call: syscall.SYS_READ}, out: transfer{call: syscall.SYS_WRITE}}
	s.in.try, s.out.try = s.in.attempt, s.out.attempt
	return s
}

// attempt reports false if the socket is not ready.
func (t *transfer) attempt(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
		t.done, t.errno = int(n), errno
		if errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

// run moves some of the bytes, of which there is at least one. wait is the raw connection's Read or Write.
func (t *transfer) run(name string, wait func(func(uintptr) bool) error, bytes []byte) (int, error) {
	t.bytes = bytes
	err := wait(t.try)
	t.bytes = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.done, nil
}

func (s *quietSocket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.in.Lock()
	defer s.in.Unlock()
	n, err := s.in.run("read", s.raw.Read, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s *quietSocket) Write(p []byte) (written int, err error) {
	s.out.Lock()
	defer s.out.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = s.out.run("write", s.raw.Write, p[written:])
		written += n
	}
	return written, err
}
