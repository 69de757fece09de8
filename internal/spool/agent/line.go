package agent

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// unsentLimit bounds what waits for a writer that does not read, and chatLimit the frames among that which only tell or ask.
	// A writer polls again, and a drainer or a node asks again, so what is left out costs only time.
	unsentLimit, chatLimit = 16 << 20, 256 << 10
	// partingTime is how long a line's last frames may take.
	partingTime = time.Second
)

// line is a connection to a ring's writer. Sending never waits. A nil line drops everything.
type line struct {
	conn    net.Conn
	looking bool        // it owes an answer to a look. The searches guard this.
	deaf    atomic.Bool // nothing more is to be read

	mu              sync.Mutex
	unsent          []byte
	writing, closed bool
}

func (l *line) send(kind clientproto.Kind, payload []byte) {
	l.sendFrames(unsentLimit, clientproto.AppendFrame(nil, kind, payload))
}

func (l *line) chat(kind clientproto.Kind, payload []byte) {
	l.sendFrames(chatLimit, clientproto.AppendFrame(nil, kind, payload))
}

func (l *line) sendFrames(limit int, frames []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unsent) > limit || l.closed {
		return
	}
	if l.unsent = append(l.unsent, frames...); !l.writing {
		l.writing = true
		go l.write()
	}
}

func (l *line) write() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.unsent) > 0 {
		frames := l.unsent
		l.unsent = nil
		l.mu.Unlock()
		_, _ = l.conn.Write(frames) // the reader sees the failure, after all that the writer has sent
		l.mu.Lock()
	}
	if l.writing = false; l.closed {
		l.conn.Close()
	}
}

// stopReading ends any read. One that sets a deadline of its own must look at deaf afterwards.
func (l *line) stopReading() {
	l.deaf.Store(true)
	_ = l.conn.SetReadDeadline(time.Unix(1, 0))
}

// close ends the line after what is unsent, and the cause if there is one.
func (l *line) close(cause error) {
	if cause != nil {
		l.send(clientproto.Goodbye, []byte(cause.Error()))
	}
	_ = l.conn.SetWriteDeadline(time.Now().Add(partingTime))
	l.stopReading()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed = true; !l.writing {
		l.conn.Close()
	}
}
