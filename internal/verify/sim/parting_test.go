package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// Only one machine has failed, and the other returns with its whole disk.
func TestEventsAreTakenThoughANodeDiesDuringAnothersPlannedRestart(t *testing.T) {
	t.Parallel()
	for _, roles := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, away := range []time.Duration{0, time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(roles, away), func(t *testing.T) {
				s := newStage(t, 3, 1)
				nodes := []*Node{s.home, s.backup, s.witness}
				stays, restarts, dies := nodes[roles[0]], nodes[roles[1]], nodes[roles[2]]
				s.ack(stays, ev("k", "a", "s", 1))
				s.stopForRestart(restarts)
				s.Run(away)
				dies.PowerOff()
				s.Run(away)
				restarts.Start()
				s.await(15*time.Second, "an event is acknowledged", s.insist([]*Node{stays}, ev("k", "b", "s", 2)))
				s.wantMonitor(stays, "k", request.Live, 2)
			})
		}
	}
}

// The next process commits with one node while the third is cut off. Then the disk of the planned stop is put back, and that node dies.
func TestTheDiskOfAPlannedStopCountsAsWholeOnlyOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.stopForRestart(s.backup)
	old := s.backup.Disk
	s.witness.Cut(true, true)
	s.backup.Start()
	s.await(15*time.Second, "an event is acknowledged", s.insist([]*Node{s.home}, ev("k", "b", "s", 2)))
	s.backup.Kill()
	s.home.PowerOff()
	s.backup.Disk = old
	s.backup.Start()
	s.witness.Cut(false, false)
	third := s.insist([]*Node{s.witness}, ev("k", "c", "s", 3))
	if s.RunUntil(time.Minute, third) {
		t.Fatal("the two go on without the only disk that has the second event")
	}
	s.home.Start()
	s.await(time.Minute, "the third event is acknowledged", third)
	s.wantMonitor(s.home, "k", request.Live, 3)
}
