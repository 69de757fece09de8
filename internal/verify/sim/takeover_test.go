package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// keepTakingOver has the holders take the lead from each other for good.
func (s *stage) keepTakingOver(every time.Duration) {
	holders, turn := []*Node{s.backup, s.home}, 0
	var next func()
	next = func() {
		holders[turn%2].Campaign(0)
		turn++
		s.After(every, next)
	}
	next()
}

func TestRoutineTakeoversStarveNoDeadlineAndNoFollower(t *testing.T) {
	for _, every := range []time.Duration{50 * ms, 700 * ms, 1900 * ms} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			s := watchedStage(t, 6)
			host := s.outsider()
			r := s.follow(host)
			s.keepTakingOver(every)
			s.ack(host, ev("gap", "x", "s", 2))
			due := s.Now + s.Pending
			for i := 1; s.Now < due-time.Second; i++ {
				s.submit(host, ev(fmt.Sprint(i), "d", "s", 1))
				s.await(30*ms, "a verdict is published", func() bool { return len(r.Verdicts) == i })
				s.Run(333 * ms)
			}
			given := len(r.Verdicts)
			s.await(due+2500*ms-s.Now, "the deadline fires", func() bool { return len(r.Verdicts) > given })
		})
	}
}

func TestBackupWithAnOldViewAllowsNoBirthUnderOldRules(t *testing.T) {
	s := watchedStage(t, 6)
	if s.backup.Core.Control().Leader() == s.backup.Core.Control().Self() {
		s.backup.Pause(true)
		s.Run(time.Second)
		s.backup.Pause(false)
		s.Run(time.Second)
	}
	release, stored := s.holdViews(s.backup), false
	s.home.Do(func(c *core.Core) { c.PutRules(edition(1), func(_ uint64, err error) { stored = err == nil }) })
	s.await(100*ms, "the rules are stored", func() bool { return stored })
	s.drop(func(from, _ *Node, _ peerproto.Kind) bool { return from == s.home })
	s.backup.Campaign(0)
	a := s.submit(s.backup, ev("k", "a", "s", 1))
	s.Run(100 * ms)
	release()
	s.expect(a, request.Acked)
	s.Net.Dropped = nil
	s.wantVerdicts("k edition-1 violated")
}

func TestVerdictDoesNotWaitForAPatientCommitAtAStalledHome(t *testing.T) {
	s := watchedStage(t, 7)
	x, y := s.outsider(), s.spares[0]
	r := s.follow(y)
	s.Patient = 1
	first := s.submit(x, ev("k", "a", "s", 1))
	s.wantAnswered(3*ms, false, first)
	s.home.Pause(true)
	deciding := ev("k", "c", "s", 2)
	deciding.Hint = uint32(x.Core.Control().Self())
	second := s.submit(y, deciding)
	s.wantAnswered(40*ms, true, first, second)
	if len(r.Verdicts) != 2 {
		t.Errorf("%d verdicts were published", len(r.Verdicts))
	}
}

func TestSuccessorPushesWhatADeadHomeCommitted(t *testing.T) {
	s := watchedStage(t, 6)
	host := s.outsider()
	r := s.follow(host)
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == s.home && kind == peerproto.KindPage })
	s.ack(host, ev("k", "c", "s", 1))
	s.home.PowerOff()
	s.backup.Campaign(0)
	s.await(20*ms, "the verdicts are published", func() bool { return len(r.Verdicts) == 2 })
	if s.Run(10 * time.Second); len(r.Verdicts) != 2 {
		t.Errorf("%d verdicts were published", len(r.Verdicts))
	}
}
