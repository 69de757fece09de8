package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// knownOnlyWith runs a case without its trigger, where it must hold, and with it, where it is expected to fail.
func knownOnlyWith(t *testing.T, symptom string, run func(t *testing.T, trigger bool) error) {
	t.Run("without", func(t *testing.T) {
		if err := run(t, false); err != nil {
			t.Error(err)
		}
	})
	t.Run("with", func(t *testing.T) { known.Bug(t, run(t, true), symptom) })
}

func TestATimeoutIsPromptThoughAHostsCommitsAreDropped(t *testing.T) {
	const within = 3 * time.Second
	s := heldStage(t, 0)
	reader, host, due := s.follow(s.home), s.spares[0], s.Now+within
	s.ack(s.home, askEvent)
	s.holdUpHost(host, time.Minute)
	s.submit(host, answerEvent)
	s.await(time.Minute, "there is a verdict", func() bool { return len(reader.Verdicts) > 0 })
	if late := s.Now - due; late > promisedLateness {
		t.Errorf("the timeout is late by %v", late)
	}
}

// The home's time takes as long to reach the host as that has stood still.
func TestALateAnswerDoesNotPassAfterAStandstillBehindASlowLink(t *testing.T) {
	withAndWithout(t, func(t *testing.T, slow bool) error {
		const suspended, late = 300 * ms, promisedSlack + 150*ms
		s := raceStage(t)
		host := s.followingSpare()
		s.ack(s.home, askEvent)
		s.Run(raceWithin)
		s.witness.Pause(true) // so the deadline does not fire yet
		s.Run(late - suspended)
		s.suspend(host, suspended)
		for _, n := range s.Nodes {
			if slow && n != host {
				n.Sick.Delay = suspended
			}
		}
		s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{host}, answerEvent))
		s.witness.Pause(false)
		if s.noneOverdue(t) == nil {
			return errors.New("the late answer has passed")
		}
		return nil
	})
}

func (s *stage) retryAtTheWitness(crashes bool) {
	s.t.Helper()
	if s.ack(s.witness, answerEvent); crashes {
		s.witness.PowerOff()
		s.witness.Start()
	}
}

func TestAnArrivalCountsThoughTheHostOfItsRetryCrashesInAnOverload(t *testing.T) {
	withAndWithout(t, func(t *testing.T, crashes bool) error {
		s := heldStage(t, 0)
		first, busy := s.followingSpare(), s.spares[0]
		if busy == first {
			busy = s.spares[1]
		}
		s.ack(s.home, askEvent)
		busy.Sick.Delay = 250 * ms
		s.flood("flood", []*Node{busy}, 600, 10_000)
		s.Run(2 * time.Second)
		first.Cut(true, true)
		first.Refuse(0, answerEvent)
		s.Run(2 * time.Second)
		s.retryAtTheWitness(crashes)
		first.Cut(false, false)
		return s.noneOverdue(t)
	})
}

func TestATimelyAnswerCountsThoughDisksFillAgainBetweenItsTries(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, many bool) error {
		s, events := raceStage(t), []event.Event{answerEvent}
		for i := 0; many && i < 300; i++ {
			events = append(events, ev(fmt.Sprint(i), "x", "s", 1))
		}
		s.ack(s.home, askEvent)
		var capacity uint64
		s.fillDisks(func(*Node) uint64 { return capacity })
		for range 8 {
			s.home.Refuse(0, events...)
			s.Run(2030 * ms)
			capacity = 100
			s.Run(2 * time.Second)
			capacity = 0
			s.await(time.Second, "the shard is full", func() bool { return s.shardsLackingRoom() == 1 })
		}
		capacity = 100
		s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
		return s.noneOverdue(t)
	})
}

func TestARefusedAnswerCountsThoughAllNodesRestart(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, restart bool) error {
		s := raceStage(t)
		s.ack(s.home, askEvent)
		s.home.Refuse(0, answerEvent)
		if s.Run(raceWithin + time.Second); restart {
			for _, n := range s.Nodes {
				n.Kill()
				n.Start()
			}
		}
		s.await(time.Minute, "the cluster is healthy", s.Healthy)
		s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
		return s.noneOverdue(t)
	})
}

// refuseOnFullDisks offers e to full disks for a minute, perhaps among the events of 300 other keys.
func (s *stage) refuseOnFullDisks(e event.Event, amongMany bool) (acked func() bool) {
	var capacity uint64
	s.fillDisks(func(*Node) uint64 { return capacity })
	s.await(time.Second, "the shard is full", func() bool { return s.shardsLackingRoom() == 1 })
	for i := 0; amongMany && i < 300; i++ {
		s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "x", "s", 1))
	}
	acked = s.insist([]*Node{s.home}, e)
	s.Run(time.Minute)
	capacity = 100
	return acked
}

func TestAKeyStaysThoughFullDisksRefuseItsEventAmongMany(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "got expired", func(t *testing.T, amongMany bool) error {
		timeouts := Timeouts
		timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, 40*time.Second, 40*time.Second
		s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
		s.ack(s.home, ev("k", "a", "s", 1))
		return s.inconclusiveFor(verdict.Expired, s.refuseOnFullDisks(ev("k", "b", "s", 2), amongMany))
	})
}

// The node refuses an event that is no answer, and its sender has that stored elsewhere at once.
func TestAnEventThatAStartingNodeRefusedHoldsNoTimeoutOnceItIsStored(t *testing.T) {
	knownOnlyWith(t, "late by", func(t *testing.T, refused bool) error {
		const promised = 5 * time.Second
		s := raceStage(t)
		reader, n := s.follow(s.home), s.followingSpare()
		s.restartOnPurpose(n)
		s.await(time.Minute, "the node is back", n.Ready)
		s.ack(s.home, askEvent)
		due := s.Now + raceWithin
		if s.Run(raceWithin - 100*ms); refused {
			n.Refuse(0, causeEvent)
		}
		s.ack(s.home, causeEvent)
		s.await(time.Minute, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
		if late := s.Now - due; late > promised {
			return fmt.Errorf("the timeout is late by %v", late)
		}
		return nil
	})
}
