package poll

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// pipeBytes may wait for the poller before a Pipe has no room.
const pipeBytes = 256 << 10

// Pipe is a connection within the process, whose other end a poller adopts. It takes no system call, and knows no deadlines.
// One side of it waits like a socket (Read and Write), and one never does (Take and Put).
type Pipe struct {
	net.Conn // only for the addresses, which nothing asks for

	mu      sync.Mutex
	changed sync.Cond
	near    *Conn
	offer   func() // of in to the poller
	offered bool
	in, out []byte // for the poller, and from it
	readTo  int    // of in
	notify  func(written []byte)
	closed  bool
}

// NewPipe returns one, which must be adopted before it is used.
func NewPipe() *Pipe {
	p := &Pipe{notify: func([]byte) {}}
	p.changed.L = &p.mu
	return p
}

// Notify has f called now, at the end, and with each write that comes. It must not block.
func (p *Pipe) Notify(f func(written []byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.notify = f
	f(nil)
}

// Take returns the bytes of all whole writes that have come, in exchange for a spare buffer.
func (p *Pipe) Take(spare []byte) (_ []byte, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if spare, p.out = p.out, spare[:0]; p.closed {
		err = io.EOF
	}
	return spare, err
}

// Read implements net.Conn.
func (p *Pipe) Read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.out) == 0 && !p.closed {
		p.changed.Wait()
	}
	n := copy(b, p.out)
	if p.out = slices.Delete(p.out, 0, n); n == 0 && p.closed {
		return 0, io.EOF
	}
	return n, nil
}

// Put adds bytes even if there is no room.
func (p *Pipe) Put(b []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return io.ErrClosedPipe
	}
	p.in = append(p.in, b...)
	p.offerSoon()
	return nil
}

// AwaitRoom returns once there is some, or the pipe or ctx has ended.
func (p *Pipe) AwaitRoom(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.in)-p.readTo < pipeBytes {
		return
	}
	defer context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.changed.Broadcast()
	})()
	for len(p.in)-p.readTo >= pipeBytes && !p.closed && ctx.Err() == nil {
		p.changed.Wait()
	}
}

// Write implements net.Conn.
func (p *Pipe) Write(b []byte) (int, error) {
	p.AwaitRoom(context.Background())
	if err := p.Put(b); err != nil {
		return 0, err
	}
	return len(b), nil
}

// Close ends both ways, after what they hold.
func (p *Pipe) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		p.closed = true
		p.offerSoon()
		p.changed.Broadcast()
		p.notify(nil)
	}
	return nil
}

// SetDeadline does nothing.
func (*Pipe) SetDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (*Pipe) SetWriteDeadline(time.Time) error { return nil }

// offerSoon has the poller read, if there is anything to. The caller holds mu.
func (p *Pipe) offerSoon() {
	if !p.offered && (p.closed || len(p.in) > 0) {
		p.offered = p.near.poller.Post(p.offer)
	}
}

func (p *Pipe) join(near *Conn) {
	p.near, p.offer = near, func() {
		p.mu.Lock()
		p.offered = false
		p.mu.Unlock()
		near.ready(readable)
	}
}

// watch is due when the poller's end goes on reading.
func (p *Pipe) watch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.offerSoon()
}

// read is the poller's, and answers as a socket's does.
func (p *Pipe) read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := copy(b, p.in[p.readTo:])
	if n == 0 && !p.closed {
		return 0, errDry
	}
	if p.readTo += n; p.readTo == len(p.in) && cap(p.in) > 4*len(p.in)+aheadBytes {
		p.in, p.readTo = nil, 0
	} else if p.readTo > len(p.in)/2 {
		p.in, p.readTo = slices.Delete(p.in, 0, p.readTo), 0
	}
	p.changed.Broadcast()
	if n > 0 {
		p.offerSoon()
	}
	return n, nil
}

// write is the poller's, and takes all.
func (p *Pipe) write(b []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out = append(p.out, b...)
	p.changed.Broadcast()
	p.notify(b)
}

func (p *Pipe) unread() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.out)
}
