package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

func restartEach(s *stage, nodes ...*Node) {
	for _, n := range nodes {
		n.PowerOff()
		s.Run(time.Second)
		n.Start()
		s.Run(2 * time.Second)
	}
}

// Both holders are gone, and members that are left restart with their own disks while the shard waits for its states.
func TestRestartsDuringAStateRecoveryNeedNoOperator(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*stage){
		"the witness":       func(s *stage) { restartEach(s, s.witness) },
		"the witness twice": func(s *stage) { restartEach(s, s.witness, s.witness) },
		"a spare":           func(s *stage) { restartEach(s, s.spares[0]) },
		"all in turn":       func(s *stage) { restartEach(s, s.spares[0], s.witness, s.spares[1]) },
		"a holder, empty":   func(s *stage) { s.home.Start(); s.Run(time.Second); restartEach(s, s.witness) },
	}
	for name, fault := range faults {
		for _, nodes := range []int{5, 9} {
			t.Run(fmt.Sprint(name, "/", nodes), func(t *testing.T) {
				t.Parallel()
				s := watchedStage(t, nodes)
				s.ack(s.home, ev("k", "a", "s", 1))
				s.Run(2 * time.Second)
				destroy(s.home, s.backup)
				s.Run(s.Pending / 2)
				fault(s)
				s.Run(s.Pending + markWithin)
				s.wantVerdicts("k * inconclusive state_lost")
			})
		}
	}
}

// The witness comes back without the last commit, which only it and the holders had.
func TestOldDiskDuringAStateRecoveryIsNotTrusted(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("before", "a", "s", 1))
	s.Run(2 * time.Second)
	old, holders := s.witness.Snapshot(), []*core.Core{s.home.Core, s.backup.Core}
	s.drop(func(from, to *Node, _ peerproto.Kind) bool { // so that no spare stands in, whichever holder leads
		return slices.Contains(holders, from.Core) && slices.Contains(s.spares, to)
	})
	s.ack(s.home, ev("k", "a", "s", 1))
	s.home.Kill()
	s.backup.Kill()
	s.Run(s.Pending / 2)
	s.witness.Kill()
	s.witness.Disk = old
	s.witness.Start()
	s.wantWaiting(s.witness)

	s.home.Start()
	s.backup.Start()
	s.Run(5 * time.Second)
	s.wantMonitor(s.witness, "k", request.Live, 2) // with the event that has waited there
}

// The witness restarts before anybody has noticed the holders' loss. Its disk is whole, or lacks a published verdict, and nothing shows which.
func TestThirdCrashBeforeAStateRecoveryWaitsForAHolder(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{true, false} {
		t.Run(fmt.Sprint(whole), func(t *testing.T) {
			t.Parallel()
			s := stageApartFromVoters(t)
			s.SyncTime = 0 // so that no spare stands in
			s.ack(s.home, ev("before", "a", "s", 1))
			s.Run(2 * time.Second)
			old := s.witness.Snapshot()
			s.ack(s.home, ev("k", "d", "s", 1))
			given, err := s.ReadAll()
			if err != nil || len(given) == 0 {
				t.Fatalf("%d verdicts were published (%v)", len(given), err)
			}
			s.home.Kill()
			s.backup.Kill()
			s.witness.Kill()
			if !whole {
				s.witness.Disk = old
			}
			s.witness.Start()
			s.wantWaiting(s.witness)

			s.backup.Start()
			s.Run(20 * time.Second)
			s.wantMonitor(s.witness, "k", request.Live, 2) // with the event that has waited there
			if all, err := s.ReadAll(); err != nil || !slices.Equal(all, given) {
				t.Errorf("the verdicts are %v (%v), and were %v", all, err, given)
			}
		})
	}
}
