package ingest

import (
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	// stragglerTime bounds how long an answer waits for the rest of its frame.
	stragglerTime = 20 * time.Millisecond
	// deferTime is how long answers gather for a client that is not waiting for them.
	deferTime = limits.DeferAnswers
)

// stragglers is streams whose answers are written after a wait, in the order that they came.
type stragglers struct {
	wait    func() time.Duration
	mu      sync.Mutex
	streams []straggler
}

type straggler struct {
	stream *Stream
	due    time.Time
}

func (s *stragglers) add(st *Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := s.wait()
	s.streams = append(s.streams, straggler{st, time.Now().Add(wait)})
	if len(s.streams) == 1 {
		time.AfterFunc(wait, s.flush)
	}
}

// flush writes for the streams that are due. It runs at most four times in a wait, since each run wakes several threads.
func (s *stragglers) flush() {
	now := time.Now()
	s.mu.Lock()
	n := 0
	for n < len(s.streams) && !s.streams[n].due.After(now) {
		n++
	}
	due := s.streams[:n]
	s.streams = s.streams[n:]
	if len(s.streams) > 0 {
		time.AfterFunc(max(s.wait()/4, s.streams[0].due.Sub(now)), s.flush)
	}
	s.mu.Unlock()
	for _, entry := range due {
		st := entry.stream
		st.mu.Lock()
		st.due, st.waitingIn = true, nil
		st.mu.Unlock()
		st.flush()
	}
	clear(due)
}
