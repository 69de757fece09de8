package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/core"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/wire"
)

// loseHolders stores monitors that take many questions to fetch, and switches both their holders off.
// From then on, the holders' answers with states take the given time.
func loseHolders(t *testing.T, thousands int, answerTime time.Duration) *stage {
	s := newStage(t, 5, 1)
	for i := range thousands {
		s.ackAll(fmt.Sprint("k", i, "-"), 1000, "a", 1)
	}
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		slow := (from == s.home || from == s.backup) && carries(frame, wire.KindStates)
		if slow {
			frame = bytes.Clone(frame)
			s.After(answerTime, func() { to.Do(func(c *core.Core) { _ = c.Receive(frame) }) })
		}
		return slow
	}
	s.Run(2 * time.Second)
	return s
}

func (s *stage) wantNothingLost() {
	s.t.Helper()
	s.await(2*time.Minute, "the cluster is whole", s.Healthy)
	s.Run(5 * time.Second)
	s.wantMonitor(s.witness, "k0-0", request.Live, 1)
	s.wantVerdicts()
}

func TestSlowHoldersLoseNoState(t *testing.T) {
	s := loseHolders(t, 2, 8*time.Second)
	s.Run(s.Pending / 2)
	s.home.Start()
	s.backup.Start()
	s.wantNothingLost()
}

// It is back in time, and is then away for less than the timeout, though across the first one's end.
func TestHolderThatGoesAgainGetsAnotherTimeout(t *testing.T) {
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
	s := loseHolders(t, 2, time.Hour)
	s.Run(s.Pending - 3*time.Second)
	s.home.Start()
	s.Run(s.Pending - 5*time.Second)
	s.wantUnavailable(s.witness, "k0-0")
	s.Run(10 * time.Second)
	s.wantMonitor(s.witness, "k0-0", request.Inconclusive, 0)
}

// A holder with a damaged table stops each time that it is asked, and its supervisor starts it again.
func TestHolderThatKeepsCrashingCountsAsGone(t *testing.T) {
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
