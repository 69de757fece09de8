package ingest

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// A refused body is remembered for at least rememberFor, unless maxRemembered others are refused sooner.
	rememberFor, maxRemembered = 10 * time.Second, 1 << 13
)

// seniority remembers when the bodies that were refused first came, by a hash of how they begin. One that went to the back
// at each try could be overtaken until the events that follow its own had timed out. See journal/overload.md.
type seniority struct {
	seed maphash.Seed

	mu            sync.Mutex
	recent, older map[uint64]time.Time
	recentSince   time.Time
}

// Recognize gives a body the place in line that it had when it was last refused, by the bytes that it begins with.
func (s *Server) Recognize(b *Body, beginning []byte) Place {
	place := s.placeOf(beginning)
	b.share.since, b.queued.since = place.since, place.since
	return place
}

func (s *Server) placeOf(beginning []byte) Place {
	hash := maphash.Bytes(s.seniority.seed, beginning)
	return Place{hash, s.seniority.find(hash, time.Now())}
}

// Place is a body's place in line. The zero Place is none.
type Place struct {
	hash  uint64
	since time.Time
}

// Keep keeps a place for the next try of a body that has been refused.
func (s *Server) Keep(p Place) {
	if p != (Place{}) {
		s.seniority.remember(p.hash, p.since, time.Now())
	}
}

func (s *seniority) find(hash uint64, now time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	if since, ok := s.recent[hash]; ok {
		return since
	}
	if since, ok := s.older[hash]; ok {
		return since
	}
	return now
}

func (s *seniority) remember(hash uint64, since, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	if s.recent == nil {
		s.recent = map[uint64]time.Time{}
	}
	s.recent[hash] = since
}

func (s *seniority) age(now time.Time) {
	if now.Sub(s.recentSince) >= rememberFor || len(s.recent) >= maxRemembered {
		s.recent, s.older, s.recentSince = nil, s.recent, now
	}
}
