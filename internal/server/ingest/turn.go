package ingest

import (
	"bytes"
	"time"

	"rove.example/rove/internal/model/request"
)

// Turn is a place in the line for the quota of bodies. It lets thousands wait with no goroutine and no Body each.
type Turn struct {
	server *Server
	lines  int
	share  share
	claim  *claim
	place  Place
}

func countLines(text []byte) int { return max(1, bytes.Count(text, []byte{'\n'})) }

func quotaClaim(s *share, lines int) claim {
	return claim{share: s, amount: lines, heavy: lines > request.SmallBatch}
}

// NewTurn returns one for a body's text, which has some beginning. See Recognize.
func (s *Server) NewTurn(text, beginning []byte) *Turn {
	t := &Turn{server: s, lines: countLines(text), place: s.placeOf(beginning)}
	t.share.since = t.place.since
	return t
}

// IsSmall is as for a Body.
func (t *Turn) IsSmall() bool { return t.lines <= request.SmallBatch }

// Await joins the line. granted is called once the turn has come, perhaps at once, and must not block. Use is then due.
func (t *Turn) Await(granted func()) {
	c := quotaClaim(&t.share, t.lines)
	c.granted = granted
	if t.claim = t.server.bodyQuota.ask(c); t.claim == nil {
		granted()
	}
}

// GiveUp leaves the line, and keeps the place for the body's next try. It fails if the turn has come.
func (t *Turn) GiveUp() bool {
	left := t.claim != nil && t.server.bodyQuota.withdraw(t.claim)
	if left {
		t.server.Keep(t.place)
	}
	return left
}

// Use gives a new body the part of the quota that a turn was granted, so that TakeIn need not wait.
func (b *Body) Use(t *Turn) { b.queued = t.share }

// MovedAt is when a large body that had waited for the quota last got it.
func (s *Server) MovedAt() time.Time {
	s.bodyQuota.mu.Lock()
	defer s.bodyQuota.mu.Unlock()
	return s.bodyQuota.movedAt
}

// Crowded reports whether bodies wait for the quota.
func (s *Server) Crowded() bool { return s.bodyQuota.load().ForRoom > 0 }
