package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// socket is a TCP connection whose writes, after the handshake, never block.
// Write stages bytes, and flush hands them to the kernel on the caller's
// goroutine. Only what the kernel has no room for goes to another goroutine.
type socket struct {
	*net.TCPConn
	raw  syscall.RawConn
	sent *atomic.Uint64

	mu       sync.Mutex
	staging  bool    // the handshake is over
	staged   *[]byte // borrowed
	draining bool    // a goroutine is writing
	waiting  allowance
	cause    error // why it was aborted

	writes, reads syscallState
}

// syscallState carries one system call's buffer and results, so that making it allocates nothing.
type syscallState struct {
	call func(fd uintptr) (done bool)
	buf  []byte
	n    int
	err  error
}

func newSocket(conn *net.TCPConn, sent *atomic.Uint64) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: conn, raw: raw, sent: sent}
	w, r := &s.writes, &s.reads
	w.call = func(fd uintptr) bool {
		w.n, w.err = writeNow(fd, w.buf)
		return true
	}
	r.call = func(fd uintptr) bool {
		r.n, r.err = readNow(fd, r.buf)
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	return s, raw.Control(setAckTimeout)
}

// Read is the connection's Read, less the scheduler's work around a call that might block.
func (s *socket) Read(p []byte) (int, error) {
	r := &s.reads
	r.buf = p
	err := s.raw.Read(r.call)
	r.buf = nil
	if err = cmp.Or(err, r.err); err != nil {
		return 0, err
	}
	if r.n == 0 && len(p) > 0 {
		return 0, io.EOF
	}
	return r.n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.staging {
		return s.writeBlocking(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserve(len(p))
	*s.staged = append(*s.staged, p...)
	return len(p), nil
}

func (s *socket) writeBlocking(p []byte) (int, error) {
	n, err := s.TCPConn.Write(p)
	s.sent.Add(uint64(n))
	return n, err
}

// admit reports whether a frame may be written, and makes room for it.
func (s *socket) admit(frameBytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cause != nil || !s.waiting.admit(frameBytes) {
		return false
	}
	s.reserve(frameBytes + frameBytes/64) // TLS adds about 1%
	return true
}

func (s *socket) reserve(n int) {
	if s.staged == nil {
		s.staged = borrow()
	}
	*s.staged = slices.Grow(*s.staged, n)
}

func (s *socket) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining || s.staged == nil {
		return
	}
	buf, w := s.take(), &s.writes
	w.buf = *buf
	err := s.raw.Write(w.call)
	w.buf = nil
	if err = cmp.Or(err, w.err); err != nil && !errors.Is(err, syscall.EAGAIN) {
		s.abortLocked(err)
		return
	}
	n := max(w.n, 0)
	s.sent.Add(uint64(n))
	if n == len(*buf) {
		giveBack(buf)
		return
	}
	s.draining = true
	go s.drain(buf, n)
}

func (s *socket) take() *[]byte {
	buf := s.staged
	s.staged, s.waiting = nil, allowance{}
	return buf
}

func (s *socket) drain(buf *[]byte, from int) {
	for ; buf != nil; from = 0 {
		if _, err := s.writeBlocking((*buf)[from:]); err != nil {
			_ = s.abort(err)
		}
		giveBack(buf)
		s.mu.Lock()
		buf = s.take()
		s.draining = buf != nil
		s.mu.Unlock()
	}
}

// abort resets the connection, and returns the first cause given.
func (s *socket) abort(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abortLocked(cause)
	return s.cause
}

func (s *socket) abortLocked(cause error) {
	if s.cause != nil {
		return
	}
	s.cause = cmp.Or(cause, net.ErrClosed)
	s.take()
	_ = s.SetLinger(0) // stale frames must not trickle out later
	go s.Close()       // which waits for the reader to wake
}

// maxPooledBytes keeps rare large buffers from staying around.
const maxPooledBytes = 1 << 20

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns an empty buffer. Connections hold none while they are idle.
func borrow() *[]byte { return buffers.Get().(*[]byte) }

func giveBack(buf *[]byte) {
	if cap(*buf) <= maxPooledBytes {
		*buf = (*buf)[:0]
		buffers.Put(buf)
	}
}
