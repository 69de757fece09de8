package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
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
	t.Parallel()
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

// Each leader inherits the hosts' commits, one on top of the other, and is gone before they are synced.
func TestTakeoversThatOutpaceTheDisksStarveNoSharedKey(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](3, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 1, Timeouts: Timeouts}))
			s.WatchDisks()
			r := s.follow(s.spares[0])
			s.ack(s.home, ev("k", "a", "s", 1))
			s.SyncTime = 200 * ms
			var answers []*answer
			for _, host := range append(s.others, s.witness) {
				answers = append(answers, s.submit(host, ev("k", "a", host.Name, 1)))
				s.Run(ms)
			}
			s.keepTakingOver(5 * ms)
			for _, a := range answers {
				s.expect(a, request.Acked)
			}
			s.ack(s.witness, ev("later", "d", "s", 1))
			s.await(clientTimeout, "a verdict is published", func() bool { return len(r.Verdicts) == 1 })
		})
	}
}

// An election that takes a few ticks, long after its epoch began, is no news for the control group.
func TestSlowTakeoverIsNotALostShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.Run(5 * time.Second)
	index, release := s.View().Index, s.holdKind(kindPromise)
	s.backup.Campaign(0)
	s.Run(300 * ms)
	release()
	if s.Run(3 * time.Second); s.View().Index != index {
		t.Errorf("the view has changed%s", s.describe())
	}
}

// The witness and both spares are gone, and requests make the holders end each other's campaigns.
func TestRivalCandidatesStillReportALostShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(time.Second)
	wiped := s.members()[2:]
	destroy(wiped...)
	for _, n := range wiped {
		n.Start()
	}
	s.keepTakingOver(time.Second)
	s.await(30*time.Second, "the shard counts as lost", func() bool { return s.View().Shards[0].Lost })
}

// The one node that kept running has campaigned in vain, and had no leader to tell.
func TestAnOutageThatIsOverIsNotALostShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	others := s.members()[1:]
	for _, n := range others {
		n.Pause(true)
	}
	s.home.Campaign(0)
	s.Run(5 * time.Second)
	for _, n := range others {
		n.Pause(false)
	}
	if s.RunUntil(10*time.Second, func() bool { return s.View().Shards[0].Lost }) {
		t.Errorf("the shard counts as lost%s", s.describe())
	}
	s.ack(s.home, ev("k", "a", "s", 2))
}

func TestBackupWithAnOldViewAllowsNoBirthUnderOldRules(t *testing.T) {
	t.Parallel()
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

func TestVerdictDoesNotWaitForADeferrableCommitAtAStalledHome(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 7)
	x, y := s.outsider(), s.spares[0]
	r := s.follow(y)
	s.missBeat()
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
	t.Parallel()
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

func TestOverloadCausesNoStormOfTakeovers(t *testing.T) {
	t.Parallel()
	s := slowStage(t, 5, 5)
	s.ByteTime = 10 * time.Microsecond
	prepares := s.count(kindPrepare)
	s.drain("flood", 2000, 2000)
	if elections := *prepares / 4; elections > s.Shards/10 {
		t.Errorf("the flood caused %d elections in %d shards", elections, s.Shards)
	}
}

// The candidate is so busy that the promises take seconds to reach it.
func TestBusyCandidateAsksLessAndLessOften(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	release, prepares := s.holdKind(kindPromise), s.count(kindPrepare)
	s.backup.Campaign(0)
	s.Run(2 * time.Second)
	release()
	if each := *prepares / 4; each > 6 {
		t.Errorf("each member was asked %d times", each)
	}
}

// The leader's own disk answers at once, and far more often than its busy peers.
func TestEvenOverloadSeldomBringsInTheSpares(t *testing.T) {
	t.Parallel()
	s := slowStage(t, 5, 5)
	s.drain("calm", 8, 200)
	_, needed := s.drain("calm again", 8, 200)
	s.ByteTime = 10 * time.Microsecond
	if _, bytes := s.drain("busy", 8, 1000); bytes > needed*5/4 {
		t.Errorf("an event takes %.0f bytes, and %.0f in a calm cluster", bytes, needed)
	}
}

// The host's queue to the home only grows, which must hold up its repeats but not its appeals.
func TestAQueueOnACutLinkDelaysNoTakeover(t *testing.T) {
	t.Parallel()
	known.InFewDraws(t, 200, "an event waited", func(draw uint64) error {
		s := drawnStage(t, draw, 7, 1)
		s.SyncTime = 10 * ms // so the queue has grown before a commit is late
		host, slowest := s.outsider(), time.Duration(0)
		for i := range 2000 {
			if i == 1000 {
				s.home.Cut(true, true)
			}
			sentAt := s.Now
			host.Submit(sized(fmt.Sprint(i), 1, 4000), func(request.Result) { slowest = max(slowest, s.Now-sentAt) })
			s.Run(ms / 2)
		}
		if s.Run(clientTimeout); slowest > 300*ms {
			t.Errorf("an event waited for %v, which is longer than the known bug makes it", slowest)
		}
		if slowest > 150*ms {
			return fmt.Errorf("an event waited for %v", slowest)
		}
		return nil
	})
}
