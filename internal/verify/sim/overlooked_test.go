package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// restoreBehind declares a restore that takes cluster time back to where the voters stopped.
func (s *stage) restoreBehind(start func()) {
	s.cutPower()
	for _, n := range s.Nodes {
		n.MarkRestored()
	}
	start()
}

func TestARestoreTellsAMarkedMonitorWithALaterTimeThatItMayLackEvents(t *testing.T) {
	t.Parallel()
	s, key, start := afterTheVoters(t, time.Minute, 1, "a")
	s.expect(s.submit(s.homeOf(key), ev(key, "b", "s", 1)), request.Conflict)
	s.restoreBehind(start)
	s.Run(markWithin)
	s.JumpClocks(s.Retain)
	s.Run(5 * time.Second)
	trigger := ev(key, "c", "t#1", 1)
	trigger.Resumes = true
	s.ack(s.AnyReady(), trigger)
	s.Run(s.Pending + markWithin)
	all, _ := s.ReadAll()
	if len(all) < 2 {
		t.Fatalf("the verdicts are %+v", all)
	}
	for _, v := range all {
		if v.Outcome == verdict.Violated {
			t.Errorf("%+v", v)
		}
	}
}

func TestAMonitorWithALaterTimeIsMarkedThoughTheMarkingStopsAtOnce(t *testing.T) {
	t.Parallel()
	s, key, start := afterTheVoters(t, time.Minute, 1, "a", "b")
	s.restoreBehind(start)
	(&Workload{world: s.World}).stopMarking()
	s.Run(2 * time.Minute)
	s.wantVerdicts(key + " * inconclusive state_lost")
	s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 2)
}

func TestARestoreResetsShardsThatHadNotStartedInTheBackup(t *testing.T) {
	t.Parallel()
	s := &stage{World: New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: Timeouts}), t: t}
	s.await(time.Minute, "a leader is elected", func() bool { return s.Nodes[0].Core.Control().Leader() != 0 })
	s.cutPower()
	backup := s.backUp()
	use := func(key string) {
		if err := s.Found(Rules); err != nil {
			t.Fatal(err)
		}
		s.ack(s.Nodes[0], ev(key, "c", "s", 1))
	}
	s.startAllBut()
	use("lost")
	r := s.NewReader(verdict.AllOutcomes, false)
	r.Connect(s.Nodes[0])
	s.Run(time.Second)
	r.Disconnect()

	s.putBackDeclared(backup)
	use("new")
	s.wantMonitor(s.Nodes[0], "new", request.Inconclusive, 1)
	r.Connect(s.Nodes[0])
	if s.Run(time.Second); r.AcceptLoss() == nil {
		t.Errorf("a cursor from after the backup goes on (%v)", r.Ended)
	}
	if err := s.Err(); err != nil {
		t.Error(err)
	}
}
