package ingest

import (
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
)

// stragglerTime bounds how long an answer waits for the rest of its frame.
const stragglerTime = 20 * time.Millisecond

// stragglers is streams whose answers are written after a wait.
type stragglers struct {
	// gap is the least time between two runs of flush, since each wakes several threads. Without one, the poller's ticks run it.
	gap     time.Duration
	mu      sync.Mutex
	streams []*Stream
}

func (s *stragglers) add(st *Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams = append(s.streams, st); len(s.streams) == 1 && s.gap > 0 {
		time.AfterFunc(s.gap, s.flush)
	}
}

// flush writes for the streams that are due.
func (s *stragglers) flush() {
	s.mu.Lock()
	streams := s.streams
	s.streams = make([]*Stream, 0, len(streams))
	s.mu.Unlock()
	now := time.Now()
	for _, st := range streams {
		st.mu.Lock()
		listed := st.waitingIn == s
		waits := listed && !st.answers.Empty() && now.Before(st.writeBy)
		if listed && !waits {
			st.due, st.waitingIn = true, nil
		}
		st.mu.Unlock()
		if waits {
			s.add(st)
		} else if listed {
			st.flush()
		}
	}
}

// writeLater has an answer to a frame written in time. The caller holds mu.
func (st *Stream) writeLater(f *frame, deferrable bool) {
	queue, by := &st.server.deferred, f.arrived.Add(limits.DeferAnswers)
	switch {
	case !deferrable && st.waitingIn == &st.server.stragglers && st.unwritten > 1:
		return
	case !deferrable:
		queue = &st.server.stragglers
		by = time.Now().Add(stragglerTime)
	case f.unanswered == 0 && time.Now().After(by): // the answers to part of a frame gather until the next tick
		st.due = true
	}
	if st.unwritten == 1 || by.Before(st.writeBy) {
		st.writeBy = by
	}
	if st.waitingIn == nil || st.waitingIn != queue && queue == &st.server.stragglers {
		st.waitingIn = queue
		queue.add(st)
	}
}
