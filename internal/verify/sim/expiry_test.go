package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/replica"
)

// expire lets every monitor's retention run out.
func (s *stage) expire() {
	s.t.Helper()
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.Run(5 * time.Second)
	s.wantVerdicts()
}

func (s *stage) tombstones(n *Node) (count int) {
	for range n.tables(0).Tombstones(replica.Fingerprint{}) {
		count++
	}
	return count
}

func TestExpiredKeyIsNotJudgedAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ColdReads = 0.5
	s.WatchDisks() // which requires that each of a key's marks has an id of its own
	for _, key := range []string{"later", "repeated", "elsewhere"} {
		s.ack(s.home, ev(key, "a", "s", 1), ev(key, "b", "s", 2), ev(key, "c", "s", 3))
	}
	s.ack(s.home, event.Event{Entity: Entity, Key: "marked", ID: event.ID{Source: "s", Seq: 1}, Dropped: true})
	s.verdictsAt(s.home)
	s.expire()
	if m, err := s.lookup(s.home, "later"); !errors.Is(err, request.ErrNotFound) {
		t.Fatalf("an expired key reads %+v (%v)", m, err)
	}
	s.ack(s.home, ev("later", "c", "t", 1), ev("later", "d", "t", 2), ev("marked", "c", "t", 1), ev("new", "c", "t", 1))
	s.ack(s.backup, ev("repeated", "a", "s", 1), ev("repeated", "b", "s", 2), ev("repeated", "c", "s", 3), ev("elsewhere", "c", "s", 4))
	s.Run(s.Pending + 5*time.Second)
	s.wantVerdicts("later * inconclusive expired", "repeated * inconclusive expired", "elsewhere * inconclusive expired",
		"marked * inconclusive expired", "new in-order violated", "new enough violated")
	s.wantMonitor(s.witness, "marked", request.Inconclusive, 1)

	s.expire() // a second time, and now with a mark
	s.ack(s.home, ev("later", "c", "u", 1))
	s.wantVerdicts("later * inconclusive expired")
}

func TestKeyIsRememberedWhileItsExpiryIsUncommitted(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(time.Second)
	held := false
	release := s.hold(func(_, _ *Node, frame []byte) bool {
		held = held || carries(frame, kindAck)
		return carries(frame, kindAck)
	})
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.await(5*time.Second, "the expiry is proposed", func() bool { return held })
	late := s.submit(s.home, ev("k", "c", "t", 1))
	s.Run(50 * ms)
	release()
	s.expect(late, request.Acked)
	s.wantVerdicts("k * inconclusive expired")
}

func TestTombstonesOutliveEveryFirstMember(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 1)
	for i := range 20 {
		s.ack(s.home, ev(fmt.Sprint("k", i), "a", "s", 1))
	}
	s.expire()
	for _, n := range []*Node{s.home, s.backup, s.witness} {
		destroy(n)
		s.Run(5 * time.Second)
		n.Start()
		s.CheckCopies()
	}
	s.ack(s.homeNow(), ev("k7", "c", "t", 1))
	s.wantVerdicts("k7 * inconclusive expired")
}

func TestKeyMayBeUsedAfreshPastTheHorizon(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("early", "a", "s", 1), ev("afresh", "a", "s", 1))
	s.expire()
	s.JumpClocks(s.RetainIdle - 10*time.Second)
	s.Run(2 * time.Second)
	s.ack(s.home, ev("early", "c", "s", 1))
	s.JumpClocks(s.RetainIdle / 4)
	s.Run(2 * time.Second)
	s.ack(s.home, ev("afresh", "c", "s", 1))
	s.wantVerdicts("early * inconclusive expired", "afresh in-order violated", "afresh enough violated")
	s.CheckCopies()
	if n := s.tombstones(s.witness); n != 0 {
		t.Errorf("%d tombstones are left past their time", n)
	}
}

func TestIdleMembersKeepNothingOfAnExpiredMonitor(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	for i := range 200 {
		s.ack(s.home, ev(fmt.Sprint("private", i), "a", "s", 1))
	}
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		n.Do((*core.Core).PrepareCheckpoint)
		s.Run(10 * ms)
		for space := range n.disk.live {
			n.disk.Scan(space, "", func(key string, value []byte) bool {
				if strings.Contains(key+string(value), "private") {
					t.Fatalf("%s has %.40q in table %d", n.Name, key+string(value), space)
				}
				return true
			})
		}
	}
}
