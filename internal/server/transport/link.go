package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"rove.example/rove/internal/sys/poll"
)

var errQueueFull = errors.New("the peer is not reading, and too much waits for it")

// link is an established connection.
type link struct {
	t          *Transport
	conn       *poll.Conn
	remote     hello
	key        string // the cluster key that it was made with
	outbound   bool
	since      time.Time
	largest    int  // of the frames that wait for the kernel
	bulk       bool // it has been given a bulk frame
	behindBulk int  // bytes written since the last one
	mayWait    int  // no more bytes are undelivered
	header     [headerBytes]byte
	closed     func(cause error)
}

// send is called under the peer's lock. It returns the bytes that framing and encryption add.
func (l *link) send(frame []byte) (overhead int) {
	unsent := l.conn.Unsent()
	if unsent == 0 {
		l.largest = 0
	}
	l.largest = max(l.largest, len(frame))
	if unsent+len(frame)-l.largest > maxQueueBytes {
		l.t.dropped.Add(1)
		l.abort(errQueueFull)
		return 0
	}
	written := l.conn.Write(appendHeader(l.header[:0], len(frame)), frame)
	l.behindBulk += written
	l.mayWait += written
	if len(frame) >= l.t.config.BulkBytes {
		l.bulk, l.behindBulk = true, 0
	}
	l.t.sentBytes.Add(uint64(written))
	l.t.sentFrames.Add(1)
	return written - len(frame)
}

// undelivered is called under the peer's lock.
func (l *link) undelivered() int {
	l.mayWait = l.conn.Undelivered()
	return l.mayWait
}

// sendingBulk is called under the peer's lock.
func (l *link) sendingBulk() bool { return l.bulk && l.conn.Unsent() > l.behindBulk }

// abort closes the link, if there is one. cause may be nil.
func (l *link) abort(cause error) {
	if l != nil {
		l.conn.Close(cause)
	}
}

// serve has frames delivered until the link ends, and then calls closed.
func (l *link) serve(closed func(cause error)) {
	l.t.connections.Add(1)
	stop := context.AfterFunc(l.t.ctx, func() { l.abort(nil) })
	l.closed = func(cause error) {
		stop()
		closed(cause)
	}
	l.t.links.Store(l, nil)
	l.conn.Serve(l, nil)
	l.checkKey() // the keys may have changed during the handshake
	l.checkFormat()
}

// Data implements poll.Handler.
func (l *link) Data(unused []byte) (int, error) {
	const earnest = 1 << 20 // a header alone reserves no memory
	used, err := readFrames(unused, l.t.config.Deliver)
	if rest := unused[used:]; err == nil && len(rest) >= earnest {
		l.conn.Expect(headerBytes + readHeader(rest))
	}
	return used, err
}

// Closed implements poll.Handler.
func (l *link) Closed(cause error) {
	l.t.connections.Add(-1)
	l.t.links.Delete(l)
	if !hungUp(cause) && !errors.Is(cause, net.ErrClosed) && !errors.Is(cause, errKeyWithdrawn) {
		l.t.log.warn("dropped the connection to a peer", l.remote.addr, cause)
	}
	l.closed(cause)
}
