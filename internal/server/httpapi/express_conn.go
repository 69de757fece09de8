package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/server/ingest"
	"rove.example/rove/internal/sys/poll"
)

var (
	errEarly  = errors.New("a request came before the last one was answered")
	errUnread = errors.New("the sender has left its answers unread")
)

// readerCheck is how often a connection that is held for its unread answers is looked at.
const readerCheck = 20 * time.Millisecond

// expressStage is how far a connection's request has come.
type expressStage uint8

const (
	idle      expressStage = iota
	receiving              // its body is on the way
	checking               // the core has its events
	detoured               // it waits in line, or postEvents has it
	over                   // the connection is closed or released
)

// expressConn is one connection in the lane. It has one request at a time.
type expressConn struct {
	lane *expressLane
	conn *poll.Conn
	from string
	tls  *tls.ConnectionState
	// posting is that of its latest request. It belongs to the poller's goroutine.
	posting posting
	// early says that the next request came before the last was answered. It belongs to that goroutine too.
	early bool

	mu        sync.Mutex
	stage     expressStage
	deadline  time.Time // of the stage
	timer     *time.Timer
	request   *http.Request
	body      *ingest.Buffer // while it is being received
	filled    int
	dated     bool // the deadline of its check counts from its arrival. Most are answered before that is worth asking the kernel
	paused    bool // until the answer is sent
	last      bool // the server is closing, so this request is the last
	answer    recordedAnswer
	heldSince time.Time // since when its next request has waited for it to read, or zero
}

func (c *expressConn) enter(stage expressStage, limit time.Duration) {
	if c.last {
		limit = min(limit, time.Until(c.deadline))
	}
	c.stage, c.deadline = stage, time.Now().Add(limit)
	c.timer.Reset(limit)
}

// begin takes up a request whose body comes next.
func (c *expressConn) begin(r *http.Request, arrived func() time.Time) {
	r.Body = http.NoBody
	c.request, c.body, c.filled = r, ingest.NewBuffer(int(r.ContentLength)), 0
	c.posting, _ = postingOf(r, arrived) // suits has checked it
	c.enter(receiving, bodyTimeout)
}

// Data implements poll.Handler.
func (c *expressConn) Data(unused []byte) (used int, err error) {
	defer c.lane.server.survive(func() { err = http.ErrAbortHandler })
	c.conn.Ration(expressHeadBytes + expressBodyBytes)
	for more := true; more && used < len(unused); {
		var n int
		var body *ingest.Buffer
		n, body, err = c.read(unused[used:])
		used, more = used+n, body != nil
		if more {
			c.early = used < len(unused)
			c.posting.alone = c.posting.alone && !c.early
			c.post(body.Bytes)
			body.Free()
		}
	}
	if errors.Is(err, errEarly) {
		c.early = true
		c.conn.Pause()
		return used, nil
	}
	return used, err
}

// read takes what it can of the next request, and returns its body once that is whole.
func (c *expressConn) read(data []byte) (used int, body *ingest.Buffer, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.stage {
	case idle:
		// Some clients end a body with a line break that they did not count.
		used = len(data) - len(bytes.TrimLeft(data, "\r\n"))
		if used == len(data) {
			return used, nil, nil
		}
		r, headBytes := c.lane.readHead(data[used:])
		if unsent := c.conn.Unsent(); unsent >= ingest.UnsentLimit || unsent > 0 && r == nil {
			return used, nil, c.awaitReader()
		}
		c.heldSince = time.Time{}
		if r == nil {
			return len(data), nil, c.release(data[used:])
		}
		used, r.RemoteAddr, r.TLS = used+headBytes, c.from, c.tls
		c.begin(r, c.conn.Arrived)
		c.posting.alone = !c.early
	case receiving:
	default:
		c.paused = true
		return 0, nil, errEarly
	}
	n := copy(c.body.Bytes[c.filled:], data[used:])
	c.filled += n
	if c.filled == len(c.body.Bytes) {
		body, c.body = c.body, nil
		c.dated = c.last // the server's last deadline is near anyway
		if c.dated {
			c.enter(checking, answerTimeout)
		} else {
			c.enter(checking, lastChance)
		}
	}
	return used + n, body, nil
}

// awaitReader holds the next request back until the sender has read more of its answers.
func (c *expressConn) awaitReader() error {
	if c.heldSince.IsZero() {
		c.heldSince = time.Now()
	}
	if time.Since(c.heldSince) > c.lane.server.readerTimeout {
		return errUnread
	}
	time.AfterFunc(readerCheck, func() { c.lane.poller.Post(c.conn.Resume) })
	return errEarly
}

// release hands the connection back to net/http.
func (c *expressConn) release(unused []byte) error {
	released, err := c.conn.Release(unused)
	if err == nil {
		c.leave()
		go c.lane.returns.give(released)
	}
	return err
}

