package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// loseHolders stores monitors that take many questions to fetch, and switches both their holders off.
func loseHolders(t *testing.T, thousands int, answerTime time.Duration) *stage {
	s := newStage(t, 5, 1)
	s.ackThousands(thousands, 1)
	s.wantMonitor(s.home, "k0-0", request.Live, 1) // its entry commits the witness's tail, which has states
	s.switchHoldersOff(answerTime)
	return s
}

func (s *stage) ackThousands(thousands int, seq uint64) {
	for i := range thousands {
		s.ackAll(fmt.Sprint("k", i, "-"), 1000, "a", seq)
	}
}

// strandHolders switches both holders off, with disks that have every state but whose logs are too old to be
// caught up. So neither can lead when it returns, and the witness has to ask them for the states.
func (s *stage) strandHolders() {
	home, backup := s.home.Snapshot(), s.backup.Snapshot()
	for range 2 {
		s.wantVerdicts()
		s.Run(time.Second)
	}
	s.home.PowerOff()
	s.backup.PowerOff()
	s.home.Disk, s.backup.Disk = home, backup
}

// switchHoldersOff strands them, and makes their answers with states take the given time from then on. A small answer overtakes them.
func (s *stage) switchHoldersOff(answerTime time.Duration) {
	s.strandHolders()
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		slow := (from == s.home || from == s.backup) && carries(frame, peerproto.KindStates)
		if slow {
			probed, frame := filtered(frame, func(kind peerproto.Kind) bool { return kind == peerproto.KindPosition }), bytes.Clone(frame)
			s.After(0, func() { to.Do(func(c *core.Core) { _ = c.Receive(probed) }) })
			s.After(answerTime, func() { to.Do(func(c *core.Core) { _ = c.Receive(frame) }) })
		}
		return slow
	}
	s.Run(2 * time.Second)
}

// filtered returns a data frame with only the messages of the wanted kinds.
func filtered(frame []byte, wanted func(peerproto.Kind) bool) []byte {
	return withMessages(frame, func(message []byte) bool { return wanted(kindOf(message)) })
}

func (s *stage) wantNothingLost() {
	s.t.Helper()
	s.await(2*time.Minute, "the cluster is whole", s.Healthy)
	s.Run(5 * time.Second)
	s.wantMonitor(s.witness, "k0-0", request.Live, 1)
	s.wantVerdicts()
}

func TestSlowHoldersLoseNoState(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 2, 8*time.Second)
	s.Run(s.Pending / 2)
	s.home.Start()
	s.backup.Start()
	s.wantNothingLost()
}

// It is back in time, and is then away for less than the timeout, though across the first one's end.
func TestHolderThatGoesAgainGetsAnotherTimeout(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 6, 400*ms)
	s.Run(s.Pending / 2)
	s.home.Start()
	s.Run(3 * time.Second)
	s.home.PowerOff()
	s.Run(s.Pending * 3 / 4)
	s.home.Start()
	s.wantNothingLost()
}

func TestHolderThatNeverAnswersCountsAsGone(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 2, time.Hour)
	s.hold(func(from, _ *Node, frame []byte) bool { return from == s.home && frame[0] == peerproto.Data })
	due := s.Now + s.Pending - 2*time.Second
	s.Run(s.Pending - 3*time.Second)
	s.home.Start()
	s.Run(5 * time.Second)
	s.wantUnavailable(s.witness, "k0-0")
	s.wantMarksBy(due+markWithin, 2000)
}

// Its disk is whole, so it stands for election. The control group hears it throughout.
func TestHolderThatCannotLeadDelaysNoMark(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(holder, from, to *Node) bool{
		"mute": func(holder, from, _ *Node) bool { return from == holder },
		"deaf": func(holder, _, to *Node) bool { return to == holder },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ackAll("k", 100, "a", 1)
			s.wantVerdicts()
			s.home.PowerOff()
			destroy(s.backup)
			due := s.Now + s.Pending
			s.Run(5 * time.Second)
			s.drop(func(from, to *Node, _ peerproto.Kind) bool { return cut(s.home, from, to) })
			s.home.Start()
			r := s.follow(s.witness)
			s.await(due+markWithin-s.Now, "the monitors are marked", func() bool { return len(r.Verdicts) == 100 })
		})
	}
}

// Its log is whole, so it leads each time that it is back. It stops when it reads its damaged table for a copy.
func TestLeaderThatKeepsCrashingCountsAsGone(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{500 * ms, 3 * time.Second} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ackAll("k", 100, "a", 1)
			s.wantVerdicts()
			s.home.PowerOff()
			destroy(s.backup)
			due, crashing := s.Now+s.Pending, false
			s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
				reads := from == s.home && (kind == peerproto.KindChunk || kind == peerproto.KindStates)
				if reads && !crashing {
					crashing = true
					s.After(0, s.home.Kill)
					s.After(down, func() { crashing = false; s.home.Start() })
				}
				return reads
			})
			// By a detour its states would get past the damage.
			s.Net.Blocked = func(from, _ *Node, frame []byte) bool { return from == s.home && frame[0] == peerproto.Routed }
			s.After(5*time.Second, s.home.Start)
			r := s.follow(s.witness)
			s.await(due+markWithin-s.Now, "the monitors are marked", func() bool { return len(r.Verdicts) == 100 })
		})
	}
}

