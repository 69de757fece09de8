package poll

import (
	"errors"
	"net"
	"os"
	"slices"

	"rove.example/rove/internal/sys/fdlimit"
)

var errBusyConn = errors.New("the connection is closed, or has bytes left to send")

// Released is an ordinary connection that a poller has given up. It may be adopted again.
type Released struct {
	net.Conn
	// Unread is what Read returns first. It must be empty for an adoption.
	Unread []byte
}

// Read implements net.Conn.
func (r *Released) Read(p []byte) (int, error) {
	if len(r.Unread) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.Unread)
	r.Unread = r.Unread[n:]
	return n, nil
}

// CloseWrite lets a server end its answer while the request is still arriving.
func (r *Released) CloseWrite() error {
	if half, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Release undoes Adopt, and copies the bytes that the handler has not used. Only Handler.Data calls it.
// If it succeeds, the handler hears nothing more. If not, the Conn is as it was.
func (c *Conn) Release(unused []byte) (*Released, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil || c.waiting() > 0 {
		return nil, errBusyConn
	}
	tcp, err := reattach(c.fd)
	if err != nil {
		return nil, err
	}
	if !c.ceiling.Admits(tcp) {
		return nil, errors.Join(fdlimit.ErrFull, tcp.Close())
	}
	c.cause, c.handler = net.ErrClosed, deaf{}
	c.finish()

	socket := Socket{TCPConn: tcp, Ceiling: c.ceiling}
	released := &Released{Conn: &socket, Unread: slices.Clone(unused)}
	if c.secure != nil {
		*c.secure.NetConn().(*Socket), released.Conn = socket, c.secure
	}
	return released, nil
}

// reattach gives the connection a second descriptor, which Go's own poller watches.
func reattach(fd int) (*net.TCPConn, error) {
	second, err := duplicate(uintptr(fd))
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(second), "socket")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// deaf is the handler of a connection that is no longer the poller's.
type deaf struct{}

func (deaf) Data(unused []byte) (int, error) { return len(unused), nil }
func (deaf) Closed(error)                    {}
