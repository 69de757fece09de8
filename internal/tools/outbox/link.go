package outbox

import (
	"fmt"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/nodestream"
)

const (
	// window bounds the rows that are sent and not yet answered.
	window = 8 * batchRows
	// windowBytes bounds their size, well under what makes a node stop reading. Probes have half as much again.
	windowBytes = 4 * batchBytes
)

// link is the stream on which rows are sent.
type link struct {
	*nodestream.Stream[row]
	// load is what the open rows add up to, and probes what those of stalled keys do.
	load, probes load
	roll         *roll // that is unanswered, or nil
}

type load struct{ rows, bytes int }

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
	total.rows += sign * r.items()
	total.bytes += sign * r.size
}

// send writes a batch, with a drop notice for each row that holds no valid event. It asks mayWrite at the last moment.
func (l *link) send(rows []row, mayWrite func() error) error {
	var parser event.Parser
	var frames []byte
	now := time.Now()
	if l.Conn.Ages {
		frames = l.Conn.AppendClock(nil, now)
	}
	frames, start := l.BeginEvents(frames, false)
	add := func(e *event.Event, emitted span) {
		if len(frames)-start > batchBytes {
			clientproto.End(frames[start:])
			frames, start = l.BeginEvents(frames, false)
		}
		at := len(frames)
		if frames = clientproto.AppendEvent(frames, e); l.Conn.Ages {
			frames = clientproto.AddEarlier(clientproto.AddAge(frames, at, now.Sub(emitted.to)), at, emitted.to.Sub(emitted.from))
		}
	}
	for _, r := range rows {
		if (len(frames) > windowBytes || l.load.rows >= window) && !r.Probe { // stand-ins have taken the room, so the row is read again
			continue
		}
		for seq := r.stoodIn; seq < r.runEnd(); seq++ {
			add(&event.Event{Entity: r.Entity, Key: r.Key, Type: event.ForgottenType, ID: event.ID{Source: r.Forgotten.Source, Seq: seq + 1}}, r.committed)
		}
		var e event.Event
		if err := r.parse(&parser, &e); err != nil {
			r.Flaw = err.Error()
			e = event.Event{Entity: r.Entity, Key: r.Key, ID: event.ID{Source: r.Source, Seq: r.Seq}, Dropped: true}
		}
		if !r.isRun() {
			add(&e, r.committed)
		}
		r.Line, r.tie, r.sentAt = nil, tie{}, time.Now()
		l.Add(r, r.items())
		l.count(r, 1)
	}
	clientproto.End(frames[start:])
	if err := mayWrite(); err != nil {
		return err
	}
	return l.Write(frames)
}

// checkFresh fails if another relay may have sent the rows so long ago that a repeat would meet an expired key.
func (l *link) checkFresh(rows []row, readAt time.Time) error {
	age := max(time.Since(readAt), time.Since(readAt.Round(0))) // only the wall clock runs while a machine is suspended
	for _, r := range rows {
		if retain := l.Conn.RetainOf(r.Entity); retain > 0 && age > retain/2 {
			return fmt.Errorf("the rows were read %v ago, which is over half the retention of %q, so they are read again", age, r.Entity)
		}
	}
	return nil
}

// receive returns the answers that have come, and waits a while for the first.
func (l *link) receive(wait time.Duration) (received []nodestream.Answer[row], err error) {
	timeout := time.After(wait)
	for len(received) == 0 || len(l.Answers) > 0 {
		select {
		case answers, ok := <-l.Answers:
			if !ok {
				return received, l.Failure()
			}
			for _, a := range l.Match(answers) {
				l.count(a.Item, -1)
				received = append(received, a)
			}
		case <-timeout:
			return received, l.CheckProgress()
		}
	}
	return received, l.CheckProgress()
}
