package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

// recordBytes caps TLS records, because the receiver keeps a buffer for the largest it has seen.
const recordBytes = 4 << 10

var errQueueFull = errors.New("the peer is not reading, and too much waits for it")

// link is an established connection.
type link struct {
	t        *Transport
	socket   *socket
	stream   net.Conn // the socket, or TLS over it
	remote   hello
	outbound bool
	since    time.Time
}

// send is called under the peer's lock.
func (l *link) send(frame []byte) {
	if !l.socket.admit(len(frame)) {
		l.t.dropped.Add(1)
		l.abort(errQueueFull)
		return
	}
	buf := borrow()
	first := min(len(frame), recordBytes-headerBytes)
	*buf = append(appendHeader(*buf, len(frame)), frame[:first]...)
	_, err := l.stream.Write(*buf)
	giveBack(buf)
	for rest := frame[first:]; len(rest) > 0 && err == nil; {
		n := min(len(rest), recordBytes)
		_, err = l.stream.Write(rest[:n])
		rest = rest[n:]
	}
	if err != nil {
		l.abort(err)
		return
	}
	l.socket.flush()
	l.t.sentFrames.Add(1)
}

// abort closes the link, if there is one. cause may be nil.
func (l *link) abort(cause error) {
	if l != nil {
		_ = l.socket.abort(cause)
	}
}

// serve delivers frames until the link ends, and returns why it did.
func (l *link) serve() error {
	t := l.t
	t.connections.Add(1)
	defer t.connections.Add(-1)
	defer context.AfterFunc(t.ctx, func() { _ = l.socket.Close() })()

	cause := l.socket.abort(readFrames(l.stream, t.config.Deliver))
	if !hungUp(cause) && !errors.Is(cause, net.ErrClosed) {
		t.log.warn("dropped the connection to a peer", l.remote.addr, cause)
	}
	return cause
}
