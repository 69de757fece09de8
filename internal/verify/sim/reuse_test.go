package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// ackLongRun has a node take 600 events of one source, which is more than a state has digests of.
func (s *stage) ackLongRun(at *Node, key string) {
	s.t.Helper()
	for seq := range uint64(600) {
		s.ack(at, ev(key, "a", "s", seq+1))
	}
}

// wantReuseRefused requires that an old repeat leaves its key live, and that another event with its identity does not.
func (s *stage) wantReuseRefused(at *Node, key string) {
	s.t.Helper()
	s.ack(at, ev(key, "a", "s", 2), ev(key, "a", "s", 300))
	s.wantMonitor(at, key, request.Live, 600)
	s.expect(s.submit(at, ev(key, "b", "s", 2)), request.Conflict)
	s.wantMonitor(at, key, request.Inconclusive, 600)
}

func TestAnIdentityThatIsReusedMuchLaterIsAConflict(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	for _, at := range s.Nodes {
		s.ackLongRun(s.home, at.Name)
		s.wantReuseRefused(at, at.Name)
	}
}

func TestAnIdentityThatIsReusedPastThePromisedEventsIsAConflict(t *testing.T) {
	t.Parallel()
	const events = 21_000 // two folders
	s := newStage(t, 5, 1)
	for first := uint64(1); first < events; first += 500 {
		var run []event.Event
		for seq := first; seq < first+500; seq++ {
			run = append(run, ev("k", "a", "s", seq))
		}
		s.ack(s.Nodes[first/500%5], run...)
	}
	destroy(s.home)
	s.awaitReplacement(s.home)
	s.ack(s.witness, ev("k", "a", "s", 2), ev("k", "a", "s", 15_000), ev("k", "a", "s", 20_600))
	s.wantMonitor(s.witness, "k", request.Live, events)
	s.expect(s.submit(s.spares[0], ev("k", "b", "s", 15_000)), request.Conflict)
	s.wantMonitor(s.witness, "k", request.Inconclusive, events)
}

func TestOldDigestsOutliveTheOnlyHolderThatGotThem(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return from == s.home && to == s.backup || from == s.backup && to == s.home
	}
	s.ackLongRun(s.witness, "k")
	destroy(s.home)
	s.Net.Blocked = nil
	s.awaitReplacement(s.home)
	s.Run(s.Pending + 15*time.Second)
	s.wantReuseRefused(s.spares[0], "k")
}

func TestAHomeThatFoldsForACrowdSeesOldConflicts(t *testing.T) {
	t.Parallel()
	s := newStage(t, 12, 1)
	s.ackLongRun(s.home, "k")
	asked := s.count(peerproto.KindAskPieces)
	stickDisks := func(stuck bool) {
		for _, n := range s.members() {
			n.StickDisk(stuck)
		}
	}
	var answers []*answer
	for round := range uint64(50) {
		for _, n := range s.others {
			answers = append(answers, s.submit(n, ev("k", "a", n.Name, round+1)))
		}
		switch round {
		case 15: // soon the whole crowd waits for the disks, and no host has a lease
			stickDisks(true)
		case 25:
			answers = append(answers, s.submit(s.witness, ev("k", "b", "s", 2)))
		case 30:
			stickDisks(false)
		}
		s.Run(ms)
	}
	s.await(clientTimeout, "all are answered", func() bool {
		return !slices.ContainsFunc(answers, func(a *answer) bool { return !a.given })
	})
	if refused := slices.DeleteFunc(answers, func(a *answer) bool { return a.result == request.Acked }); len(refused) != 1 || refused[0].result != request.Conflict {
		t.Errorf("%d events were refused, and one should be, as a conflict", len(refused))
	}
	if *asked > 0 {
		t.Error("the home left the conflict to a host")
	}
}
