package httpapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/sys/poll"
)

const (
	// recheckEvery is how often a stream that waits for its client, or for its last answers, looks again.
	recheckEvery = 5 * time.Millisecond
	// lingerTime is how long a stream that is ending waits for its last answers.
	lingerTime = time.Second
)

// link is the node's end of one client's stream. The poller reads it, and answers come from any goroutine.
type link struct {
	server *Server
	conn   *poll.Conn
	open   context.Context // ends when the stream is closed
	closed context.CancelFunc

	// These belong to the poller's goroutine.
	nextItem uint64
	left     int    // the bytes of an Events frame that have not been taken yet
	next     piece  // what is being admitted
	room     share  // for that
	claim    *claim // waits for its turn, or its room
	ration   int
	arena    [4]event.ID // for measuring events
	granted  func()
	ending   bool

	mu        sync.Mutex
	held      int // the cost of its unanswered frames
	favour    int // how many portions it gets beyond one, since its client is behind others
	answers   clientproto.AnswerWriter
	out       []byte
	due       bool        // a frame is fully answered
	patient   bool        // answers are never due before their time
	waitingIn *stragglers // the queue that will have its answers written, or nil
}

func newLink(s *Server, conn *poll.Conn) *link {
	l := &link{server: s, conn: conn}
	l.open, l.closed = context.WithCancel(context.Background())
	l.setRation(minRation)
	resume := func() {
		l.claim = nil
		l.conn.Resume()
	}
	l.granted = func() { s.poller.Post(resume) }
	return l
}

// hold counts a frame as held until its items are answered, and returns the first one's number.
func (l *link) hold(f *frame, items int) uint64 {
	l.mu.Lock()
	f.unanswered = items
	l.held += f.share.bytes
	l.mu.Unlock()
	l.nextItem += uint64(items)
	return l.nextItem - uint64(items)
}

// answer records one item's result, and recycles its frame after the last. It never blocks.
func (l *link) answer(f *frame, item uint64, result clientproto.Result, cause string) {
	l.mu.Lock()
	l.answers.Add(item, result, cause)
	f.unanswered--
	finished := f.unanswered == 0
	if finished {
		l.held, l.due = l.held-f.share.bytes, !l.patient
	}
	queue := &l.server.stragglers
	if l.patient {
		queue = &l.server.patients
	}
	if !l.due && l.waitingIn != queue {
		l.waitingIn = queue
		queue.add(l)
	}
	l.mu.Unlock()
	if finished {
		l.server.recycleFrame(f)
	}
}

// setPatient says whether answers may gather. If not, those that have are written.
func (l *link) setPatient(patient bool) {
	l.mu.Lock()
	hurry := l.patient && !patient && l.held > 0
	l.patient, l.due = patient, l.due || !patient
	l.mu.Unlock()
	if l.flush(); hurry {
		l.server.backend.Hurry()
	}
}

// ackNext acknowledges the next item at once.
func (l *link) ackNext() {
	l.mu.Lock()
	l.answers.Add(l.nextItem, clientproto.Acked, "")
	l.due = true
	l.mu.Unlock()
	l.nextItem++
	l.flush()
}

// flush writes the answers so far if a frame is finished, so that most frames cost one write.
func (l *link) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due && !l.answers.Empty() {
		l.out = l.answers.Take(l.out)
		l.conn.Write(nil, l.out)
	}
	l.due = false
}

// end stops reading, and closes the stream after its last answers and the cause. It runs on the poller's goroutine.
func (l *link) end(cause error) {
	if l.ending {
		return
	}
	l.ending = true
	l.conn.Pause()
	l.stopWaiting()
	go func() {
		for limit := time.Now().Add(lingerTime); l.holding() && time.Now().Before(limit); {
			time.Sleep(recheckEvery)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conn.Write(l.answers.Take(nil), clientproto.AppendFrame(nil, clientproto.Goodbye, []byte(cause.Error())))
		l.conn.Close(cause)
	}()
}

func (l *link) holding() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held > 0 || l.conn.Unsent() > 0
}

// Closed implements poll.Handler.
func (l *link) Closed(cause error) {
	if !errors.Is(cause, io.EOF) && !errors.Is(cause, errStopping) {
		l.server.log.Debug("stream ended", "error", cause)
	}
	l.stopWaiting()
	l.closed()
}
