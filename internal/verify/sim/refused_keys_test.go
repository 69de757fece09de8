package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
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

func TestAHostWhoseCommitsAndLettersAreDroppedHoldsNoDeadlineForLong(t *testing.T) {
	s := heldStage(t, 0)
	reader, host := s.follow(s.home), s.spares[0]
	s.ack(s.home, askEvent)
	s.holdUpHost(host, time.Minute)
	s.submit(host, answerEvent)
	s.await(27*time.Second, "there is a verdict", func() bool { return len(reader.Verdicts) > 0 })
}

func TestASenderThatComesBackProlongsNoOtherKeysWait(t *testing.T) {
	if err := timeoutBesideAReturn(t, func(s *stage, e event.Event) { s.ack(s.home, e) }); err != nil {
		t.Error(err)
	}
}

// timeoutBesideAReturn has two events refused just before the deadline. That of its key never comes again, and the other does as its lease ends.
func timeoutBesideAReturn(t *testing.T, comeBack func(*stage, event.Event)) error {
	t.Helper()
	s := raceStage(t)
	reader, other, due := s.follow(s.home), ev("other", "x", "s", 1), s.Now+raceWithin
	s.ack(s.home, askEvent)
	s.Run(raceWithin - 100*ms)
	s.home.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{other, causeEvent}, 0) })
	s.Run(limits.RefusedLease - 300*ms)
	comeBack(s, other)
	s.await(limits.RefusedLease+2*time.Second, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
	if late := s.Now - due; late > promisedLateness {
		return fmt.Errorf("the timeout is late by %v", late)
	}
	return nil
}

func TestATimelyAnswerCountsAmongManyKeysThatFullDisksRefuse(t *testing.T) {
	withAndWithout(t, func(t *testing.T, many bool) error {
		others := 10
		if many {
			others = 300
		}
		s := raceStage(t)
		s.ack(s.home, askEvent)
		free := s.fillDisksForAWhile()
		for i := range others {
			s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "x", "s", 1))
		}
		s.Run(500 * ms)
		acked := s.insist([]*Node{s.home}, answerEvent)
		s.Run(20 * time.Second)
		free()
		s.await(time.Minute, "the answer is acknowledged", acked)
		return s.noneOverdue(t)
	})
}

func TestARefusedCauseIsNotMissingIfItsOverloadedNodeDies(t *testing.T) {
	withAndWithout(t, func(t *testing.T, overloaded bool) error {
		s := heldStage(t, 0)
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
	withAndWithout(t, func(t *testing.T, amongMany bool) error {
		timeouts := Timeouts
		timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, 40*time.Second, 40*time.Second
		s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
		s.ack(s.home, ev("k", "a", "s", 1))
		return s.inconclusiveFor(verdict.Expired, s.refuseOnFullDisks(ev("k", "b", "s", 2), amongMany))
	})
}

// The refused keys have earlier deadlines, and more than a home reads ahead.
func TestKeysThatFullDisksRefuseHoldNoOtherKeysDeadline(t *testing.T) {
	s := raceStage(t)
	var asks, answers []event.Event
	for i := range 6000 {
		asks, answers = append(asks, ev(fmt.Sprint(i), "ask", "asker", 1)), append(answers, ev(fmt.Sprint(i), "answer", "asker", 2))
	}
	reader := s.follow(s.home)
	s.post(s.home, 1, asks)
	s.Run(200 * ms)
	s.ack(s.home, askEvent)
	free := s.fillDisksForAWhile()
	acked := s.insist(s.spares, answers...)
	s.await(20*time.Second, "the other key's deadline fires", func() bool { return len(reader.Verdicts) > 0 })
	s.Run(5 * time.Second)
	free()
	s.await(time.Minute, "the answers are acknowledged", acked)
	s.Run(time.Second)
	if err := differs(s.countOf("answered", verdict.Satisfied), len(answers)); err != nil {
		t.Error(err)
	}
}
