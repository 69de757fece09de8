package host

import (
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// A sender is steady once it has sent in calm for steadyAfter, with no pause as long.
	steadyAfter = 2 * time.Second
	// Senders that keep up are bystanders while they have at most one event in bystanderShare.
	bystanderShare = 5
)

// bystanders is what a queue knows of the senders that are no part of its overload. See journal/bystanders.md.
type bystanders struct {
	groups groups
	// These are parts of the queue's throughput.
	modest, habitual, keepingUp float64
	seenAt                      time.Duration // when one that is sure to be a bystander last sent
}

// goesFirst reports whether a new batch goes ahead of all shares. Those of modest groups do, up to half of all events.
// A flood's new senders look modest until their edges are seen, so half of that is left to steady ones.
// A steady sender in the flood's own group goes first until its habit is spent, in the room that modest groups leave.
// It takes none from them, since all the senders of a peak have habits.
func (q *queue) goesFirst(b *batch) bool {
	s, now := b.sender, b.since
	calm := !q.backedUp(now) && q.backlog(now) == 0
	modest := q.groups.isModest(b, calm)
	if calm {
		if now-s.calmUntil >= steadyAfter {
			s.calmSince = now
		}
		s.calmUntil, s.habit = now, min(s.habit+len(b.Events), maxCredit)
		return false
	}
	room := q.round() / 2
	if !s.steady() {
		room /= 2
	}
	habitual := s.steady() && !b.backlogged && s.lead == 0 && len(b.Events) <= s.habit
	switch {
	case modest && q.modest <= float64(room):
		q.modest += float64(len(b.Events))
	case habitual && q.modest+q.habitual <= float64(room):
		s.habit, q.habitual = s.habit-len(b.Events), q.habitual+float64(len(b.Events))
	default:
		return false
	}
	return true
}

// paceAfter takes note of a batch that has left the queue, and returns its sender's pace.
func (q *queue) paceAfter(b *batch, now time.Duration) request.Pace {
	s := b.sender
	switch {
	case s == nil:
		if b.light && b.Events[len(b.Events)-1].Entity != event.NotesEntity {
			q.seenAt = now
		}
		return request.Usual
	case now-s.caughtUpAt >= backlogFor:
		s.calmSince = s.calmUntil
		return request.Lagging
	case s.lead > 0 && b.cost > 0 || b.backlogged:
		return request.Usual
	}
	if q.keepingUp += float64(len(b.Events)); q.backlog(now) == 0 || bystanderShare*q.keepingUp > q.throughput {
		return request.Usual
	}
	if s.steady() {
		q.seenAt = now
	}
	return request.Prompt
}

// hasBystanders reports whether the cluster should give up some throughput for shorter commits.
func (q *queue) hasBystanders(now time.Duration) bool {
	return q.seenAt != 0 && now-q.seenAt < backlogFor && q.backlog(now) != 0
}
