package host

import (
	"math"
	"time"
)

const (
	// An event costs 1 at a lead of 0, and 2 to the power of costDoublings at a lead of 1.
	costDoublings = 10
	// A lead is a mean over about leadOver events that were early or were waited for. It fades over leadFades others.
	leadOver, leadFades = 16, 1024
	// A sender is in a flood for floodedFor after it has had a backlog for longBacklog, or one of its events has waited for longWait.
	floodedFor, longBacklog, longWait = 3 * time.Second, 200 * time.Millisecond, 300 * time.Millisecond
	// Such a wait gives it firstLead at once, since a quiet sender would take seconds to earn that.
	firstLead = 0.5
)

// sender is what the queue knows of one.
//
// An event is early if it must wait for another in its past, and nothing is gained by taking it in first. So a sender
// in a flood pays more for its events the more often they are early, and less the more often they are waited for.
// That keeps a flood's senders abreast, each at the same fraction of its rate. It leaves at least the share
// of the busiest of them to any sender that is no part of the flood. See journal/overload.md.
type sender struct {
	seenAt  time.Duration
	tag     float64 // the virtual time up to which it has had its share
	quota   int
	queued  int     // its batches that wait
	counted float64 // its weight, as the queue's sum has it

	membership membership

	lead         float64       // from 0 if it is only waited for, to 1 if it only waits
	caughtUpAt   time.Duration // when it last had no backlog
	foldedAt     time.Duration
	floodedUntil time.Duration
	watched      earlyEvent
	// calmSince and calmUntil span its latest run of batches in calm.
	calmSince, calmUntil time.Duration
	habit                int // how many events it has sent in calm, up to maxCredit, less those that have gone first for that
}

// earlyEvent names the state in which an event was left waiting. It waits as long as no other commit follows.
type earlyEvent struct {
	resident *resident // nil for none
	version  uint64
	foldedAt time.Duration
}

func (s *sender) steady() bool { return s.calmUntil-s.calmSince >= steadyAfter }

func (s *sender) cost() float64 {
	if s.lead == 0 {
		return 1
	}
	return math.Exp2(costDoublings * s.lead)
}

// noteBatch finds out whether the sender is in a flood. Early events alone don't show that, since well senders overtake each other by moments.
func (s *sender) noteBatch(backlogged bool, now time.Duration) {
	s.seenAt = now
	if !backlogged {
		s.caughtUpAt = now
	}
	flooded := now-s.caughtUpAt >= longBacklog
	if e := s.watched; e.resident != nil && now-e.foldedAt >= longWait {
		waits := e.resident.version == e.version && !e.resident.away
		if waits && now >= s.floodedUntil {
			s.lead = firstLead
		}
		flooded, s.watched = flooded || waits, earlyEvent{}
	}
	if flooded {
		s.floodedUntil = now + floodedFor
	}
	if now >= s.floodedUntil {
		s.lead = 0
	}
}

// noteFolded learns from an event that is being committed, by how many more events wait for their past after it.
func (s *sender) noteFolded(r *resident, moreWaiting int, now time.Duration) {
	if moreWaiting > 0 && s.watched.resident == nil {
		s.watched = earlyEvent{resident: r, version: r.version, foldedAt: now}
	}
	// A sender that is held back has few events to show that it no longer leads, so each counts for the time since the last.
	passed := min(float64(now-s.foldedAt)/float64(overdueAfter), 1)
	s.foldedAt = now
	switch {
	case now >= s.floodedUntil:
	case moreWaiting > 0:
		s.lead += (1 - s.lead) / leadOver
	case moreWaiting < 0:
		s.lead /= 1 + max(float64(-moreWaiting)/leadOver, passed)
	default:
		s.lead -= s.lead / leadFades
	}
}
