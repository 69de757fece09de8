package host

import (
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

// An event that finds its key's commit in flight need not wait for the answer. The host folds it into the state that it has
// sent, and a second commit follows the first. Nothing new is trusted: the home accepts the second only on top of the first,
// so its Done answers the events of both, and its refusal has them all folded again. See journal/commits-that-follow.md.

// earlierCommit is what an operation remembers of a commit that another has followed.
type earlierCommit struct {
	version, base uint64
	guessed       bool
	sentAt        time.Duration
}

// startFollowers is due once an iteration's events are admitted, so that those of one key share a commit.
func (h *Host) startFollowers() {
	for _, s := range h.followers {
		if h.mayFollow(s) {
			h.follow(s)
		}
	}
	clear(h.followers)
	h.followers = h.followers[:0]
}

// mayFollow leaves out a key that other hosts want, since its second commits could be refused before each first one is answered.
// Nor may an operation keep its place in this way while others wait for one.
func (h *Host) mayFollow(s *resident) bool {
	if s.operation == nil || s.phase != committing || s.folded == len(s.events) || s.earlier.version != 0 {
		return false
	}
	wanted, plain := s.crowded || s.refused || s.away, !s.large() && s.commit.Flags&peerproto.Pieced == 0 && !s.ferried
	return !wanted && plain && s.limiter != nil && h.waiting() == 0
}

// follow sends the second commit, if its fold is quick and lacks nothing. Otherwise it changes nothing.
func (h *Host) follow(s *resident) {
	m := &h.monitor
	if entity, key := h.rulesOf(s); entity == nil || h.adoptionOf(s).compiling || m.Load(entity, key, s.state()) != nil {
		return
	}
	m.Supervise(h.slow.inTime)
	h.slow.pauses = 0
	f := h.folding(s, h.ripe(s))
	f.first, f.folded = s.folded, s.folded
	if f.run(m, func() bool { return true }) && f.folded > f.first {
		s.earlier = earlierCommit{s.commit.Version, s.commit.Base, s.commit.Guessed, s.committedAt}
		h.commit(s, m, &f)
	}
}

// earlierDone answers the events of the first commit, unless they have been folded again since.
func (h *Host) earlierDone(s *resident, d *peerproto.Done) {
	earlier, n := s.earlier, 0
	s.earlier = earlierCommit{}
	h.env.Witnessed.Note(s.shard, d.Commit)
	h.count(earlier.base, earlier.guessed, d.LastHost)
	for s.phase == committing && n < s.folded && s.events[n].version == d.Version {
		n++
	}
	if n == 0 {
		return
	}
	h.noteAnswer(s, earlier.sentAt)
	h.answerFirst(s, n)
	s.startedAt, h.followers = s.committedAt, append(h.followers, s)
}
