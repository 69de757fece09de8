package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// ackAll has one event of each of many keys acknowledged, all at once.
func (s *stage) ackAll(prefix string, keys int, typ string, seq uint64) {
	s.t.Helper()
	var answers []*answer
	for i := range keys {
		answers = append(answers, s.submit(s.homeNow(), ev(fmt.Sprint(prefix, i), typ, "s", seq)))
	}
	for _, a := range answers {
		s.expect(a, request.Acked)
	}
}

// retain ends monitors that were live for long enough to be in the index's table, and others that were not.
func (s *stage) retain(thousands int) {
	s.t.Helper()
	for i := range thousands {
		s.ackAll(fmt.Sprint("old", i/2, "-", i%2, "-"), 1000, "a", 1)
		if i%2 == 1 {
			s.ackAll(fmt.Sprint("old", i/2, "-0-"), 1000, "end", 2)
			s.ackAll(fmt.Sprint("old", i/2, "-1-"), 1000, "end", 2)
		}
	}
}

// openGaps gives a deadline to a new monitor, a live one and one that has ended. It returns the verdicts that they are owed.
func (s *stage) openGaps(prefix string) (owed []string) {
	s.t.Helper()
	s.ack(s.homeNow(), ev(prefix+"live", "a", "s", 1), ev(prefix+"ended", "end", "s", 1))
	for _, key := range []string{prefix + "new", prefix + "live", prefix + "ended"} {
		s.ack(s.homeNow(), ev(key, "x", "t", 1, event.ID{Source: "unsent", Seq: 1}))
		owed = append(owed, key+" * inconclusive missing_event")
	}
	return owed
}

// failOver destroys the home, and waits until its shard is fully copied again.
func (s *stage) failOver() {
	s.t.Helper()
	old := s.homeNow()
	destroy(old)
	s.await(10*time.Second, "the shard has a new home and three copies", func() bool {
		return s.homeNow() != old && s.View().UnderReplicated() == 0
	})
}

// readsToList counts the entries that the home reads to list its unfinished monitors.
func (s *stage) readsToList() int {
	replicas, d := s.homeNow().replicas()
	d.reads = 0
	for range replicas[0].Unfinished("") {
	}
	return d.reads
}

// The third new home has none of the monitors' commits, but only a copy.
func TestNewHomeReadsOnlyUnfinishedMonitors(t *testing.T) {
	t.Parallel()
	for _, thousands := range []int{2, 8} {
		s := newStage(t, 8, 1)
		s.retain(thousands)
		owed := s.openGaps("")
		for range 3 {
			s.failOver()
			if reads := s.readsToList(); reads > len(owed) {
				t.Errorf("with %d,000 retained monitors, listing %d unfinished ones takes %d reads", thousands, len(owed), reads)
			}
		}
		s.Run(s.Pending)
		s.wantVerdicts(owed...)
	}
}

func TestDeadlinesNeedNoSweep(t *testing.T) {
	t.Parallel()
	binary := buildMutant(t, ".", "test", "-c", "-vet=off")
	if out, code := runMutant(t, binary, "endless-sweep", "-test.run=^TestNewHomeReadsOnlyUnfinishedMonitors$"); code != 0 {
		t.Fatal(out)
	}
}

// Holders that return are asked for the states of many shards, and get only a few stretches at a time.
func TestReturningHoldersAreNotFloodedWithQuestions(t *testing.T) {
	t.Parallel()
	const shards, mostInOneIteration = 100, 64 << 10
	s := newStage(t, 5, shards)
	for i := range 60 {
		s.ackAll(fmt.Sprint("k", i, "-"), 1000, "a", 1)
	}
	s.strandHolders()
	s.Run(5 * time.Second)
	most := 0
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		if carries(frame, peerproto.KindFetch) {
			most = max(most, len(frame))
		}
		return false
	}
	s.home.Start()
	s.backup.Start()
	s.Run(s.Pending + 5*time.Second)
	if most == 0 || most > mostInOneIteration {
		t.Errorf("a node was sent %d bytes of questions at once", most)
	}
	s.wantVerdicts()
}

// The witness has noted the births, and the copy that makes it a holder gives each monitor an entry too.
func TestExpiredKeysLeaveTheIndex(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.ackAll("k", 20, "a", 1)
	destroy(s.backup)
	s.Run(10 * time.Second)
	s.JumpClocks(s.RetainIdle + time.Minute)
	s.Run(time.Minute)
	s.wantVerdicts()
	for _, n := range s.Nodes {
		if n.Core == nil {
			continue
		}
		replicas, _ := n.replicas()
		for _, r := range replicas {
			for key := range r.Unfinished("") {
				t.Fatalf("the index of %s still has %q", n.Name, key)
			}
		}
	}
}
