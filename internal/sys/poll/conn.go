package poll

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/sys/fdlimit"
)

// Handler is one connection's reader. The poller's goroutine calls it, so it must not block.
type Handler interface {
	// Data is given all bytes that it has not used yet, valid during the call.
	// It returns how many it used. An error closes the connection.
	Data(unused []byte) (used int, err error)
	// Closed is the last call.
	Closed(cause error)
}

// Answerer is a Handler whose sender may stop writing and still wait for an answer.
type Answerer interface {
	// Owes is called at the end of the input. If it reports true, the connection
	// is paused and not closed, and it meets the end again after Resume.
	Owes() bool
}

// Conn is a connection that a poller reads. Its writes never block.
type Conn struct {
	poller  *Poller
	handler Handler
	fd      int
	ceiling fdlimit.Ceiling
	secure  *tls.Conn
	pipe    *Pipe // in place of a socket. fd is then only its key, and below 0

	// These belong to the poller's goroutine.
	ration    int
	unused    []byte
	borrowed  *[]byte // what unused may lie in
	expected  int
	encrypted []byte
	watched   interest
	readAt    time.Duration // 0 unless it is among acks.heard
	paused    bool
	finished  bool

	writing sync.Mutex // keeps a Write's TLS records together
	mu      sync.Mutex
	unsent  *[]byte // borrowed
	sentTo  int     // this much of unsent has been written
	stuck   bool    // the kernel's buffer is full
	cause   error
}

// Adopt takes over a TCP connection, a TLS one over a Socket, or the other end of a Pipe. Only the Conn
// may be used afterwards. Nothing is read until Serve.
func (p *Poller) Adopt(stream net.Conn) (*Conn, error) {
	if len(p.team) > 0 {
		p = p.team[p.adopted.Add(1)%uint32(len(p.team))]
	}
	if pipe, ok := stream.(*Pipe); ok {
		pipe.join(&Conn{poller: p, pipe: pipe, fd: -int(p.pipes.Add(1)), ration: readBytes})
		return pipe.near, nil
	}
	socket, secure, err := socketUnder(stream)
	if err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	c := &Conn{poller: p, secure: secure, ceiling: socket.Ceiling, ration: readBytes}
	if c.fd, err = detach(socket, socket.Ceiling); err != nil {
		return nil, err
	}
	socket.conn = c
	return c, nil
}

// Poller returns the one that reads the connection.
func (c *Conn) Poller() *Poller { return c.poller }

// Ration sets how much is read in an iteration, as far as the poller allows, and returns that.
// Only handlers and posted functions call it, once Serve has been called.
func (c *Conn) Ration(bytes int) int {
	c.ration = min(bytes, readBytes)
	return c.ration
}

// Expect says how many unused bytes the handler needs before it can go on, so that
// a long message is not copied again and again as it grows. Only Data calls it.
func (c *Conn) Expect(bytes int) { c.expected = bytes }

// Arrived is when the bytes that Data is given arrived, at the latest. It asks the kernel
// only if the process has just been paused or starved, and is otherwise now. Only Data calls it.
func (c *Conn) Arrived() time.Time {
	now := time.Now()
	if c.IsBehind(now) {
		return c.LastArrival()
	}
	return now
}

// IsBehind reports whether the process has just been paused or starved, so that input may have lain in the socket. Only Data calls it.
func (c *Conn) IsBehind(now time.Time) bool { return c.poller.isBehind(now.Sub(c.poller.began)) }

// Serve starts reading, after bytes that were read before the adoption. It must be called once.
func (c *Conn) Serve(h Handler, alreadyRead []byte) {
	c.handler, c.unused = h, slices.Clone(alreadyRead)
	begin := func() {
		c.poller.conns[c.fd] = c
		c.Resume()
	}
	if !c.poller.Post(begin) {
		c.Close(nil)
		c.closeSocket()
		go h.Closed(net.ErrClosed)
	}
}

// Pause stops reading, which in time holds the sender back. Only handlers and posted functions call it.
func (c *Conn) Pause() {
	c.paused = true
	c.update()
}

// Resume offers the handler its unused bytes, and reads on. Only posted functions call it.
func (c *Conn) Resume() {
	c.mu.Lock()
	open := c.cause == nil
	c.mu.Unlock()
	c.paused = false
	if open {
		c.take(nil) // first, since the handler may pause again
	}
	c.update()
}

// update has the socket watched for what the connection now waits for.
func (c *Conn) update() {
	if c.finished || c.poller.conns[c.fd] != c {
		return
	}
	var want interest
	if !c.paused {
		want = readable
	}
	c.mu.Lock()
	if c.stuck {
		want |= writable
	}
	closed := c.cause != nil
	c.mu.Unlock()
	if closed {
		c.finish()
	} else if c.pipe != nil {
		if c.watched = want; !c.paused {
			c.pipe.watch()
		}
	} else if err := c.poller.watch.set(c.fd, c.watched, want); err != nil {
		c.Close(err)
	} else {
		c.watched = want
	}
}