// post submits a body, or puts it in line. One that is bad or overdue, or has to wait for anything else, makes a detour through postEvents.
func (c *expressConn) post(body []byte) {
	s := c.lane.server
	p, standing, arrived := s.ingest.NewBody(), s.backend.Standing(), c.conn.Arrived()
	err := errNotStored
	if time.Since(arrived) < answerTimeout {
		err = c.prepareAtOnce(standing, p, body, arrived)
	}
	if err == nil {
		s.submit(standing, request.Batch{Events: p.Events, Sink: expressSink{p, c}, Arrived: arrived})
		return
	}
	p.Recycle()

	c.mu.Lock()
	stays := c.stage == checking
	if stays {
		c.enter(detoured, bodyTimeout) // the wait and postEvents keep to shorter deadlines themselves
	}
	c.mu.Unlock()
	switch {
	case !stays:
	case errors.Is(err, ingest.ErrBusy):
		c.lane.wait(c, body, arrived)
	default:
		c.detour(body, false)
	}
}

// detour has postEvents answer a post, which may have waited for the quota already.
func (c *expressConn) detour(body []byte, waited bool) {
	s := c.lane.server
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.request == nil { // it was answered at the shutdown
		return
	}
	r := c.request.WithContext(context.WithValue(s.ctx, connectionKey{}, &connection{express: c.conn, posting: c.posting, waited: waited}))
	r.Body = io.NopCloser(bytes.NewReader(bytes.Clone(body)))
	go func() {
		defer s.survive(c.abort)
		var answer recordedAnswer
		s.ServeHTTP(&answer, r)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.send(&answer)
	}()
}

func (c *expressConn) abort() { c.conn.Close(http.ErrAbortHandler) }

// prepareAtOnce is prepare for a body that is all here. It returns ingest.ErrBusy if only the quota is lacking.
func (c *expressConn) prepareAtOnce(standing *Standing, p *ingest.Body, body []byte, arrived time.Time) error {
	s := c.lane.server
	p.Age = c.posting.ageAt(arrived)
	text, ok := p.Grow(s.ctx, len(body), 0)
	if !ok || standing.refusesEvents() != nil {
		return errNotStored
	}
	copy(text, body)
	if err := p.TakeIn(s.ctx, 0); err != nil {
		return err
	}
	if len(p.Events) == 0 || firstUnknown(standing, p.Events) >= 0 {
		return errNotStored
	}
	return s.qualify(&c.posting, &connection{express: c.conn}, p, arrived)
}

// expressSink is a post that nobody waits for.
type expressSink struct {
	*ingest.Body
	to *expressConn
}

// Done answers the request after the last event.
func (e expressSink) Done(index int, result request.Result) {
	e.Body.Done(index, result)
	select {
	case <-e.Answered():
		e.to.acknowledge(e.Body)
	default:
	}
}

func (c *expressConn) acknowledge(p *ingest.Body) {
	s := c.lane.server
	defer p.Recycle()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stage != checking {
		return
	}
	if err := s.acknowledge(&c.answer, p); err != nil {
		s.refuse(&c.answer, c.request, err)
	}
	c.send(&c.answer)
}

// send writes the request's answer, and then closes the connection or makes ready for the next.
func (c *expressConn) send(answer *recordedAnswer) {
	if c.stage == over {
		return
	}
	if c.last {
		answer.Header().Set("Connection", "close")
	}
	c.conn.Write(answer.take())
	c.request = nil
	if c.last {
		c.close()
		return
	}
	c.enter(idle, c.lane.idleTime)
	if c.paused {
		c.paused = false
		c.lane.poller.Post(c.conn.Resume)
	}
}

// refuseLast answers with an error, and closes the connection.
func (c *expressConn) refuseLast(err error) {
	c.last = true
	c.lane.server.refuse(&c.answer, c.request, err)
	c.send(&c.answer)
}

func (c *expressConn) close() {
	c.stage = over
	c.conn.Close(nil)
}

// finishUp closes an idle connection, and gives any other ingest.LingerTime for its answer.
func (c *expressConn) finishUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = true
	if c.stage == idle {
		c.close()
	} else if c.stage != over {
		if c.stage == checking && !c.dated {
			c.date()
		}
		c.enter(c.stage, ingest.LingerTime)
	}
}

// expire closes a connection whose stage has lasted too long, after a refusal if one is owed.
func (c *expressConn) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.stage == over || time.Now().Before(c.deadline):
	case c.stage == idle:
		c.close()
	case c.stage == checking && !c.dated:
		c.date()
	case c.stage == receiving && !c.last:
		c.refuseLast(unreadable(os.ErrDeadlineExceeded))
	default:
		c.refuseLast(errNotStored)
	}
}

// date replaces the first deadline of a check with the one that counts from the body's arrival.
func (c *expressConn) date() {
	sinceRead := lastChance - time.Until(c.deadline)
	left := max(answerTimeout-max(time.Since(c.conn.LastArrival()), sinceRead), lastChance-sinceRead)
	c.dated, c.deadline = true, time.Now().Add(left)
	c.timer.Reset(left)
}

// Owes implements poll.Answerer.
func (c *expressConn) Owes() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stage == receiving {
		c.refuseLast(unreadable(io.ErrUnexpectedEOF))
	}
	c.paused = c.stage == checking || c.stage == detoured
	return c.paused
}

// Closed implements poll.Handler.
func (c *expressConn) Closed(error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leave()
}

// leave takes the connection out of the lane.
func (c *expressConn) leave() {
	c.stage = over
	c.timer.Stop()
	c.lane.conns.Delete(c)
	c.lane.open.Done()
}
