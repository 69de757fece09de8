package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// withAndWithout runs a case with and without what makes it hard.
func withAndWithout(t *testing.T, run func(t *testing.T, hard bool) error) {
	for name, hard := range map[string]bool{"with": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			if err := run(t, hard); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAHostWhoseCommitsAreDroppedHoldsNoDeadlineForLong(t *testing.T) {
	s := heldStage(t, 0)
	reader, host := s.follow(s.home), s.spares[0]
	s.ack(s.home, askEvent)
	s.holdUpHost(host, time.Minute)
	s.submit(host, answerEvent)
	s.await(27*time.Second, "there is a verdict", func() bool { return len(reader.Verdicts) > 0 })
}

func TestARefusedCauseIsNotMissingIfItsOverloadedNodeDies(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 500*ms; phase += 100 * ms { // of the restart, within a round of watermarks
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			withAndWithout(t, func(t *testing.T, overloaded bool) error {
				s := heldStage(t, 0)
				s.Run(phase)
				first := s.followingSpare()
				first.Sick.Delay = 250 * ms
				if overloaded {
					s.flood("flood", []*Node{first}, 600, 10_000)
				}
				s.ack(s.home, effectEvent)
				s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == first && kind == peerproto.KindCommit })
				refusal := s.submit(first, causeEvent)
				s.await(time.Minute, "the cause is refused", func() bool { return refusal.given })
				s.Run(time.Second)
				first.PowerOff()
				first.Start()
				s.Run(4 * time.Second)
				return s.inconclusiveFor(verdict.MissingEvent, s.insist([]*Node{s.home}, causeEvent))
			})
		})
	}
}

const shortRetention = 10 * time.Second

// expiringStage lets its keys expire after shortRetention.
func expiringStage(t *testing.T) *stage {
	t.Helper()
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, shortRetention, shortRetention
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	s.Run(expiryDelay)
	return s
}

// A key with an open deadline expires only once that has fired, so its refused event must not hold that for good either.
func TestExpiryMakesRoomThoughFullDisksRefuseAnEventOfEveryKey(t *testing.T) {
	t.Parallel()
	for stored, refused := range map[string]string{"a": "b", "ask": "answer"} {
		t.Run(refused, func(t *testing.T) {
			const keys = 300
			s := expiringStage(t)
			s.ackMany(keys, func(i int) event.Event { return ev(fmt.Sprint(i), stored, "s", 1) })
			s.fillAllDisks()
			for i := range keys {
				s.insist([]*Node{s.home}, ev(fmt.Sprint(i), refused, "s", 2))
			}
			s.Run(6 * shortRetention)
			for i := range keys {
				if _, err := s.lookup(s.backup, fmt.Sprint(i)); err != nil {
					return
				}
			}
			t.Error("no monitor has expired, so the disks stay full")
		})
	}
}

// The answer is stored 5.7 s after its refusal.
func TestATimelyAnswerCountsThoughItsSenderPausesAfterEachAcknowledgement(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent)
	backlog := []event.Event{ev("1", "x", "s", 1), ev("2", "x", "s", 1), ev("3", "x", "s", 1), answerEvent}
	for _, e := range backlog {
		s.home.Refuse(0, e)
		s.Run(100 * ms)
	}
	for _, e := range backlog {
		s.Run(1400 * ms)
		s.ack(s.home, e)
	}
	if err := s.noneOverdue(t); err != nil {
		t.Error(err)
	}
}
