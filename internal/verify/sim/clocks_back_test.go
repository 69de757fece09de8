package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// afterTheVoters kills the voters, and a minute later has events acknowledged on a key whose shard needs none of them. Then the power fails.
// The function that it returns starts the voters before the others, so that cluster time goes on from before those events.
func afterTheVoters(t *testing.T, firstSeq uint64, types ...string) (s *stage, key string, start func()) {
	t.Helper()
	s = newStage(t, 16, 32)
	s.Run(15 * time.Second) // the shards spread
	view := s.View()
	votes := func(m cluster.Member) bool { return view.Node(m.Node).Voter }
	needsVoter := func(members []cluster.Member) bool {
		return slices.ContainsFunc(members[:2], votes) || len(slices.DeleteFunc(slices.Clone(members), votes)) < 3
	}
	for i := 0; key == "" || needsVoter(view.Shards[s.ShardOf(key)].Members); i++ {
		if key = fmt.Sprint("k", i); i > 1000 {
			t.Fatal("every shard needs a voter")
		}
	}
	var voters []*Node
	for _, n := range view.Nodes {
		if n.Voter {
			voters = append(voters, s.Node(n.ID))
			s.Node(n.ID).Kill()
		}
	}
	s.Run(time.Minute)
	for i, typ := range types {
		s.ack(s.Node(view.Shards[s.ShardOf(key)].Home()), ev(key, typ, "s", firstSeq+uint64(i)))
	}
	s.cutPower()
	return s, key, func() {
		for _, n := range voters {
			n.Start()
		}
		s.Run(3 * time.Second)
		s.startAllBut()
		s.await(20*time.Second, "the cluster is whole", s.Healthy)
	}
}

func TestARestoreMarksMonitorsWithLaterTimesThanItsOwn(t *testing.T) {
	for _, last := range []string{"b", "end"} {
		t.Run(last, func(t *testing.T) {
			s, key, start := afterTheVoters(t, 1, "a", last)
			for _, n := range s.Nodes {
				n.MarkRestored()
			}
			start()
			s.Run(2 * time.Minute) // cluster time passes the monitor's
			s.wantMonitor(s.AnyReady(), key, request.Inconclusive, 2)
			s.wantVerdicts(key + " * inconclusive state_lost")
		})
	}
}

// A timeout that began a moment before the power failed has nearly all its time left, whether or not its key gets another event.
func TestATimeoutThatBeganAfterTheVotersStoppedIsNotLate(t *testing.T) {
	for _, busy := range []bool{false, true} {
		s, key, start := afterTheVoters(t, 2, "d")
		start()
		events := uint64(1)
		if busy {
			s.ack(s.AnyReady(), ev(key, "a", "t", 1))
			events++
		}
		s.Run(s.Pending - 5*time.Second)
		s.wantMonitor(s.AnyReady(), key, request.Pending, events)
		s.Run(10 * time.Second)
		s.wantMonitor(s.AnyReady(), key, request.Inconclusive, events)
	}
}

func TestALongerRetentionMarksNothingForAResetThatHasLapsed(t *testing.T) {
	s := newStage(t, 5, 1)
	s.putRules(Rules+"# short\n", cluster.Retention{Entity: Entity, Retain: 20 * time.Second, RetainIdle: 20 * time.Second})
	s.restoreInPlace()
	s.Run(max(s.Retain, s.RetainIdle) + 5*time.Second)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.putRules(Rules+"# long\n", cluster.Retention{Entity: Entity, RetainIdle: 1000 * time.Hour})
	s.ack(s.home, ev("k", "b", "s", 2), ev("new", "a", "s", 1))
	s.wantVerdicts()
}
