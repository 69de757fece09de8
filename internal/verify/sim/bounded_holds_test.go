package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// wantPromptTimeout has a deadline pass while a fault goes on. Each call of fault must let some time pass.
func (s *stage) wantPromptTimeout(fault func()) {
	s.t.Helper()
	reader, over := s.follow(s.home), false
	s.ack(s.home, askEvent)
	s.After(raceWithin+promisedLateness, func() {
		if over = true; len(reader.Verdicts) != 1 {
			s.t.Errorf("%v after the deadline, the verdicts are %v", promisedLateness, reader.Verdicts)
		}
	})
	for !over {
		fault()
	}
}

func raceStage(t *testing.T) *stage {
	t.Helper()
	t.Parallel()
	return racing(newStage(t, 5, 1))
}

func racing(s *stage) *stage {
	s.putRules(raceRules)
	s.Run(5 * time.Second)
	return s
}

func TestANodeInACrashLoopHoldsDeadlinesBriefly(t *testing.T) {
	s := raceStage(t)
	guest := s.AddNode(false)
	s.Run(5 * time.Second)
	guest.Kill()
	image := guest.Disk
	s.wantPromptTimeout(func() {
		guest.Disk = image
		guest.Start()
		s.Run(time.Second)
		guest.Kill()
		s.Run(time.Second)
	})
}

func TestNewNodesThatNeverSpeakHoldDeadlinesBriefly(t *testing.T) {
	s, mute := raceStage(t), map[*Node]bool{}
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return mute[from] && kind == peerproto.KindWatermark })
	s.wantPromptTimeout(func() {
		mute[s.AddNode(false)] = true
		s.Run(4 * time.Second)
	})
}

func TestAnEventThatItsHostCannotCommitHoldsItsDeadlineBriefly(t *testing.T) {
	s := raceStage(t)
	host := s.followingSpare()
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == host && (kind == peerproto.KindAcquire || kind == peerproto.KindCommit)
	})
	s.After(raceWithin-100*ms, func() { s.submit(host, answerEvent) })
	s.wantPromptTimeout(func() { s.Run(time.Second) })
}

// Its sender has long since had it stored by another node.
func TestAPostThatHasLainInAPausedNodeHoldsItsDeadlineBriefly(t *testing.T) {
	const pause = 5500 * ms
	s := raceStage(t)
	n := s.followingSpare()
	s.After(raceWithin-100*ms, func() { n.Pause(true) })
	s.After(raceWithin-100*ms+pause, func() {
		n.Pause(false)
		n.Refuse(pause, causeEvent)
	})
	s.wantPromptTimeout(func() { s.Run(time.Second) })
}

func TestDeadlinesWaitForSendersAfterALongTimeWithNoRounds(t *testing.T) {
	s := heldStage(t, 0)
	s.ack(s.home, effectEvent)
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindWatermark })
	for range 20 {
		s.witness.Do((*core.Core).NoteUnready)
		s.Run(time.Second)
	}
	s.witness.Do((*core.Core).NoteUnready)
	s.drop(func(_, _ *Node, _ peerproto.Kind) bool { return false })
	s.Run(1500 * ms)
	s.ack(s.witness, causeEvent)
	s.wantVerdicts("k caused satisfied")
}

func TestACommitThatWasLongCutOffBringsNoTimeoutThatHasRunOut(t *testing.T) {
	s := raceStage(t)
	s.putRules(heldRules)
	host := s.followingSpare()
	for i := range uint64(4) {
		e := ev("k", "filed", "files", i+1)
		e.Attrs = fmt.Appendf(nil, `{"n":"%s"}`, strings.Repeat(fmt.Sprint(i), 500))
		s.ack(host, e)
	}
	host.Cut(true, true)
	acked := s.insist([]*Node{host}, effectEvent)
	s.Run(s.Pending)
	host.Cut(false, false)
	s.await(time.Minute, "the trigger is acknowledged", acked)
	s.Run(s.Pending / 2)
	s.ack(s.home, causeEvent)
	s.wantVerdicts("k caused satisfied")
}

func TestClusterTimeStandsStillWhileOneNodeWaitsForTheOthersToStart(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent)
	for _, n := range s.Nodes {
		n.Kill()
	}
	for _, n := range s.Nodes[:2] {
		n.Start()
		s.Run(10 * time.Second)
	}
	for _, n := range s.Nodes[2:] {
		n.Start()
	}
	s.await(time.Minute, "a node is ready", s.home.Ready)
	s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
	s.wantVerdicts("k answered satisfied")
}

func TestAKeyWhoseExpiryWasHeldBackExpiresSoonAfter(t *testing.T) {
	t.Parallel()
	for _, held := range []time.Duration{160 * time.Second, 220 * time.Second} { // each has a sweep in it
		t.Run(fmt.Sprint(held), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			s.endViolated("k", 1)
			s.JumpClocks(s.Retain - 30*time.Second)
			for end := s.Now + 30*time.Second + held; s.Now < end; s.Run(time.Second) {
				s.home.Refuse(0, ev("k0", "x", "t", 1))
			}
			if s.kept() == 0 {
				t.Fatal("the expiry was not held back")
			}
			if s.Run(20 * time.Second); s.kept() > 0 {
				t.Error("the key is still kept")
			}
		})
	}
}
