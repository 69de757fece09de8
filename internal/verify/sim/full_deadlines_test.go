package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

func (s *stage) fillAllDisks() {
	s.t.Helper()
	s.fillDisks(func(*Node) uint64 { return 0 })
	s.await(time.Second, "the shard is full", func() bool { return s.shardsLackingRoom() == 1 })
}

func TestAQuestionEndsOnFullDisks(t *testing.T) {
	s := heldStage(t, 0)
	s.ack(s.witness, ev("k", "effect", "t", 1, reference("gone", 0)))
	s.fillAllDisks()
	s.Run(s.Pending + 2*time.Second)
	s.wantVerdicts("k caused inconclusive unsure")
}

func TestDoubtEndsOnFullDisks(t *testing.T) {
	s := heldStage(t, 0)
	s.putRules(strings.Replace(heldRules, "settle: never", "", 1))
	s.ack(s.witness, ev("new", "effect", "t", 1, event.Lost))
	s.fillAllDisks()
	s.Run(rules.DefaultSettle + s.Pending + 2*time.Second)
	s.wantVerdicts("new caused violated")
}

func TestManyKeysThatFullDisksRefuseHoldNoDeadlineForGood(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent)
	s.fillAllDisks()
	for i := range 300 {
		s.insist([]*Node{s.home}, ev(fmt.Sprint(i), "x", "s", 1))
	}
	s.Run(20 * time.Second)
	s.wantVerdicts("k answered inconclusive overdue")
}
