package drain

import (
	"fmt"
	"io"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/clientproto"
)

// answered is an item that has left the window.
type answered struct {
	*item
	result clientproto.Result
	cause  string
}

// scratch is room for reading frames.
type scratch struct {
	payload []byte
	answers []clientproto.Answer
	done    []answered
}

// readAnswers runs until the link ends.
func (l *link) readAnswers() {
	if l.pipe != nil {
		l.awaitAnswers()
		return
	}
	var err error
	for err == nil {
		err = l.readFrame(l.conn.Reader)
	}
	l.end(err)
}

func (l *link) readFrame(from io.Reader) error {
	kind, payload, err := clientproto.ReadFrame(from, l.payload)
	if err != nil {
		return fmt.Errorf("read answers: %w", err)
	}
	switch l.payload = payload; kind {
	case clientproto.Answers:
		return l.readResults(payload)
	case clientproto.Deciding:
		types, err := clientproto.ReadDeciding(payload)
		if err != nil {
			return fmt.Errorf("read the deciding types: %w", err)
		}
		l.drainer.pace.deciding.Store(types)
	case clientproto.Beat:
		l.drainer.beat.Hear(payload, time.Since(alarm.Epoch))
	case clientproto.Questions:
		return l.takeQuestions(payload)
	case clientproto.Roll:
		number, err := clientproto.ReadNumber(payload)
		if err != nil {
			return fmt.Errorf("read a roll: %w", err)
		}
		l.takeRoll(number)
	case clientproto.Goodbye:
		return fmt.Errorf("it ended the stream: %q", payload)
	default:
		return fmt.Errorf("it sent a frame of kind %d", kind)
	}
	return nil
}

func (l *link) readResults(payload []byte) (err error) {
	if l.answers, err = clientproto.ReadAnswers(l.answers[:0], payload); err != nil {
		return fmt.Errorf("read answers: %w", err)
	}
	l.done, err = l.match(l.answers, l.done[:0])
	if l.drainer.settle(l.done); err == nil {
		l.wakeWriter()
	}
	if clear(l.done); cap(l.done) > 1024 {
		l.done = nil
	}
	return err
}

// match takes the answered items out of the window, and appends to done those that need no resending.
func (l *link) match(answers []clientproto.Answer, done []answered) ([]answered, error) {
	now := l.drainer.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silent = false
	if len(answers) == 0 { // the node is overloaded, and acknowledges others' events
		l.progressed, l.excusedUntil = true, now+overloadExcuse
		l.drainer.showLife()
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
			if l.taking = false; l.conn.IsFar() {
				l.conn.NoteAnswer(now - it.sentAt)
			}
			if took, timed := l.batchInterval.answered(number, now); timed {
				l.drainer.answerTimes.add(took)
			} else if l.deferrable && l.awaited(number, it) {
				l.drainer.answerTimes.add(now - it.sentAt)
			}
			if a.Result == clientproto.Retry {
				if !it.isReport() {
					l.drainer.stall.retried(now)
				}
				l.later.push(it)
				l.retried++
				continue
			}
			done = append(done, answered{it, a.Result, a.Cause})
			if it.kind < itemProbe { // a node takes those even if it can store nothing
				l.progressed, l.acknowledged = true, true
			}
			if !it.isReport() {
				l.drainer.stall.taken(wasStalled || now-it.sentAt >= minTimeout, now)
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
	if l.waiting || l.drainer.stall.proven.Load() {
		l.drainer.Wake()
	}
}

// settle tells the writer of answered items, and then finishes them.
func (s *Drainer) settle(done []answered) {
	if len(done) == 0 {
		return
	}
	for _, a := range done {
		s.announce(a)
	}
	now := s.now()
	s.mu.Lock()
	for _, a := range done {
		if a.kind < itemProbe {
			s.waitingSince = now
		}
		switch {
		case a.kind == itemTally:
			s.tally.counting = noPosition
			continue
		case a.kind == itemLoss:
			s.ledger.decide(a.item, lost)
		case a.kind == itemEvent && a.result == clientproto.Refused:
			s.drop(a.item, refused)
			s.released.push(a.item)
			continue
		case a.kind == itemNotice && a.result == clientproto.Refused: // the node has put its key in a filter
			s.noteUnnamed(a.item)
		case a.kind == itemEvent && a.result == clientproto.Acked:
			s.ledger.decide(a.item, acked)
		case a.kind == itemEvent:
			s.ledger.decide(a.item, conflict)
		}
		s.finish(a.item)
	}
	s.mu.Unlock()
	s.progressed()
}

// announce tells the writer how an item ended.
func (s *Drainer) announce(a answered) {
	switch {
	case a.result == clientproto.Acked && s.config.WantsAcks && !a.isReport():
		s.ring.Acked(a.data)
	case a.result != clientproto.Acked && a.kind == itemEvent:
		if a.result == clientproto.Conflict {
			a.cause = "its identity was used with other content"
		}
		e := a.event()
		s.ring.Report(fmt.Errorf("%w: %.100q of %.100q %.100q: %s", ErrRefused, e.Type, e.Entity, e.Key, a.cause))
	case a.result == clientproto.Refused && a.isReport():
		s.ring.Report(fmt.Errorf("the node refused a report: %s", a.cause))
	}
}
