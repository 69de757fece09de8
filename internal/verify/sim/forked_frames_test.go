package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
)

func TestShardsTakeNoFramesOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := replayToAnotherHistory(t, seed, func(*stage) {}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestShardsTakeNoFramesOfAnotherHistoryBeforeFinalizing(t *testing.T) {
	t.Parallel()
	var broken error
	for seed := range uint64(8) {
		broken = errors.Join(broken, replayToAnotherHistory(t, seed, func(s *stage) {
			s.pretendFormat(cluster.FifthFormat - 1)
			s.putRules(Rules + "\n") // frames get their id with each new view
		}))
	}
	known.Bug(t, broken, "on an event that only the other got")
}

// replayToAnotherHistory starts two histories from the same disks, so they have the same epochs. The second then gets the frames of the first.
func replayToAnotherHistory(t *testing.T, seed uint64, started func(*stage)) error {
	s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 1, Timeouts: Timeouts}))
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := s.backUpStopped()
	started(s)
	type sent struct {
		to    *Node
		frame []byte
	}
	var late []sent
	s.Net.Blocked = func(_, to *Node, frame []byte) bool {
		if frame[0] != peerproto.Control {
			late = append(late, sent{to, slices.Clone(frame)})
		}
		return false
	}
	s.ack(s.home, ev("other", "c", "t", 1))
	s.Run(time.Second)
	s.Net.Blocked = nil
	s.cutPower()
	putBack(backup, s.Nodes...)
	s.startAllBut()
	s.await(time.Minute, "the backup serves", s.Healthy)
	started(s)
	for _, f := range late {
		f.to.input(func() { _ = f.to.Core.Receive(f.frame) })
		s.Run(ms)
	}
	s.home.Kill()
	s.Run(time.Second)
	reader := s.follow(s.witness)
	if s.Run(3 * time.Second); len(reader.Verdicts) > 0 {
		return fmt.Errorf("this history has %d verdicts on an event that only the other got", len(reader.Verdicts))
	}
	return nil
}
