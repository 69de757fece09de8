package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// The node hears the time after it has written its letter, and before that is confirmed.
func TestALateAnswerDoesNotPassOnceItsNodesClockHasCaughtUp(t *testing.T) {
	for _, suspended := range []time.Duration{2 * time.Second, 4 * time.Second} {
		for _, delay := range []time.Duration{0, 50 * ms, 300 * ms} {
			t.Run(fmt.Sprint(suspended, ", with a delay of ", delay), func(t *testing.T) {
				s := heldStage(t, 0)
				first := s.followingSpare()
				s.ack(s.home, askEvent)
				s.Run(4*time.Second - suspended)
				s.suspend(first, suspended)
				first.Sick.Delay = delay
				deafUntil := s.Now + 50*ms
				s.Net.Blocked = func(_, to *Node, _ []byte) bool { return to == first && s.Now < deafUntil }
				first.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{answerEvent}, 0) })
				s.Run(1500 * ms)
				s.ack(s.home, answerEvent)
				if s.noneOverdue(t) == nil {
					t.Error("an answer that came a second late has passed")
				}
			})
		}
	}
}

// The even key's answer is refused just in time, and the other's late. Both retries are stored before the home trusts the true stamps.
func TestAnArrivalCountsThoughLettersAreLost(t *testing.T) {
	for lost, ofFirst := range map[string]bool{"word of the late commit": false, "the voucher": true} {
		t.Run(lost, func(t *testing.T) {
			s := heldStage(t, 0)
			first, second, due := s.followingSpare(), s.witness, s.Now+3*time.Second
			s.askAndAnswer(2, second, 0)
			answers := answersByParity(2)
			s.Run(due - 100*ms - s.Now)
			first.Sick.Delay = 1500 * ms
			for _, half := range answers {
				first.Do(func(c *core.Core) { c.NoteWaiting(slices.Clone(half), 0) })
				s.Run(500 * ms)
			}
			loser, lossEnds := second, s.Now+2500*ms
			if ofFirst {
				loser = first
			}
			s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
				return from == loser && kind == peerproto.KindArrivals && s.Now < lossEnds
			})
			s.await(time.Minute, "the retries are acknowledged", s.insist([]*Node{second}, slices.Concat(answers[:]...)...))
			s.wantEvenKeysSatisfied(2)
		})
	}
}
