package poll

import (
	"errors"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// recordBytes caps TLS records, because the receiver keeps a buffer for the largest it has seen.
const recordBytes = 4 << 10

// Write sends head and body, now or as soon as the kernel has room. It returns
// how many bytes that takes. The caller bounds Unsent.
func (c *Conn) Write(head, body []byte) int {
	c.writing.Lock()
	defer c.writing.Unlock()
	before := c.Unsent()
	if c.secure != nil {
		c.encrypt(head, body)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.secure == nil {
		c.stage(head)
		c.stage(body)
	}
	size := c.waiting() - before
	c.flush()
	return max(size, len(head)+len(body))
}

func (c *Conn) encrypt(head, body []byte) {
	first := borrow()
	defer giveBack(first)
	n := min(len(body), max(0, recordBytes-len(head)))
	*first = append(append(*first, head...), body[:n]...)
	_, err := c.secure.Write(*first)
	for record := range slices.Chunk(body[n:], recordBytes) {
		if err == nil {
			_, err = c.secure.Write(record)
		}
	}
	if err != nil {
		c.Close(err)
	}
}

// Unsent is the number of bytes that wait for room in the kernel.
func (c *Conn) Unsent() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting()
}

// Undelivered is Unsent and the bytes that the kernel has yet to deliver. It takes a system call.
func (c *Conn) Undelivered() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil {
		return 0
	}
	return c.waiting() + unacknowledgedOn(c.fd)
}

func (c *Conn) waiting() int {
	if c.pipe != nil {
		return c.pipe.unread()
	}
	if c.unsent == nil {
		return 0
	}
	return len(*c.unsent) - c.sentTo
}

func (c *Conn) stage(p []byte) {
	switch {
	case c.cause != nil || len(p) == 0:
		return
	case c.unsent == nil:
		c.unsent = borrow()
	case c.sentTo > len(*c.unsent)/2:
		*c.unsent, c.sentTo = slices.Delete(*c.unsent, 0, c.sentTo), 0
	}
	if len(p) > maxPooledBytes { // with room for what follows, which would otherwise have it all copied again
		*c.unsent = slices.Grow(*c.unsent, len(p)+len(p)/8)
	} else if size := len(*c.unsent) + len(p); size > cap(*c.unsent) && size <= maxPooledBytes { // append would take many small steps
		*c.unsent = append(make([]byte, 0, min(2*size, maxPooledBytes)), *c.unsent...)
	}
	*c.unsent = append(*c.unsent, p...)
}

func (c *Conn) flush() {
	if c.stuck || c.unsent == nil || c.cause != nil {
		return
	}
	n, err := c.write((*c.unsent)[c.sentTo:])
	c.sentTo += max(n, 0)
	switch {
	case err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR):
		c.close(err)
	case c.sentTo < len(*c.unsent):
		c.stuck = true
		c.poller.Post(c.update)
	default:
		giveBack(c.unsent)
		c.unsent, c.sentTo = nil, 0
	}
}

func (c *Conn) write(b []byte) (int, error) {
	if c.pipe == nil {
		return writeSocket(c.fd, b)
	}
	c.pipe.write(b)
	return len(b), nil
}

// maxPooledBytes has room for a full frame between nodes, with its encryption.
const maxPooledBytes = 1<<20 + 1<<18

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns an empty buffer. Connections hold none while they are idle.
func borrow() *[]byte { return buffers.Get().(*[]byte) }

func giveBack(buf *[]byte) {
	if cap(*buf) <= maxPooledBytes {
		*buf = (*buf)[:0]
		buffers.Put(buf)
	}
}