func (c *Conn) ready(now interest) {
	if now&c.watched&writable != 0 {
		c.mu.Lock()
		c.stuck = false
		c.flush()
		c.mu.Unlock()
		c.update()
	}
	if now&c.watched&readable == 0 {
		return
	}
	raw, ahead := c.poller.raw, 0
	if c.secure == nil && len(c.unused) <= aheadBytes {
		ahead = copy(raw, c.unused)
	}
	switch n, err := c.read(raw[ahead:][:c.ration]); {
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.EINTR):
	case err != nil || n == 0:
		c.end(cmp.Or(err, io.EOF))
	default:
		c.unused = c.unused[ahead:]
		c.take(raw[:ahead+n])
	}
}

func (c *Conn) read(b []byte) (int, error) {
	if c.pipe != nil {
		return c.pipe.read(b)
	}
	c.poller.acks.noteRead(c, c.poller.iteratedAt)
	return readSocket(c.fd, b)
}

// take passes newly read bytes to the handler, and keeps what it leaves.
func (c *Conn) take(fresh []byte) {
	var ended error
	if c.secure != nil {
		fresh, ended = c.decrypt(fresh)
	}
	if len(c.unused) > 0 {
		if c.expected > cap(c.unused) {
			c.unused = slices.Grow(c.unused, c.expected+2*readBytes-len(c.unused))
		}
		c.unused = append(c.unused, fresh...)
		fresh = c.unused
	}
	if len(fresh) > 0 {
		c.expected = 0
		used, err := c.handler.Data(fresh)
		ended = cmp.Or(err, ended)
		if c.paused && len(c.unused) > 0 && used < len(fresh) { // it will soon take more, so a copy would be wasted
			c.unused = fresh[used:]
		} else if used > 0 || len(c.unused) == 0 {
			c.keep(fresh[used:], len(fresh))
		}
	}
	if ended != nil {
		c.end(ended)
	}
}

// keep makes the rest of so many bytes the unused ones.
func (c *Conn) keep(rest []byte, read int) {
	last := c.borrowed
	if last != nil && cap(c.unused) > cap(*last) {
		*last = c.unused
	}
	if c.borrowed, c.unused = nil, nil; len(rest) <= aheadBytes { // a small buffer in the pool would have to grow for a write
		c.unused = append(c.unused, rest...)
	} else {
		c.borrowed = borrow()
		if cap(*c.borrowed) > 4*read { // a connection that stays silent would hold it for good
			giveBack(c.borrowed)
			c.borrowed = new([]byte)
		}
		*c.borrowed = append(*c.borrowed, rest...)
		c.unused = *c.borrowed
	}
	if last != nil {
		giveBack(last)
	}
}

// end closes a connection that has no more to read, unless its handler has more to answer.
func (c *Conn) end(cause error) {
	if h, ok := c.handler.(Answerer); ok && errors.Is(cause, io.EOF) && (c.paused || h.Owes()) {
		c.Pause()
	} else {
		c.Close(cause)
	}
}

func (c *Conn) decrypt(encrypted []byte) ([]byte, error) {
	const maxRecord = 16 << 10
	plain := c.poller.plain[:0]
	for c.encrypted = encrypted; ; {
		plain = slices.Grow(plain, maxRecord)
		n, err := c.secure.Read(plain[len(plain):cap(plain)])
		plain = plain[:len(plain)+n]
		if err != nil {
			c.poller.plain, c.encrypted = plain, nil
			if errors.Is(err, errDry) {
				err = nil
			}
			return plain, err
		}
	}
}

// Close ends the connection, and the handler hears the first cause given. What
// the kernel has taken is still delivered, unless more was waiting behind it.
func (c *Conn) Close(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.close(cause)
}

func (c *Conn) close(cause error) {
	if c.cause != nil {
		return
	}
	if c.unsent != nil { // stale bytes must not trickle out later
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	c.cause, c.unsent, c.sentTo = cmp.Or(cause, net.ErrClosed), nil, 0
	c.poller.Post(c.update)
}

// finish runs on the poller's goroutine, once cause is set and so nothing writes any more.
func (c *Conn) finish() {
	if c.pipe == nil {
		_ = c.poller.watch.set(c.fd, c.watched, 0)
	}
	delete(c.poller.conns, c.fd)
	c.closeSocket()
	c.finished, c.watched, c.unused = true, 0, nil
	c.handler.Closed(c.cause)
}

func (c *Conn) closeSocket() {
	if c.pipe != nil {
		_ = c.pipe.Close()
	} else {
		_ = unix.Close(c.fd)
	}
}
