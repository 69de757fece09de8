package client

import (
	"fmt"
	"slices"

	"rove.example/rove/internal/model/clientproto"
)

// answered is an item that has left the window.
type answered struct {
	*item
	result clientproto.Result
	cause  string
}

// settleAtOnce is how many items are finished under one holding of the client's lock.
const settleAtOnce = 32

// readAnswers runs until the stream fails.
func (l *link) readAnswers() error {
	var (
		payload []byte
		answers []clientproto.Answer
		done    []answered
	)
	for {
		kind, frame, err := clientproto.ReadFrame(l.conn.Reader, payload)
		if err != nil {
			return fmt.Errorf("read answers: %w", err)
		}
		payload = frame
		switch kind {
		case clientproto.Answers:
		case clientproto.Deciding:
			types, err := clientproto.ReadDeciding(payload)
			if err != nil {
				return fmt.Errorf("read the deciding types: %w", err)
			}
			l.sender.intake.deciding.Store(types)
			continue
		case clientproto.Gap:
			if err := l.takeGap(payload); err != nil {
				return err
			}
			continue
		case clientproto.Questions:
			if err := l.takeQuestions(payload); err != nil {
				return err
			}
			continue
		case clientproto.Goodbye:
			return fmt.Errorf("it ended the stream: %q", payload)
		default:
			return fmt.Errorf("it sent a frame of kind %d", kind)
		}
		if answers, err = clientproto.ReadAnswers(answers[:0], payload); err != nil {
			return fmt.Errorf("read answers: %w", err)
		}
		done, err = l.match(answers, done[:0])
		for some := range slices.Chunk(done, settleAtOnce) {
			l.sender.settle(some)
		}
		if err != nil {
			return err
		}
		l.wakeWriter()
		clear(done)
		if cap(done) > 1024 {
			done = nil
		}
	}
}

// takeGap follows a node that has become saturated, or has caught up.
func (l *link) takeGap(payload []byte) error {
	gap, linger, err := clientproto.ReadGap(payload)
	if err != nil {
		return fmt.Errorf("read the gap: %w", err)
	}
	now := l.sender.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if gap != l.askedGap { // events that waited under the old one are not late
		l.excusedUntil = max(l.excusedUntil, now)
	}
	l.askedGap, l.askedLinger = gap, linger
	return nil
}

// match takes the answered items out of the window, and appends to done those that need no resending.
func (l *link) match(answers []clientproto.Answer, done []answered) ([]answered, error) {
	now := l.sender.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent = false
	if len(answers) == 0 { // the node is overloaded, and acknowledges others' events
		l.progressed, l.excusedUntil = true, now+overloadExcuse
	}
	for _, a := range answers {
		for number := a.First; number < a.First+a.Count; number++ {
			i := number - l.base
			if i >= uint64(len(l.sent)) || l.sent[i] == nil {
				return done, fmt.Errorf("it answered item %d, which is not awaited", number)
			}
			it := l.sent[i]
			l.sent[i] = nil
			l.inFlight--
			wasStalled := l.stalledItems[number]
			if wasStalled {
				delete(l.stalledItems, number)
			}
			l.answeredUpTo = max(l.answeredUpTo, number+1)
			if it == handedOver {
				l.progressed = l.progressed || a.Result != clientproto.Retry
				continue
			}
			l.taking = false
			if took, timed := l.batchInterval.answered(number, now); timed {
				l.sender.answerTimes.add(took)
			} else if l.deferrable && l.awaited(number, it) {
				l.sender.answerTimes.add(now - it.sentAt)
			}
			if a.Result == clientproto.Retry || it.isReport() && a.Result != clientproto.Acked {
				if !it.isReport() {
					l.sender.stall.retried(now)
				}
				l.later.push(l.sender.intake.arenaOf(it).moveOut(it))
				l.retried++
				continue
			}
			done = append(done, answered{it, a.Result, a.Cause})
			if it.kind != itemCount && it.kind != itemProbe { // a node takes those even if it can store nothing
				l.heard, l.progressed, l.acknowledged = true, true, true
			}
			if !it.isReport() {
				l.sender.stall.taken(wasStalled || now-it.sentAt >= minTimeout, now)
			}
		}
	}
	gone := 0
	for gone < len(l.sent) && l.sent[gone] == nil {
		gone++
	}
	l.base += uint64(gone)
	if gone == len(l.sent) && cap(l.sent) <= 1024 {
		l.sent = l.sent[:0]
	} else {
		l.sent = l.sent[gone:]
	}
	l.setAlarm(now)
	return done, nil
}

// wakeWriter follows answers, which may have made room for what waits.
func (l *link) wakeWriter() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting || l.sender.stall.proven.Load() {
		l.sender.wake()
	}
}

// settle runs the hooks for answered items, and then finishes them.
func (s *sender) settle(done []answered) {
	for _, a := range done {
		if !a.isReport() {
			s.announce(a)
		}
		if a.result == clientproto.Refused {
			s.giveUp(a.item, true)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range done {
		switch {
		case a.result == clientproto.Refused: // its item is freed
		case a.kind == itemCount:
			s.reported.dropped = a.order
			s.counting.Store(false)
		case a.kind == itemNotes || a.kind == itemProbe:
			s.stored = a.order
			s.notes.stored()
		case a.kind == itemFilter:
			s.filters--
			if s.filters == 0 {
				s.reported.filtered = a.order
			}
		default:
			if a.kind == itemEvent && a.result == clientproto.Acked {
				s.stats.Acked++
			} else if a.kind == itemEvent {
				s.stats.Conflicts++
			}
			s.finish(a.item)
		}
	}
	s.endFlushes()
}

// announce tells the hooks how an event or a notice ended.
func (c *Client) announce(a answered) {
	switch {
	case a.result == clientproto.Acked && c.options.OnAck != nil:
		e := a.event()
		c.options.OnAck(Ack{Entity: e.Entity, Key: e.Key, Type: e.Type, ID: e.ID, After: e.After, Resumes: e.Resumes, Dropped: e.Dropped})
	case a.result != clientproto.Acked && a.kind == itemEvent:
		if a.result == clientproto.Conflict {
			a.cause = "its identity was used with other content"
		}
		e := a.event()
		c.report(fmt.Errorf("%w: %.100q of %.100q %.100q: %s", ErrRefused, e.Type, e.Entity, e.Key, a.cause))
	}
}
