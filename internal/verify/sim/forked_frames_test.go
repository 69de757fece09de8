package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

func TestShardsTakeNoFramesOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := replayToAnotherHistory(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

// replayToAnotherHistory starts two histories from the same disks, so they have the same epochs. The second then gets the frames of the first.
func replayToAnotherHistory(t *testing.T, seed uint64) error {
	s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 1, Timeouts: Timeouts}))
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := s.backUpStopped()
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
