package outbox

import (
	"fmt"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// nodeTimeout is how long a node may take nothing. It is above the 4 s in which a live node answers.
	nodeTimeout = 5 * time.Second
	// waitingFrames bounds the frames of questions that wait. A node repeats those that are dropped.
	waitingFrames = 1024
)

// stream is a connection to one node. Unlike a POST it gets an answer for each item, so a stalled key holds up no other.
type stream[T any] struct {
	conn *clientproto.Conn
	host string
	// open holds what is unanswered, under the number of each of its items.
	open map[uint64]*answer[T]
	sent uint64
	// waitingSince is when the node last took an item, or was next given one. It is zero if nothing is owed.
	waitingSince time.Time

	questions chan []clientproto.Question
	answers   chan []clientproto.Answer // closed when the stream breaks
	broken    error                     // set before that
}

// answer is what a node said of something that was sent as one or more items. It is Acked only if all were.
type answer[T any] struct {
	item   T
	result clientproto.Result
	cause  string
	left   int // its unanswered items
}

func newStream[T any](conn *clientproto.Conn, host string) *stream[T] {
	s := &stream[T]{conn: conn, host: host, open: map[uint64]*answer[T]{},
		questions: make(chan []clientproto.Question, waitingFrames), answers: make(chan []clientproto.Answer, 2*window)}
	go s.read()
	return s
}

func (s *stream[T]) read() {
	defer close(s.answers)
	for s.broken == nil {
		kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
		switch {
		case err != nil:
			s.broken = err
		case kind == clientproto.Goodbye:
			s.broken = fmt.Errorf("it said %q", payload)
		case kind == clientproto.Answers:
			var answers []clientproto.Answer
			answers, s.broken = clientproto.ReadAnswers(nil, payload)
			s.answers <- answers
		case kind == clientproto.Questions:
			var questions []clientproto.Question
			questions, s.broken = clientproto.ReadQuestions(nil, payload)
			select {
			case s.questions <- questions:
			default:
			}
		}
	}
}

// add notes that the next items to be written are of one thing.
func (s *stream[T]) add(thing T, items int) {
	pending := &answer[T]{item: thing, left: items}
	for range items {
		s.open[s.sent] = pending
		s.sent++
	}
}

// unanswered yields each thing that is open, once for each of its items.
func (s *stream[T]) unanswered(yield func(T) bool) {
	for _, pending := range s.open {
		if !yield(pending.item) {
			return
		}
	}
}

func (s *stream[T]) write(frames []byte) error {
	if s.waitingSince.IsZero() && len(s.open) > 0 {
		s.waitingSince = time.Now()
	}
	_ = s.conn.SetWriteDeadline(time.Now().Add(nodeTimeout)) // Write fails too
	_, err := s.conn.Write(frames)
	return err
}

// match takes the answered items out of the open ones, and returns what they complete.
func (s *stream[T]) match(answers []clientproto.Answer) (received []answer[T]) {
	for _, a := range answers {
		for number := a.First; number < min(a.First+a.Count, s.sent); number++ {
			pending, ok := s.open[number]
			if !ok {
				continue
			}
			delete(s.open, number)
			if a.Result != clientproto.Acked && pending.result != clientproto.Retry {
				pending.result, pending.cause = a.Result, a.Cause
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

// failure is for a caller that has found answers closed.
func (s *stream[T]) failure() error {
	return fmt.Errorf("the stream to %s broke: %w", s.host, s.broken)
}

func (s *stream[T]) checkProgress() error {
	if !s.waitingSince.IsZero() && time.Since(s.waitingSince) > nodeTimeout {
		return fmt.Errorf("%s has taken nothing for %v", s.host, nodeTimeout)
	}
	return nil
}

func (s *stream[T]) close() {
	_ = s.conn.SetWriteDeadline(time.Now().Add(pollInterval))
	_, _ = s.conn.Write(clientproto.AppendFrame(nil, clientproto.Farewell, nil)) // a node only counts those that are missing
	_ = s.conn.Close()
	for range s.answers { // until the reader has ended
	}
}
