package api

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"rove.example/rove/internal/stream"
)

const (
	// A stream may have windowBytes unanswered from each sliceTime. Older frames
	// don't count: they wait for a stalled shard, and must not hold up other keys.
	windowBytes = 512 << 10
	sliceTime   = 25 * time.Millisecond
	// unwrittenLimit is how many answers may wait for a client that does not read, before its frames wait too.
	unwrittenLimit = 4096
	writeTimeout   = 10 * time.Second
	// lingerTime is how long a stream that is ending waits for its last answers.
	lingerTime = time.Second
)

// link is the node's end of one client's stream. One goroutine reads it.
// Answers come from any goroutine, and are written by the acker.
type link struct {
	server *Server
	conn   *stream.Conn
	raw    syscall.RawConn // nil with TLS

	nextItem uint64 // belongs to the reader

	mu         sync.Mutex
	changed    sync.Cond // wakes the reader
	held       int       // the cost of its unanswered frames
	slice      uint64
	sliceStart time.Time
	sliceHeld  int // the part of held that came in this slice
	answers    stream.AnswerWriter
	unwritten  int
	queued     urgency
	writing    bool

	// These belong to whoever set writing.
	out, rest []byte
	writeRaw  func(fd uintptr) bool
}

func newLink(s *Server, conn *stream.Conn) *link {
	l := &link{server: s, conn: conn}
	l.changed.L = &l.mu
	if plain, ok := conn.Conn.(syscall.Conn); ok {
		l.raw, _ = plain.SyscallConn() // without it, every write gets a goroutine
	}
	l.writeRaw = func(fd uintptr) bool {
		if n, err := syscall.Write(int(fd), l.rest); err == nil {
			l.rest = l.rest[n:]
		}
		return true
	}
	return l
}

// read fills a payload whose room is already taken from the budget, and so does not wait for ever.
func (l *link) read(payload []byte) error {
	if l.conn.Reader.Buffered() < len(payload) {
		_ = l.conn.SetReadDeadline(time.Now().Add(bodyTimeout)) // the read reports a closed connection
		defer l.conn.SetReadDeadline(time.Time{})               //nolint:errcheck // so does the next
	}
	_, err := io.ReadFull(l.conn.Reader, payload)
	return err
}

// interrupt ends a read, and soon any write.
func (l *link) interrupt() {
	_ = l.conn.SetReadDeadline(time.Now()) // it may be closed already
	time.AfterFunc(lingerTime, func() { l.conn.Close() })
}

// awaitWindow returns once another frame may come in, with the bytes that the link holds.
func (l *link) awaitWindow() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaitWriter()
	if l.sliceHeld >= windowBytes {
		l.waitUntil(l.sliceStart.Add(sliceTime), func() bool { return l.sliceHeld < windowBytes })
	}
	return l.held
}

// awaitWriter holds the reader back while the client leaves its answers unread.
func (l *link) awaitWriter() {
	for l.writing && l.unwritten > unwrittenLimit {
		l.changed.Wait()
	}
}

// waitUntil waits, with mu held, for a condition or a deadline.
func (l *link) waitUntil(deadline time.Time, met func() bool) {
	timer := time.AfterFunc(time.Until(deadline), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.changed.Signal()
	})
	defer timer.Stop()
	for !met() && time.Now().Before(deadline) {
		l.changed.Wait()
	}
}

// admit counts a frame as held until its items are answered, and returns the first one's number.
func (l *link) admit(f *frame, items int) uint64 {
	now := time.Now()
	l.mu.Lock()
	if now.Sub(l.sliceStart) >= sliceTime {
		l.slice, l.sliceStart, l.sliceHeld = l.slice+1, now, 0
	}
	f.slice, f.unanswered = l.slice, items
	l.held += f.cost
	l.sliceHeld += f.cost
	l.mu.Unlock()
	l.nextItem += uint64(items)
	return l.nextItem - uint64(items)
}

// answer records one item's result, and recycles its frame after the last. It never blocks.
func (l *link) answer(f *frame, item uint64, result stream.Result, cause string) {
	l.mu.Lock()
	l.answers.Add(item, result, cause)
	l.unwritten++
	f.unanswered--
	finished, need := f.unanswered == 0, lazy
	if finished {
		need = urgent
		if l.held -= f.cost; f.slice == l.slice {
			l.sliceHeld -= f.cost
		}
		l.changed.Signal()
	}
	raised := need > l.queued
	if raised {
		l.queued = need
	}
	l.mu.Unlock()
	if raised {
		l.server.acker.enqueue(l, need)
	}
	if finished {
		l.server.recycleFrame(f)
	}
}

// ackNext acknowledges the next item at once.
func (l *link) ackNext() {
	l.mu.Lock()
	l.awaitWriter()
	l.answers.Add(l.nextItem, stream.Acked, "")
	l.unwritten++
	l.mu.Unlock()
	l.nextItem++
	l.flush()
}

// flush writes the answers so far. What the socket won't take at once goes to a goroutine.
func (l *link) flush() {
	l.mu.Lock()
	l.queued = idle
	mine := !l.writing && l.takeAnswers()
	l.mu.Unlock()
	for ; mine; mine = l.wrote() {
		if l.raw != nil {
			_ = l.raw.Write(l.writeRaw) // writeSlowly meets any error again
		}
		if len(l.rest) > 0 {
			go l.writeSlowly()
			return
		}
	}
}

// takeAnswers moves any answers to out, and reports whether the caller now has to write them.
func (l *link) takeAnswers() bool {
	if l.writing = !l.answers.Empty(); l.writing {
		l.out, l.unwritten = l.answers.Take(l.out), 0
		l.rest = l.out
	}
	return l.writing
}

// wrote ends a write, and reports whether another is due.
func (l *link) wrote() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changed.Signal()
	return l.takeAnswers()
}

func (l *link) writeSlowly() {
	for more := true; more; more = l.wrote() {
		l.write(l.rest)
	}
}

// write closes the connection if the client does not take the bytes in time.
func (l *link) write(b []byte) {
	_ = l.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // the write reports a closed connection
	if _, err := l.conn.Write(b); err != nil {
		l.conn.Close()
	}
	_ = l.conn.SetWriteDeadline(time.Time{})
}

// finish sends the last answers and the cause, and closes the connection.
func (l *link) finish(cause error) {
	defer l.conn.Close()
	l.mu.Lock()
	l.waitUntil(time.Now().Add(lingerTime), func() bool { return l.held == 0 && !l.writing })
	if l.writing {
		l.mu.Unlock()
		return
	}
	last := l.answers.Take(nil)
	l.writing = true // for good
	l.mu.Unlock()
	if !errors.Is(cause, io.EOF) {
		last = stream.AppendFrame(last, stream.Goodbye, []byte(cause.Error()))
	}
	l.write(last)
}
