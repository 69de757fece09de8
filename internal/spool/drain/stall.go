package drain

import (
	"sync"
	"sync/atomic"
	"time"
)

// stall tells the stall of some keys from an outage of all, by the order of the answers to events and notices.
//
// An acknowledgement alone shows nothing, since it may be the first after an outage. So only a retry can make a client
// drop stalled events: one that follows a new item's acknowledgement, when for a second only new items have gone through.
type stall struct {
	begun  atomic.Bool // an item has got a retry since a stalled one last went through
	proven atomic.Bool // and the drainer has yet to act on that

	mu     sync.Mutex
	since  time.Duration // when the first new item went through, or 0
	passed bool          // one has since the last retry
}

// retried follows an answer that asks for an item again.
func (s *stall) retried(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passed && now-s.since >= minTimeout {
		s.proven.Store(true)
	}
	s.passed = false
	s.begun.Store(true)
}

// taken follows any other answer.
func (s *stall) taken(wasStalled bool, now time.Duration) {
	if !s.begun.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passed = !wasStalled; wasStalled {
		s.since = 0
		s.begun.Store(false)
		s.proven.Store(false)
	} else if s.since == 0 {
		s.since = now
	}
}
