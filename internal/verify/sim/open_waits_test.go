package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

func TestAShardIsNotCalledLostOnceItsMachinesAreBack(t *testing.T) {
	t.Parallel()
	var broken error
	for away := time.Second; away < 2*time.Second && broken == nil; away += 130 * ms {
		s := stageOfNine(t)
		for s.votes(s.witness) && s.votes(s.spares[0]) && s.votes(s.spares[1]) { // the control group must outlast the cut
			s.takeVote(s.witness)
		}
		s.ack(s.home, ev("k", "a", "s", 1))
		lost := func() bool { return s.View().Shards[0].Lost }
		cutThree := func(cut bool) {
			for _, n := range s.members()[2:] {
				n.Cut(cut, cut)
			}
		}
		cutThree(true)
		s.home.Campaign(0)
		s.await(time.Minute, "the shard is lost", lost)
		s.Run(away)
		cutThree(false)
		if s.Run(200 * ms); lost() {
			broken = errors.New("the shard still counts as lost")
		}
		s.await(2*time.Second, "the shard is found", func() bool { return !lost() })
	}
	known.Bug(t, broken, "still counts as lost")
}

func TestAReaderIsSureThoughItsWriterDiesJustAfterTheCall(t *testing.T) {
	t.Parallel()
	killedAfter := func(pause time.Duration) error {
		s := newStage(t, 3, 1)
		p := s.NewWriter("p", s.home)
		call, ref := lateNews(p, s.orderedPair())
		p.End(call)
		s.Run(pause)
		p.Kill()
		s.ack(s.backup, ev("k", "c", "t", 1, ref))
		s.Run(s.Pending + time.Second)
		return differs(s.outcomesOf("k", "in-order"), "[satisfied]")
	}
	if err := killedAfter(2 * time.Second); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, killedAfter(500*ms), "got [inconclusive]")
}

func TestACutAmongVeryDistantNodesGetsNoEventRefused(t *testing.T) {
	t.Parallel()
	known.InSomeDraw(t, 10, "events are refused", func(draw uint64) error { return refusedBesideACut(t, draw, 200*ms, 0) })
}

func TestTakeoversThatOutpaceTheDisksStarveNoLargeState(t *testing.T) {
	t.Parallel()
	answered := func(bytes int) error {
		s := newStage(t, 5, 1)
		s.ack(s.home, sized("k", 1, bytes))
		s.SyncTime = 200 * ms
		s.keepTakingOver(5 * ms)
		a := s.submit(s.others[0], sized("k", 2, bytes))
		if !s.RunUntil(clientTimeout, func() bool { return a.given }) || a.result != request.Acked {
			return errors.New("the event is not acknowledged")
		}
		return nil
	}
	if err := answered(10); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, answered(60_000), "not acknowledged")
}

func TestVerdictsAreNotSecondsLateWhileANodeIsCutOffAgainAndAgain(t *testing.T) {
	t.Parallel()
	lateness := func(cuts int) (worst time.Duration) {
		for i := range 3 {
			s, sent := newStage(t, 3, 4), map[string]time.Duration{}
			flapping, steady := s.Nodes[i], s.Nodes[(i+1)%3]
			s.follow(steady).OnVerdict = func(v verdict.Verdict) { worst = max(worst, s.Now-sent[v.Key]) }
			for step := range 5 * cuts {
				key, cut := fmt.Sprint(step), step%5 < 4
				flapping.Cut(cut, cut)
				sent[key] = s.Now
				s.submit(steady, ev(key, "c", "s", 1))
				s.Run(100 * ms)
			}
			s.Run(5 * time.Second)
		}
		return worst
	}
	const bound = 1250 * ms
	if late := lateness(1); late > bound {
		t.Fatalf("after one cut a verdict takes %v", late)
	}
	var broken error
	if late := lateness(20); late > bound {
		broken = fmt.Errorf("a verdict takes %v", late)
	}
	known.Bug(t, broken, "a verdict takes")
}
