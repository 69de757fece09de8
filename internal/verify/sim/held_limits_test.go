package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// Each search outlasts its sender's patience, so the key's refusals never end.
func TestEventsThatComeAfterADeadlineDoNotHoldItBack(t *testing.T) {
	t.Parallel()
	for name, every := range map[string]time.Duration{"one at a time": 4500 * ms, "always one behind": 3900 * ms} {
		t.Run(name, func(t *testing.T) {
			s := heldStage(t, 4*time.Second)
			s.ack(s.others[0], askEvent, effectEvent)
			for i := range 40 {
				s.After(time.Duration(i)*every, func() { s.insist(s.others[:1], ev("k", "search", "s", uint64(101+i))) })
			}
			s.wantTimedOutBy(30 * time.Second)
		})
	}
}

// inconclusiveFor returns an error if k has a verdict with this reason, once all is acknowledged.
func (s *stage) inconclusiveFor(reason verdict.Reason, acked func() bool) error {
	s.t.Helper()
	s.await(2*time.Minute, "all is acknowledged", acked)
	all, err := s.ReadAll()
	if err != nil {
		s.t.Fatal(err)
	}
	for _, v := range all {
		if v.Key == "k" && v.Outcome == verdict.Inconclusive && v.Reason == reason {
			return fmt.Errorf("%s got %s, although the event reached a node in time", v.Rule, reason)
		}
	}
	return nil
}

// The home can't tell that node from a dead one, for which no deadline may wait for long. The sender's retry states no age.
func TestAnEventThatACutOffNodeHoldsCountsOnlyAfterAShortCut(t *testing.T) {
	t.Parallel()
	for cut, want := range map[time.Duration]string{4 * time.Second: "satisfied", 8 * time.Second: "inconclusive overdue"} {
		t.Run(cut.String(), func(t *testing.T) {
			s := heldStage(t, 0)
			s.Ageless = true
			s.ack(s.home, askEvent)
			s.Run(2 * time.Second)
			n := s.others[0]
			n.Cut(true, true)
			acked := s.insist([]*Node{n, s.home}, answerEvent)
			s.After(cut, func() { n.Cut(false, false) })
			s.await(2*time.Minute, "the answer is acknowledged", acked)
			s.Run(15 * time.Second)
			s.wantVerdicts("k answered " + want)
		})
	}
}

// The retry reaches another node after the cut has healed, and before a round has told that node of the first arrival.
func TestARetryRightAfterACutKeepsItsFirstArrival(t *testing.T) {
	t.Parallel()
	t.Run("at the home", func(t *testing.T) { retryRightAfterACut(t, func(s *stage) *Node { return s.home }) })
	t.Run("at the backup", func(t *testing.T) { retryRightAfterACut(t, func(s *stage) *Node { return s.backup }) })
}

func retryRightAfterACut(t *testing.T, at func(*stage) *Node) {
	t.Helper()
	s := heldStage(t, 0)
	s.ack(s.home, askEvent)
	s.Run(2 * time.Second)
	n := s.others[0]
	n.Cut(true, true)
	s.expect(s.submit(n, answerEvent), request.Retry)
	n.Cut(false, false)
	s.ack(at(s), answerEvent)
	s.Run(15 * time.Second)
	s.wantVerdicts("k answered satisfied")
}

func TestNoDeadlineFiresWhileAFloodedNodeHoldsItsEvent(t *testing.T) {
	s := heldStage(t, 0)
	s.ack(s.home, askEvent)
	s.Run(2900 * ms)
	n, lossEnds := s.others[0], s.Now+time.Second
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { // so that the flood takes all places for a while
		return from == n && kind == peerproto.KindCommit && s.Now < lossEnds
	})
	s.flood("flood", []*Node{n}, 5000, 5000)
	if err := s.inconclusiveFor(verdict.Overdue, s.insist([]*Node{n}, answerEvent)); err != nil {
		t.Error(err)
	}
}

func TestAMonitorOutlastsAnOutageThatHoldsUpItsEvent(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending = time.Minute
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	s.putRules(heldRules, cluster.Retention{Entity: Entity, Retain: 10 * time.Second, RetainIdle: 10 * time.Second})
	s.ack(s.home, causeEvent)
	s.Run(8 * time.Second)
	s.home.PowerOff()
	s.backup.PowerOff()
	s.expect(s.submit(s.others[0], effectEvent), request.Retry)
	s.Run(5 * time.Second)
	s.startAllBut()
	s.await(time.Minute, "the shard is back", s.Healthy)
	s.Run(5 * time.Second) // the sender backs off
	if err := s.inconclusiveFor(verdict.Expired, s.insist(s.others[:1], effectEvent)); err != nil {
		t.Error(err)
	}
}
