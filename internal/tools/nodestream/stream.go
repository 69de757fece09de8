// Package nodestream is the stream to a node, for tools that can send an event again until it is acknowledged.
package nodestream

import (
	"fmt"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// Timeout is how long a node may take nothing. It is above the 4 s in which a live node answers.
	Timeout = 5 * time.Second
	// waitingFrames bounds the frames of questions that wait. A node repeats those that are dropped.
	waitingFrames = 1024
	// waitingAnswers does the same for frames of answers. No user has as many items open, so the reader never waits.
	waitingAnswers = 1 << 15
)

// Stream is a connection to one node. Unlike a POST it gets an answer for each item, so a stalled key holds up no other.
type Stream[T any] struct {
	Conn *clientproto.Conn
	host string
	// open holds what is unanswered, under the number of each of its items.
	open    map[uint64]*Answer[T]
	sent    uint64
	patient bool // as the node was last told
	// waitingSince is when the node last took an item, or was next given one. It is zero if nothing is owed.
	waitingSince time.Time

	Questions chan []clientproto.Question
	Rolls     chan uint64               // has only the newest
	Answers   chan []clientproto.Answer // closed when the stream breaks
	broken    error                     // set before that
}

// Answer is what a node said of something that was sent as one or more items. It is Acked only if all were.
type Answer[T any] struct {
	Item   T
	Result clientproto.Result
	Cause  string
	left   int       // its unanswered items
	added  time.Time // if the node is far
}

func newStream[T any](conn *clientproto.Conn, host string) *Stream[T] {
	s := &Stream[T]{Conn: conn, host: host, open: map[uint64]*Answer[T]{},
		Rolls: make(chan uint64, 1), Questions: make(chan []clientproto.Question, waitingFrames), Answers: make(chan []clientproto.Answer, waitingAnswers)}
	go s.read()
	return s
}

func (s *Stream[T]) read() {
	defer close(s.Answers)
	for s.broken == nil {
		kind, payload, err := clientproto.ReadFrame(s.Conn.Reader, nil)
		switch {
		case err != nil:
			s.broken = err
		case kind == clientproto.Goodbye:
			s.broken = fmt.Errorf("it said %q", payload)
		case kind == clientproto.Answers:
			var answers []clientproto.Answer
			answers, s.broken = clientproto.ReadAnswers(nil, payload)
			s.Answers <- answers
		case kind == clientproto.Roll:
			var roll uint64
			if roll, s.broken = clientproto.ReadNumber(payload); s.broken == nil {
				select {
				case <-s.Rolls:
				default:
				}
				s.Rolls <- roll
			}
		case kind == clientproto.Questions:
			var questions []clientproto.Question
			questions, s.broken = clientproto.ReadQuestions(nil, payload)
			select {
			case s.Questions <- questions:
			default:
			}
		}
	}
}

// Add notes that the next items to be written are of one thing.
func (s *Stream[T]) Add(thing T, items int) {
	pending := &Answer[T]{Item: thing, left: items}
	if s.Conn.IsFar() {
		pending.added = time.Now()
	}
	for range items {
		s.open[s.sent] = pending
		s.sent++
	}
}

// Unanswered yields each thing that is open, once for each of its items.
func (s *Stream[T]) Unanswered(yield func(T) bool) {
	for _, pending := range s.open {
		if !yield(pending.Item) {
			return
		}
	}
}

// Write sends whole frames.
func (s *Stream[T]) Write(frames []byte) error {
	if s.waitingSince.IsZero() && len(s.open) > 0 {
		s.waitingSince = time.Now()
	}
	_ = s.Conn.SetWriteDeadline(time.Now().Add(Timeout)) // Write fails too
	_, err := s.Conn.Write(frames)
	return err
}

// Match takes the answered items out of the open ones, and returns what they complete.
func (s *Stream[T]) Match(answers []clientproto.Answer) (received []Answer[T]) {
	for _, a := range answers {
		for number := a.First; number < min(a.First+a.Count, s.sent); number++ {
			pending, ok := s.open[number]
			if !ok {
				continue
			}
			if delete(s.open, number); s.Conn.IsFar() {
				s.Conn.NoteAnswer(time.Since(pending.added))
			}
			if a.Result != clientproto.Acked && pending.Result != clientproto.Retry {
				pending.Result, pending.Cause = a.Result, a.Cause
			}
			if pending.left--; pending.left == 0 {
				received = append(received, *pending)
			}
		}
		switch {
		case a.Result == clientproto.Retry:
		case len(s.open) == 0:
			s.waitingSince = time.Time{}
		default:
			s.waitingSince = time.Now()
		}
	}
	return received
}

// Failure is for a caller that has found answers closed.
func (s *Stream[T]) Failure() error {
	return fmt.Errorf("the stream to %s broke: %w", s.host, s.broken)
}

// CheckProgress fails if the node owes answers and has taken nothing for too long.
func (s *Stream[T]) CheckProgress() error {
	if !s.waitingSince.IsZero() && time.Since(s.waitingSince) > Timeout {
		return fmt.Errorf("%s has taken nothing for %v", s.host, Timeout)
	}
	return nil
}

// Close says farewell, and ends the stream.
func (s *Stream[T]) Close() {
	s.Conn.HangUp()
	for range s.Answers { // until the reader has ended
	}
}