// Each absence is shorter than the timeout, and together they are far longer.
func TestHoldersThatServedAgainGetAnotherTimeout(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{true, false} {
		s := newStage(t, 5, 1)
		s.ackThousands(1, 1)
		holders := []*Node{s.home, s.backup}
		for range 2 {
			for _, n := range holders {
				n.PowerOff()
			}
			s.Run(s.Pending - 5*time.Second)
			if !both {
				holders = holders[:1]
			}
			for _, n := range holders {
				n.Start()
			}
			s.Run(3 * time.Second)
		}
		s.wantNothingLost()
	}
}

// wantMarksBy checks that so many monitors have been given state_lost by a time, with nothing to prompt it.
func (s *stage) wantMarksBy(at time.Duration, want int) {
	s.t.Helper()
	s.Run(at - s.Now)
	all, err := s.ReadAll()
	keys := map[string]bool{}
	for _, v := range all {
		if v.Reason == verdict.StateLost {
			keys[v.Key] = true
		}
	}
	if err != nil || len(all) != want || len(keys) != want {
		s.t.Fatalf("at %v: %d verdicts mark %d monitors (%v), not %d", s.Now, len(all), len(keys), err, want)
	}
}

func TestSlowHolderThatIsBackAtTheLastMomentLosesNoState(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 2, 8*time.Second)
	s.Run(s.Pending - 3*time.Second)
	s.home.Start()
	s.wantNothingLost()
}

// It answers every question but those for states.
func TestHolderInReachThatSendsNoStateCountsAsGone(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 1, time.Hour)
	due := s.Now + s.Pending - 2*time.Second
	s.home.Start()
	s.wantMarksBy(due+markWithin, 1000)
}

// The witness is promoted, and the last holder goes before it has copied anything. The view already has the witness as a holder, so no epoch follows its repair.
func TestPromotedWitnessLeadsAfterItsRepair(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.ackThousands(1, 1)
	s.Run(time.Second)
	old := s.home.Snapshot()
	for range 2 { // the log is trimmed past that disk
		s.wantVerdicts()
		s.Run(time.Second)
	}
	s.stallCopies()
	destroy(s.backup)
	s.awaitSuccessor()
	s.home.PowerOff()
	s.home.Disk = old
	s.Run(time.Second)
	s.Net.Dropped = nil
	s.home.Start()
	s.wantMonitor(s.witness, "k0-0", request.Live, 1)
}

// A member is declared down again and again, so each answer belongs to an epoch that has ended.
func TestHolderThatAnswersOnlyInPastEpochsLosesNoState(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 2, 3*time.Second)
	s.home.Start()
	for range (s.Pending + markWithin) / (2 * time.Second) {
		s.Run(time.Second)
		member := s.Node(s.View().Shards[0].Members[1].Node)
		member.Pause(true)
		s.Run(time.Second)
		member.Pause(false)
	}
	s.wantNothingLost()
}

// The round trips are so long that asking the empty disk about every monitor would take over half a minute.
func TestEmptyDisksDoNotDelayTheMarks(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 6, 3*time.Second)
	due := s.Now + s.Pending - 2*time.Second
	s.Run(s.Pending - 3*time.Second)
	s.home.Disk = Image{}
	s.home.Start()
	s.wantMarksBy(due+markWithin, 6000)
}

// The marks are prepared during the wait, so an event that overtakes one makes it out of date.
func TestEventAheadOfItsMarkIsKept(t *testing.T) {
	t.Parallel()
	s := loseHolders(t, 5, 0)
	s.Run(s.Pending - 3*time.Second)
	last := s.submit(s.witness, ev("k4-999", "a", "t", 1))
	s.expect(last, request.Acked)
	s.wantMarksBy(s.Now+5*time.Second, 5000)
	s.wantMonitor(s.witness, "k4-999", request.Inconclusive, 1)
}

// A holder with a damaged table stops each time that it is asked, and its supervisor starts it again.
func TestHolderThatKeepsCrashingCountsAsGone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ up, down time.Duration }{{2 * time.Second, 100 * ms}, {2 * time.Second, time.Second}, {5 * time.Second, 500 * ms}, {9 * time.Second, time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := loseHolders(t, 2, time.Hour)
			var crash func()
			crash = func() {
				s.home.Start()
				s.After(c.up, s.home.Kill)
				s.After(c.up+c.down, crash)
			}
			crash()
			s.Run(s.Pending + markWithin - 5*time.Second)
			s.wantMonitor(s.witness, "k0-0", request.Inconclusive, 0)
		})
	}
}

// The witness has not heard that the last entry is committed, so it also asks for the version before, which no disk has.
func TestHoldersCutOffTogetherEndTheWaitAtOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(time.Second)
	holds := func(n *Node) bool { return n == s.home || n == s.backup }
	stored := false
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		cut := stored && holds(from) != holds(to)
		stored = stored || from == s.witness && carries(frame, kindAck)
		return cut
	}
	s.ack(s.home, ev("k", "a", "s", 2))
	s.submit(s.home, ev("other", "a", "s", 1)) // its entry tells the backup
	s.Run(3 * time.Second)
	s.Net.Blocked = nil
	s.Run(2 * time.Second)
	s.wantMonitor(s.witness, "k", request.Live, 2)
}

// The disk is too old for the first keys that it is asked about, and the timeout ends before it is asked about the last.
func TestOldDiskIsAskedAboutEveryKey(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ackThousands(4, 1)
	old := s.home.Snapshot()
	s.ackThousands(3, 2)
	s.switchHoldersOff(time.Second)
	s.Run(s.Pending - 4*time.Second)
	s.home.Disk = old
	s.home.Start()
	s.Run(s.Pending + 20*time.Second)
	s.wantMonitor(s.witness, "k3-999", request.Live, 1)
	s.wantMonitor(s.witness, "k0-0", request.Inconclusive, 0)
}
