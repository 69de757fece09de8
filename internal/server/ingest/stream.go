package ingest

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/sys/poll"
)

const (
	// recheckEvery is how often a stream that waits for its client, or for its last answers, looks again.
	recheckEvery = 5 * time.Millisecond
	// worthAWrite is how many answers are written however deferrable they are, so that a client's window stays open.
	worthAWrite = 64
	// LingerTime is how long a stream that is ending waits for its last answers.
	LingerTime = time.Second
)

// Stream is the node's end of one client's stream. The poller reads it, and answers come from any goroutine.
type Stream struct {
	server   *Server
	conn     *poll.Conn
	sender   request.Sender
	flushNow func()          // flush, for posting
	open     context.Context // ends when the stream is closed
	closed   context.CancelFunc

	spoke, old atomic.Bool
	oldRoll    atomic.Uint64 // that a client of an earlier release has yet to answer

	// These belong to the poller's goroutine.
	nextItem     uint64
	transit      transit
	left         int    // the bytes of an Events frame that have not been taken yet
	next         intake // what is being admitted
	room         share  // for that
	claim        *claim // waits for its room
	rest         *rest
	ration       int
	arena        [4]event.ID // for measuring events
	granted      func()
	names        []string // of the writers that it has claimed
	awaited      bool     // the next Events frame is, or the rest of the present one
	ending       bool
	listed       bool // the roster has it
	owesFarewell bool
	named        bool // it sends from a store that outlives it
	paused       bool // its last run of intakes ended for want of quota or room
	heldBack     bool // its quota has ended the present run of intakes
	backlogged   bool // its quota has held it back, and it has not caught up since

	mu            sync.Mutex
	held          int  // the cost of its unanswered frames
	queued, quota int  // its events that the core has not dequeued, and how many those may be
	awaitsQuota   bool // it is paused until most of those are
	answers       clientproto.AnswerWriter
	unwelcome     int                      // its names that are not safe yet
	withheld      clientproto.AnswerWriter // the acknowledgements that wait for those
	out           []byte
	due           bool        // a frame is fully answered
	deferrable    bool        // answers are never due before their time
	waitingIn     *stragglers // the queue that will have its answers written, or nil
	writeBy       time.Time
	unwritten     int // answers
	knowsBeat     bool
	pace          request.Pace
	lifeShownAt   time.Time
}

func newStream(s *Server, conn *poll.Conn, asked time.Time) *Stream {
	st := &Stream{server: s, conn: conn, sender: request.Sender(s.lastSender.Add(1)), transit: transit{opened: asked, greeting: time.Since(asked)}}
	st.open, st.closed = context.WithCancel(context.Background())
	st.flushNow = st.flush
	st.setRation(minRation)
	resume := func() {
		st.claim = nil
		st.conn.Resume()
	}
	st.granted = func() { conn.Poller().Post(resume) }
	return st
}

// hold counts a frame as held until its items are answered, and returns the first one's number.
func (st *Stream) hold(f *frame, items int) uint64 {
	f.arrived = time.Now()
	st.mu.Lock()
	f.unanswered = items
	st.held += f.share.amount
	st.mu.Unlock()
	st.nextItem += uint64(items)
	return st.nextItem - uint64(items)
}

// answer records one item's result, and recycles its frame after the last. It never blocks.
func (st *Stream) answer(f *frame, item uint64, result clientproto.Result, cause string) {
	st.mu.Lock()
	st.addAnswer(item, result, cause)
	f.unanswered--
	st.unwritten++
	finished, deferrable := f.unanswered == 0, st.deferrable && !f.awaited
	if finished {
		st.held -= f.share.amount
		st.due = st.due || !deferrable || st.unwritten >= worthAWrite
	}
	if !st.due {
		st.writeLater(f, deferrable)
	}
	st.mu.Unlock()
	if !finished {
		return
	}
	if result == clientproto.Acked {
		st.server.alive.acked.Store(true)
	}
	st.server.recycleFrame(f)
}

// setDeferrable says whether answers may gather. If not, those that have are written.
func (st *Stream) setDeferrable(deferrable bool) {
	st.mu.Lock()
	hurry := st.deferrable && !deferrable && st.held > 0
	st.deferrable, st.due = deferrable, st.due || !deferrable
	st.mu.Unlock()
	st.flush()
	if hurry {
		st.server.node.Hurry()
	}
}

// ackNext acknowledges the next item at once.
func (st *Stream) ackNext() {
	st.mu.Lock()
	st.addAnswer(st.nextItem, clientproto.Acked, "")
	st.due = true
	st.mu.Unlock()
	st.nextItem++
	st.flush()
}

// flush writes the answers so far if a frame is finished, so that most frames cost one write.
func (st *Stream) flush() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.due && !st.answers.Empty() {
		st.out, st.unwritten = st.answers.Take(st.out), 0
		// This spares a write of its own. A node that has only just been frozen must not say it, or its clients would sit the next freeze out.
		if st.pace != request.Usual && st.server.overloaded() {
			st.out, st.lifeShownAt = clientproto.AppendFrame(st.out, clientproto.Answers, nil), time.Now()
		}
		if st.knowsBeat {
			st.out = st.server.beat.append(st.out)
		}
		st.conn.Write(nil, st.out)
	}
	st.due = false
}

// flushAside is flush for the core, which leaves the write to the streams' own thread if they have one.
func (st *Stream) flushAside() {
	poller := st.conn.Poller()
	if !poller.Apart() {
		st.flush()
		return
	}
	st.mu.Lock()
	due := st.due
	st.mu.Unlock()
	if due && !poller.Post(st.flushNow) {
		st.flush()
	}
}

// Open ends when the stream is closed.
func (st *Stream) Open() context.Context { return st.open }

// End closes the stream after its last answers and the cause, and returns when that is done.
func (st *Stream) End(cause error) {
	if st.open.Err() == nil {
		st.conn.Poller().Post(func() { st.end(cause) })
	}
	<-st.open.Done()
}

// Abort closes the stream at once.
func (st *Stream) Abort(cause error) { st.conn.Close(cause) }

// end stops reading, and closes the stream after its last answers and the cause. It runs on the poller's goroutine.
func (st *Stream) end(cause error) {
	if st.ending {
		return
	}
	st.ending = true
	st.conn.Pause()
	st.stopWaiting()
	go func() {
		for limit := time.Now().Add(LingerTime); st.holding() && time.Now().Before(limit); {
			time.Sleep(recheckEvery)
		}
		st.mu.Lock()
		defer st.mu.Unlock()
		st.conn.Write(st.answers.Take(nil), clientproto.AppendFrame(nil, clientproto.Goodbye, []byte(cause.Error())))
		st.conn.Close(cause)
	}()
}

func (st *Stream) holding() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.held > 0 || !st.withheld.Empty() || st.conn.Unsent() > 0
}

// Closed implements poll.Handler.
func (st *Stream) Closed(cause error) {
	if !errors.Is(cause, io.EOF) && !errors.Is(cause, ErrStopping) {
		st.server.log.Debug("stream ended", "error", cause)
	}
	st.stopWaiting()
	st.noteEnd()
	st.server.alive.streams.Delete(st)
	st.closed()
}
