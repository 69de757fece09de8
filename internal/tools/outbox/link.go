package outbox

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// window bounds the rows that are sent and not yet answered.
	window = 8 * batchRows
	// windowBytes bounds their size, well under what makes a node stop reading. Probes have half as much again.
	windowBytes = 4 * batchBytes
	// nodeTimeout is how long a node may take nothing. It is above the 4 s in which a live node answers.
	nodeTimeout = 5 * time.Second
)

// link is a stream to one node. Unlike a POST it gets an answer for each event, so a stalled key holds up no other.
type link struct {
	conn *clientproto.Conn
	host string
	// open holds the unanswered rows by their numbers in the stream.
	open map[uint64]row
	sent uint64
	// load is what the open rows add up to, and probes what those of stalled keys do.
	load, probes load
	// waitingSince is when the node last took an event, or was next given one. It is zero if nothing is owed.
	waitingSince time.Time

	answers chan []clientproto.Answer // closed when the stream breaks
	broken  error                     // set before that
}

type load struct{ rows, bytes int }

// answer is what a node said of a row.
type answer struct {
	row
	result clientproto.Result
	cause  string
}

func dial(ctx context.Context, node *url.URL, token string, secure *tls.Config) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	conn, err := clientproto.Dial(ctx, node, token, secure)
	if err != nil {
		return nil, err
	}
	l := &link{conn: conn, host: node.Host, open: map[uint64]row{}, answers: make(chan []clientproto.Answer, 2*window)}
	go l.read()
	return l, nil
}

func (l *link) read() {
	defer close(l.answers)
	for l.broken == nil {
		kind, payload, err := clientproto.ReadFrame(l.conn.Reader, nil)
		switch {
		case err != nil:
			l.broken = err
		case kind == clientproto.Goodbye:
			l.broken = fmt.Errorf("it said %q", payload)
		case kind == clientproto.Answers:
			var answers []clientproto.Answer
			answers, l.broken = clientproto.ReadAnswers(nil, payload)
			l.answers <- answers
		}
	}
}

func (l *link) hasRoom() bool { return l.load.rows+batchRows <= window && l.load.bytes < windowBytes }

func (l *link) hasRoomToProbe() bool {
	return l.probes.rows < window/2 && l.probes.bytes < windowBytes/2
}

// count adds a row to the load, or with a sign of -1 takes it off.
func (l *link) count(r row, sign int) {
	total := &l.load
	if r.Probe {
		total = &l.probes
	}
	total.rows += sign
	total.bytes += sign * r.size
}

// send writes a batch, with a drop notice for each row that holds no valid event. It asks mayWrite at the last moment.
func (l *link) send(rows []row, mayWrite func() error) error {
	var parser event.Parser
	frame := clientproto.Begin(nil, clientproto.Events)
	for _, r := range rows {
		var e event.Event
		if err := parser.Parse(r.Line, &e); err != nil {
			r.Flaw = err.Error()
			e = event.Event{Entity: r.Entity, Key: r.Key, ID: event.ID{Source: r.Source, Seq: r.Seq}, Dropped: true}
		}
		frame = clientproto.AppendEvent(frame, &e)
		r.Line = nil
		l.open[l.sent] = r
		l.count(r, 1)
		l.sent++
	}
	clientproto.End(frame)
	if err := mayWrite(); err != nil {
		return err
	}
	if l.waitingSince.IsZero() {
		l.waitingSince = time.Now()
	}
	_ = l.conn.SetWriteDeadline(time.Now().Add(nodeTimeout)) // Write fails too
	_, err := l.conn.Write(frame)
	return err
}

// checkFresh fails if another relay may have sent the rows so long ago that a repeat would meet an expired key.
func (l *link) checkFresh(rows []row, readAt time.Time) error {
	age := max(time.Since(readAt), time.Since(readAt.Round(0))) // only the wall clock runs while a machine is suspended
	for _, r := range rows {
		if retain := l.conn.RetainOf(r.Entity); retain > 0 && age > retain/2 {
			return fmt.Errorf("the rows were read %v ago, which is over half the retention of %q, so they are read again", age, r.Entity)
		}
	}
	return nil
}

// receive returns the answers that have come, and waits a while for the first.
func (l *link) receive(wait time.Duration) (received []answer, err error) {
	timeout := time.After(wait)
	for len(received) == 0 || len(l.answers) > 0 {
		select {
		case answers, ok := <-l.answers:
			if !ok {
				return received, fmt.Errorf("the stream to %s broke: %w", l.host, l.broken)
			}
			received = l.match(received, answers)
		case <-timeout:
			return received, l.checkProgress()
		}
	}
	return received, l.checkProgress()
}

// match takes the answered rows out of the open ones, and appends them to received.
func (l *link) match(received []answer, answers []clientproto.Answer) []answer {
	for _, a := range answers {
		for number := a.First; number < min(a.First+a.Count, l.sent); number++ {
			if r, ok := l.open[number]; ok {
				received = append(received, answer{r, a.Result, a.Cause})
				delete(l.open, number)
				l.count(r, -1)
			}
		}
		switch {
		case a.Result == clientproto.Retry:
		case len(l.open) == 0:
			l.waitingSince = time.Time{}
		default:
			l.waitingSince = time.Now()
		}
	}
	return received
}

func (l *link) checkProgress() error {
	if !l.waitingSince.IsZero() && time.Since(l.waitingSince) > nodeTimeout {
		return fmt.Errorf("%s has taken no event for %v", l.host, nodeTimeout)
	}
	return nil
}

func (l *link) close() {
	_ = l.conn.Close()
	for range l.answers { // until the reader has ended
	}
}
