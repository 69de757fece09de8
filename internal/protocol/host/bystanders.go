package host

import (
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// A habit counts the events of about habitFor, up to maxHabit. It is firm after firmAfter with no pause as long.
	habitFor, maxHabit, firmAfter = 10 * time.Second, 4096, 2 * time.Second
	// Senders that keep up are bystanders while they have at most one event in bystanderShare.
	bystanderShare = 5
)

// habit is what a sender has sent in calm. It takes seconds to find out who is in a flood, and until then an equal
// share is too little for a steady sender. So when an overload begins, each may send as much again ahead of all others.
type habit struct {
	events       float64
	since, until time.Duration
}

func (a *habit) note(events float64, now time.Duration) {
	if pause := now - a.until; pause >= firmAfter {
		*a = habit{since: now}
	} else {
		a.events *= 1 - float64(pause)/float64(habitFor)
	}
	a.events, a.until = min(a.events+events, maxHabit), now
}

func (a *habit) firm() bool { return a.until-a.since >= firmAfter }

// bystanders is what a queue knows of the senders that are no part of its overload. See journal/bystanders.md.
type bystanders struct {
	// These are parts of the queue's throughput.
	habitual, keepingUp float64
	seenAt              time.Duration // when one that is sure to be a bystander last sent
}

// goesByHabit reports whether a new batch may go ahead as its sender's habit.
func (q *queue) goesByHabit(b *batch) bool {
	a, events, now := &b.sender.habit, float64(len(b.Events)), b.since
	if !q.backedUp(now) && q.backlog(now) == 0 {
		a.note(events, now)
		return false
	}
	if !a.firm() || a.events < events || now-a.until > habitFor || 2*q.habitual > float64(q.round()) {
		return false
	}
	a.events, q.habitual = a.events-events, q.habitual+events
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
		s.habit = habit{}
		return request.Lagging
	case s.lead > 0 || b.backlogged:
		return request.Usual
	}
	if q.keepingUp += float64(len(b.Events)); q.backlog(now) == 0 || bystanderShare*q.keepingUp > q.throughput {
		return request.Usual
	}
	if s.habit.firm() {
		q.seenAt = now
	}
	return request.Prompt
}

// hasBystanders reports whether the cluster should give up some throughput for shorter commits.
func (q *queue) hasBystanders(now time.Duration) bool {
	return q.seenAt != 0 && now-q.seenAt < backlogFor && q.backlog(now) != 0
}
