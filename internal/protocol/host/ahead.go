package host

import (
	"rove.example/rove/internal/protocol/forecast"
	"rove.example/rove/internal/protocol/peerproto"
)

// keepGuess takes in a copy that a leader has sent ahead of this node's next event. The monitor has not
// moved: a commit that builds on the copy is checked like any other.
func (h *Host) keepGuess(g *peerproto.Grant, earlier *resident) {
	if earlier != nil && earlier.operation != nil {
		return
	}
	if earlier != nil {
		h.residents.forget(earlier)
	}
	s := h.residents.open(name{g.Key, hashKey(g.Key)})
	h.residents.countIdle(s, -1)
	s.setState(0, g.Data)
	s.version, s.rules, s.guessed, s.idleSince, s.recent = g.Version, g.Rules, true, h.env.Now, true
	s.outdate()
	h.residents.countIdle(s, 1)
	h.residents.makeRoom(s)
}

// describeStep gives a new commit what its leader learns from.
func (s *resident) describeStep() {
	last := s.events[max(s.folded, 1)-1].event()
	s.commit.LastType, s.commit.Guessed, s.guessed = uint16(forecast.TypeOf(last.Entity, last.Type)), s.guessed, false
}
