package sim

import (
	"fmt"
	"testing"
	"time"
)

// answerOnceReady ends the cut of a starting node that refused the answer at a time, and repeats the answer there.
func (s *stage) answerOnceReady(n *Node, refused time.Duration) {
	s.t.Helper()
	n.Cut(false, false)
	s.await(time.Minute, "the node has a view", func() bool { return n.Core.View() != nil })
	n.Refuse(s.Now-refused, answerEvent)
	s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{n}, answerEvent))
}

func withGuest(t *testing.T, run func(s *stage, guest *Node, stop func())) {
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty disk ", empty), func(t *testing.T) {
			s := raceStage(t)
			guest := s.AddNode(false)
			s.Run(10 * time.Second)
			s.ack(s.home, askEvent)
			stop := guest.Kill
			if empty {
				stop = func() { destroy(guest) }
			}
			run(s, guest, stop)
		})
	}
}

func TestAStartingNodeDatesNoRefusalBackThroughAnOutage(t *testing.T) {
	t.Parallel()
	withGuest(t, func(s *stage, guest *Node, stop func()) {
		others := s.Nodes[:len(s.Nodes)-1]
		stop() // which holds the timeout back
		s.Run(2 * raceWithin)
		s.ack(s.home, ev("other", "x", "s", 1))
		for _, n := range others {
			n.Kill()
		}
		guest.Start()
		guest.Cut(true, true)
		refused := s.Now
		s.Run(3 * time.Second)
		for _, n := range others {
			n.Start()
		}
		s.await(time.Minute, "the others work", s.home.Ready)
		s.Run(100 * ms)
		s.answerOnceReady(guest, refused)
		s.Run(promisedLateness)
		s.wantVerdicts("k answered inconclusive overdue")
	})
}

func TestAStartingNodeDatesARefusalBackWhileTheOthersWorked(t *testing.T) {
	t.Parallel()
	withGuest(t, func(s *stage, guest *Node, stop func()) {
		stop()
		guest.Start()
		guest.Cut(true, true)
		refused := s.Now
		s.Run(raceWithin + time.Second)
		s.answerOnceReady(guest, refused)
		s.wantVerdicts("k answered satisfied")
	})
}
