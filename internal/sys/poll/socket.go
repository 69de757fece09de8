package poll

import (
	"crypto/tls"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/sys/fdlimit"
)

// Socket is a TCP connection that a poller can take over from under TLS. Until
// then it is an ordinary connection, fit for handshakes.
type Socket struct {
	*net.TCPConn
	// Ceiling bounds the descriptors that the connection may move to.
	Ceiling fdlimit.Ceiling
	// Meter, if set, may refuse the reads before an adoption.
	Meter Meter
	conn  *Conn // once adopted
}

// Meter makes a connection's reads for it.
type Meter interface {
	Read(from io.Reader, p []byte) (int, error)
}

// errDry ends a TLS read for now. TLS takes a temporary error as harmless.
var errDry net.Error = unix.EAGAIN

// Read gives TLS what the poller has read.
func (s *Socket) Read(p []byte) (int, error) {
	if s.conn == nil && s.Meter != nil {
		return s.Meter.Read(s.TCPConn, p)
	}
	if s.conn == nil {
		return s.TCPConn.Read(p)
	}
	n := copy(p, s.conn.encrypted)
	s.conn.encrypted = s.conn.encrypted[n:]
	if n == 0 {
		return 0, errDry
	}
	return n, nil
}

// Write takes what TLS has encrypted.
func (s *Socket) Write(p []byte) (int, error) {
	if s.conn == nil {
		return s.TCPConn.Write(p)
	}
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.stage(p)
	return len(p), nil
}

// Listener accepts Sockets. It closes those past the Ceiling at once, so that their callers can try elsewhere.
type Listener struct {
	*net.TCPListener
	Ceiling fdlimit.Ceiling
	// Refused, if set, hears of each of those.
	Refused func()
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.Ceiling.Admits(conn) {
			return &Socket{TCPConn: conn, Ceiling: l.Ceiling}, nil
		}
		_ = conn.Close()
		if l.Refused != nil {
			l.Refused()
		}
	}
}

// Below reports whether a connection that a poller could adopt has its descriptor below a ceiling.
func Below(ceiling fdlimit.Ceiling, stream net.Conn) bool {
	socket := SocketOf(stream)
	return socket != nil && ceiling.Admits(socket)
}

// SocketOf returns that of a connection that a poller could adopt, or else nil.
func SocketOf(stream net.Conn) *Socket {
	if released, ok := stream.(*Released); ok {
		stream = released.Conn
	}
	socket, _, _ := socketUnder(stream)
	return socket
}

// socketUnder returns the socket that a stream is, or runs on.
func socketUnder(stream net.Conn) (*Socket, *tls.Conn, error) {
	if released, ok := stream.(*Released); ok && len(released.Unread) == 0 {
		stream = released.Conn
	}
	secure, _ := stream.(*tls.Conn)
	if secure != nil {
		stream = secure.NetConn()
	}
	if socket, ok := stream.(*Socket); ok {
		return socket, secure, nil
	}
	if tcp, ok := stream.(*net.TCPConn); ok && secure == nil {
		return &Socket{TCPConn: tcp}, nil, nil
	}
	return nil, nil, errors.New("a poller takes only TCP, or TLS over its own Socket")
}

// detach moves a connection to a descriptor that Go's own poller does not watch. That is no higher
// than the old one, unless something else takes its number first, since the ceilings go by numbers.
func detach(s *Socket, ceiling fdlimit.Ceiling) (fd int, err error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, errors.Join(err, s.Close())
	}
	controlErr := raw.Control(func(old uintptr) { fd, err = duplicate(old) })
	_ = s.Close() // the duplicate keeps the connection open
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	if other, err := duplicate(uintptr(fd)); err == nil {
		_ = unix.Close(max(fd, other))
		fd = min(fd, other)
	}
	if !ceiling.Allows(fd) {
		return 0, errors.Join(fdlimit.ErrFull, unix.Close(fd))
	}
	return fd, nil
}

func duplicate(fd uintptr) (int, error) { return unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }
