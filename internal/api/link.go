package api

import (
	"errors"
	"io"
	"sync"
	"time"

	"rove.example/rove/internal/poll"
	"rove.example/rove/internal/stream"
)

const (
	// A stream may have windowBytes unanswered from each sliceTime. Older frames
	// don't count: they wait for a stalled shard, and must not hold up other keys.
	windowBytes = 2 << 20
	sliceTime   = 25 * time.Millisecond
	// unsentLimit is how many bytes of answers may wait for a client that does not read, before its frames wait too.
	unsentLimit = 64 << 10
	// retryEvery is how often a stream that is held back looks for room again.
	retryEvery = 2 * time.Millisecond
	// stragglerTime bounds how long an answer waits for the rest of its frame.
	stragglerTime = 20 * time.Millisecond
	// lingerTime is how long a stream that is ending waits for its last answers.
	lingerTime = time.Second
)

// link is the node's end of one client's stream. The poller reads it, and answers come from any goroutine.
type link struct {
	server *Server
	conn   *poll.Conn
	ended  chan struct{}

	// These belong to the poller's goroutine.
	nextItem  uint64
	heldSince time.Time // when it was first refused room, or zero
	ending    bool

	mu         sync.Mutex
	held       int // the cost of its unanswered frames
	slice      uint64
	sliceStart time.Time
	sliceHeld  int // the part of held that came in this slice
	answers    stream.AnswerWriter
	out        []byte
	due        bool // a frame is fully answered
	straggling bool // it is among the server's stragglers
}

// admit takes room for a frame, unless the stream or the node has too much waiting.
func (l *link) admit(size int) bool {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.sliceStart) >= sliceTime {
		l.slice, l.sliceStart, l.sliceHeld = l.slice+1, now, 0
	}
	return l.sliceHeld < windowBytes && l.conn.Unsent() < unsentLimit && l.server.budget.tryAcquire(size, l.held)
}

// holdBack stops reading for a moment. It fails once the stream has had no room for too long.
func (l *link) holdBack() error {
	if l.heldSince.IsZero() {
		l.heldSince = time.Now()
	} else if time.Since(l.heldSince) > streamPatience {
		return errBusy
	}
	l.conn.Pause()
	time.AfterFunc(retryEvery, func() { l.server.poller.Post(l.conn.Resume) })
	return nil
}

// hold counts a frame as held until its items are answered, and returns the first one's number.
func (l *link) hold(f *frame, items int) uint64 {
	l.mu.Lock()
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
	f.unanswered--
	finished := f.unanswered == 0
	if finished {
		if l.held, l.due = l.held-f.cost, true; f.slice == l.slice {
			l.sliceHeld -= f.cost
		}
	}
	straggling := !finished && !l.straggling
	l.straggling = l.straggling || straggling
	l.mu.Unlock()
	if finished {
		l.server.recycleFrame(f)
	} else if straggling {
		l.server.stragglers.add(l)
	}
}

// ackNext acknowledges the next item at once.
func (l *link) ackNext() {
	l.mu.Lock()
	l.answers.Add(l.nextItem, stream.Acked, "")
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
	go func() {
		for limit := time.Now().Add(lingerTime); l.holding() && time.Now().Before(limit); {
			time.Sleep(retryEvery)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conn.Write(l.answers.Take(nil), stream.AppendFrame(nil, stream.Goodbye, []byte(cause.Error())))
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
	close(l.ended)
}

// stragglers is the links that have answers to frames which are not finished.
type stragglers struct {
	mu    sync.Mutex
	links []*link
}

func (s *stragglers) add(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links = append(s.links, l); len(s.links) == 1 {
		time.AfterFunc(stragglerTime, s.flush)
	}
}

func (s *stragglers) flush() {
	s.mu.Lock()
	links := s.links
	s.links = nil
	s.mu.Unlock()
	for _, l := range links {
		l.mu.Lock()
		l.due, l.straggling = true, false
		l.mu.Unlock()
		l.flush()
	}
}
