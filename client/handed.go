package client

import (
	"slices"

	"rove.example/rove/internal/model/causal"
)

// maxWaiting bounds the messages that a later branch can still take for its own.
const maxWaiting = 64

// unclaimed has the tokens of a stream's messages for which no branch has begun. The reader may have
// handed those to an older branch. A message that got a worker of its own is taken to go only there.
// It is an immutable value.
type unclaimed struct {
	older   Token
	waiting []Token // oldest first
	fresh   bool    // the last of them is the stream's latest message
	first   bool    // that is its first message, which a pool's workers may wait for too
	forks   bool    // a later message has got a worker of its own
}

func (m *messageNews) noteMessage(t Token, first bool) {
	if !m.shared.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	next := m.unclaimedNow()
	if len(next.waiting) == maxWaiting {
		next.older, next.waiting = next.older.Join(next.waiting[0]), next.waiting[1:]
	}
	next.waiting, next.fresh, next.first = append(slices.Clip(next.waiting), t), true, first
	m.unclaimed.Store(&next)
}

// claim gives a new branch the latest message. One that begins in a goroutine of its own may be late, and takes any.
func (m *messageNews) claim() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if next := m.unclaimedNow(); len(next.waiting) > 0 && (next.fresh || m.reader.Load() != uint64(thisGoroutine())) {
		next.waiting, next.fresh, next.forks = next.waiting[:len(next.waiting)-1], false, !next.first
		m.unclaimed.Store(&next)
	}
}

func (m *messageNews) unclaimedNow() unclaimed {
	if now := m.unclaimed.Load(); now != nil {
		return *now
	}
	return unclaimed{}
}

// isNews reports whether a clock has something that came after the branch began.
func (s heldStream) isNews(heard causal.Clock) bool {
	var known causal.Clock
	if s.known != nil {
		known = s.known.clock(heard.Entity, heard.Key, nil)
	}
	return !slices.Equal(known.Join(heard).Latest, known.Latest)
}

// mayBeHanded marks a key's clock if an unclaimed message has news of it.
func (s heldStream) mayBeHanded(clock causal.Clock, entity, key string) causal.Clock {
	all := s.messages.unclaimedNow()
	for _, t := range append(slices.Clip(all.waiting), all.older) {
		if heard := t.clock(entity, key, nil); s.isNews(heard) {
			clock = mayHaveHeard(clock, heard)
		}
	}
	return clock
}

// handed is the news of the unclaimed messages, for a token. A token's marks can reach other work. So once the reader has
// forked for a message, it leaves out the latest if no other is unclaimed: that one's worker may be about to begin.
func (s heldStream) handed() Token {
	all := s.messages.unclaimedNow()
	if all.forks && all.fresh && all.older.empty() && !slices.ContainsFunc(all.waiting[:len(all.waiting)-1], func(t Token) bool { return !t.empty() }) {
		return Token{}
	}
	joined := all.older.Join(all.waiting...)
	news := joined.expand().Clone()
	news.Clocks = slices.DeleteFunc(news.Clocks, func(heard causal.Clock) bool { return !s.isNews(heard) })
	return tokenOf(news)
}

// withHanded is withStreams for a token that leaves the flow.
func withHanded(t Token, streams []heldStream) (_ Token, doubt bool) {
	t, doubt = withStreams(t, streams)
	for _, s := range streams {
		if s.messages != nil && s.messages.unclaimed.Load() != nil && s.hearing() == notHeard {
			t = t.mayHaveHeard(s.handed())
		}
	}
	return t, doubt
}

// withoutEcho takes from a reply the marks that the branch's own request had for a stream's messages.
// The branch has the stream for those, and a flow that joins it may know better.
func (f *flow) withoutEcho(reply Token) Token {
	f.mu.Lock()
	streams := f.streams
	f.mu.Unlock()
	for _, s := range streams {
		if s.sure || s.messages == nil || reply.lossy() {
			continue
		}
		if heard := s.messages.heard.Load(); heard != nil {
			own, rest := f.own(), reply.expand().Clone()
			rest.Clocks = slices.DeleteFunc(rest.Clocks, func(c causal.Clock) bool {
				return slices.Equal(c.Latest, own.clock(c.Entity, c.Key, nil).Forget().Latest) && s.isNews(heard.clock(c.Entity, c.Key, nil))
			})
			reply = tokenOf(rest)
		}
	}
	return reply
}
