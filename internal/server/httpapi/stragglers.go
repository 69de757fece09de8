package httpapi

import (
	"sync"
	"time"
)

const (
	// stragglerTime bounds how long an answer waits for the rest of its frame.
	stragglerTime = 20 * time.Millisecond
	// patientTime is how long answers gather for a client that is not waiting for them.
	patientTime = 100 * time.Millisecond
)

// stragglers is links whose answers are written after a fixed wait, in the order that they came.
type stragglers struct {
	wait  time.Duration
	mu    sync.Mutex
	links []straggler
}

type straggler struct {
	link *link
	due  time.Time
}

func (s *stragglers) add(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.links = append(s.links, straggler{l, time.Now().Add(s.wait)}); len(s.links) == 1 {
		time.AfterFunc(s.wait, s.flush)
	}
}

// flush writes for the links that are due. It runs at most four times in a wait, since each run wakes several threads.
func (s *stragglers) flush() {
	now := time.Now()
	s.mu.Lock()
	n := 0
	for n < len(s.links) && !s.links[n].due.After(now) {
		n++
	}
	due := s.links[:n]
	if s.links = s.links[n:]; len(s.links) > 0 {
		time.AfterFunc(max(s.wait/4, s.links[0].due.Sub(now)), s.flush)
	}
	s.mu.Unlock()
	for _, entry := range due {
		l := entry.link
		l.mu.Lock()
		l.due, l.waitingIn = true, nil
		l.mu.Unlock()
		l.flush()
	}
	clear(due)
}
