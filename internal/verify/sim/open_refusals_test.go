package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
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

func TestARefusedCauseIsNotMissingIfItsOverloadedNodeDies(t *testing.T) {
	knownOnlyWith(t, "got missing_event", func(t *testing.T, overloaded bool) error {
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
	knownOnlyWith(t, "got expired", func(t *testing.T, amongMany bool) error {
		timeouts := Timeouts
		timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, 40*time.Second, 40*time.Second
		s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
		s.ack(s.home, ev("k", "a", "s", 1))
		return s.inconclusiveFor(verdict.Expired, s.refuseOnFullDisks(ev("k", "b", "s", 2), amongMany))
	})
}

func TestACopyAtItsDeadOriginalsAddressStopsNobody(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	backup, dead := s.backUpStopped(), s.Nodes[4]
	dead.Kill()
	s.Run(20 * time.Second)
	var stopped error
	for _, n := range s.Nodes {
		n.Exited = func(err error) { stopped = errors.Join(stopped, err) }
	}
	s.serveBehindACut(s.startCopiesAt(backup, map[string]string{dead.addr: dead.addr}))
	s.Run(20 * time.Second)
	known.Bug(t, stopped, "has shards from after that backup")
}
