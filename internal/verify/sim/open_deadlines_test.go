package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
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

func TestATimeoutIsPromptThoughAHostsCommitsAndLettersAreDropped(t *testing.T) {
	const within = 3 * time.Second
	s := heldStage(t, 0)
	reader, host, due := s.follow(s.home), s.spares[0], s.Now+within
	s.ack(s.home, askEvent)
	s.holdUpHost(host, time.Minute)
	s.submit(host, answerEvent)
	s.await(time.Minute, "there is a verdict", func() bool { return len(reader.Verdicts) > 0 })
	var broken error
	if late := s.Now - due; late > promisedLateness {
		broken = fmt.Errorf("the timeout is late by %v", late)
	}
	known.Bug(t, broken, "timeout is late")
}

// The home's time takes as long to reach the host as that has stood still.
func TestALateAnswerDoesNotPassAfterAStandstillBehindASlowLink(t *testing.T) {
	knownOnlyWith(t, "has passed", func(t *testing.T, slow bool) error {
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

func TestAnArrivalCountsThoughTheHostOfItsRetryCrashesInFormat4(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, crashes bool) error {
		return refuseBesideACut(t, true, func(s *stage) {
			s.pretendFormat(cluster.FifthFormat - 1)
			s.retryAtTheWitness(crashes)
		})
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
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, crashes bool) error {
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
		first.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{answerEvent}, 0) })
		s.Run(2 * time.Second)
		s.retryAtTheWitness(crashes)
		first.Cut(false, false)
		return s.noneOverdue(t)
	})
}

func (s *stage) fillDisksForAWhile() (free func()) {
	s.t.Helper()
	var capacity uint64
	s.fillDisks(func(*Node) uint64 { return capacity })
	s.await(time.Second, "the shard is full", func() bool { return s.shardsLackingRoom() == 1 })
	return func() { capacity = 100 }
}

// crowdOut has the home refuse as many events as a node remembers, again and again for a time.
func (s *stage) crowdOut(length time.Duration) {
	events := make([]event.Event, 1<<17)
	for i := range events {
		events[i] = ev("other", "x", "s", uint64(i+1))
	}
	for at := time.Duration(0); at < length; at += 5 * time.Second {
		s.After(at, func() { s.home.Do(func(c *core.Core) { c.NoteWaiting(events, 0) }) })
	}
	s.Run(100 * ms)
}

func TestATimelyAnswerCountsThoughFullDisksRefuseMoreThanANodeRemembers(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, more bool) error {
		const full = 20 * time.Second
		s := raceStage(t)
		s.ack(s.home, askEvent)
		free := s.fillDisksForAWhile()
		if more {
			s.crowdOut(full)
		}
		acked := s.insist([]*Node{s.home}, answerEvent)
		s.Run(full)
		free()
		s.await(time.Minute, "the answer is acknowledged", acked)
		return s.noneOverdue(t)
	})
}

const shortRetention = 10 * time.Second

// expiringStage has a key that expires after shortRetention.
func expiringStage(t *testing.T) *stage {
	t.Helper()
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, shortRetention, shortRetention
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	s.Run(expiryDelay)
	s.ack(s.home, ev("k", "a", "s", 1))
	return s
}

// refusePastRetention has full disks refuse the next event of that key, among those of more keys than a watermark names.
func (s *stage) refusePastRetention() error {
	s.t.Helper()
	free := s.fillDisksForAWhile()
	for i := range 300 {
		s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "x", "s", 1))
	}
	acked := s.insist([]*Node{s.home}, ev("k", "b", "s", 2))
	s.Run(3 * shortRetention / 2)
	free()
	return s.inconclusiveFor(verdict.Expired, acked)
}

func TestAKeyStaysThoughFullDisksRefuseMoreThanANodeRemembers(t *testing.T) {
	knownOnlyWith(t, "got expired", func(t *testing.T, more bool) error {
		s := expiringStage(t)
		if more {
			s.crowdOut(shortRetention)
		}
		return s.refusePastRetention()
	})
}

func TestExpiryMakesRoomThoughFullDisksRefuseAnEventOfEveryKey(t *testing.T) {
	knownOnlyWith(t, "no monitor has expired", func(t *testing.T, refused bool) error {
		const keys = 300
		s := expiringStage(t)
		s.ackMany(keys, func(i int) event.Event { return ev(fmt.Sprint(i), "a", "s", 1) })
		s.fillAllDisks()
		for i := 0; refused && i < keys; i++ {
			s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "b", "s", 2))
		}
		s.Run(6 * shortRetention)
		for i := range keys {
			if _, err := s.lookup(s.backup, fmt.Sprint(i)); err != nil {
				return nil
			}
		}
		return errors.New("no monitor has expired, so the disks stay full")
	})
}

func TestATimelyAnswerCountsThoughDisksFillAgainBetweenItsTries(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, again bool) error {
		s, events := raceStage(t), []event.Event{answerEvent}
		for i := range 300 {
			events = append(events, ev(fmt.Sprint(i), "x", "s", 1))
		}
		s.ack(s.home, askEvent)
		var capacity uint64
		s.fillDisks(func(*Node) uint64 { return capacity })
		for range 8 {
			s.home.Do(func(c *core.Core) { c.NoteWaiting(events, 0) })
			if s.Run(2030 * ms); again {
				capacity = 100
			}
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
		s.home.Do(func(c *core.Core) { c.NoteWaiting([]event.Event{answerEvent}, 0) })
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
