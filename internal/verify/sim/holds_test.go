package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// endViolated ends so many new keys, each with two violations.
func (s *stage) endViolated(prefix string, keys int) {
	s.t.Helper()
	for i := range keys {
		key := fmt.Sprint(prefix, i)
		s.ack(s.AnyReady(), ev(key, "c", "s", 1), ev(key, "end", "s", 2))
	}
}

// pausedReader is connected, and too slow to have taken anything.
func (s *stage) pausedReader(n *Node, follow bool) *Reader {
	r := s.NewReader(violations, follow)
	r.Refusing = 1
	r.Connect(n)
	s.await(clientTimeout, "the feed begins", func() bool { return r.current.feed != nil })
	n.Do(func(*core.Core) { r.current.feed.Pause() })
	return r
}

func (s *stage) kept() int {
	return len(s.survey(request.Filter{Outcomes: violations}, 1000).Newest)
}

func TestExpiryWaitsForASlowReaderThatIsLittleBehindInEachShard(t *testing.T) {
	t.Parallel()
	for _, follow := range []bool{false, true} {
		s := newStage(t, 5, 8)
		s.endViolated("ended", 40)
		s.JumpClocks(s.Retain - time.Minute)
		s.Run(time.Second)
		n := s.others[0]
		r := s.pausedReader(n, follow)
		s.Run(s.Retain / 3)
		s.home.Kill() // a new home knows nothing of the reader
		s.Run(s.Retain / 3)
		r.Refusing = 0
		n.Do(func(*core.Core) { r.current.feed.Resume() })
		s.await(clientTimeout, "the reader has all or is refused", func() bool { return len(r.Verdicts) == 80 || r.Ended != nil })
		if len(r.Verdicts) != 80 {
			t.Errorf("with follow=%v, %d of 80 verdicts came, and then: %v", follow, len(r.Verdicts), r.Ended)
		}
	}
}

func TestAStuckReaderHoldsOnlyItsUnreadVerdictsAndEachForALimitedTime(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 2)
	s.endViolated("read", 10)
	r := s.NewReader(violations, true)
	r.Connect(s.home)
	s.await(clientTimeout, "the reader has all", func() bool { return len(r.Verdicts) == 20 })
	r.Refusing = 1
	s.home.Do(func(*core.Core) { r.current.feed.Pause() })
	for range 2 { // the first wait must not use up the second
		s.endViolated(fmt.Sprint("unread", s.kept()), 5)
		s.Run(s.Retain * 3 / 2)
		if kept := s.kept(); kept != 10 {
			t.Errorf("%d verdicts are kept, not the 10 unread ones", kept)
		}
		s.Run(s.Retain)
		if kept := s.kept(); kept != 0 {
			t.Errorf("%d verdicts are kept for over twice their retention", kept)
		}
	}
}

func TestACursorPastALossLastsThoughAHoldHasReachedItsLimit(t *testing.T) { resumePastLoss(t, false) }

func TestACursorPastALossLastsThoughAnotherClientRepeatsARefusedOne(t *testing.T) {
	resumePastLoss(t, true)
}

func resumePastLoss(t *testing.T, repeats bool) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain = 2*time.Second, 10*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 2, Timeouts: timeouts}))
	r := s.NewReader(violations, false)
	r.Begin(s.home)
	stuck := r.cursor
	var other *Reader
	if repeats {
		s.endViolated("first", 8)
		other = s.NewReader(violations, false)
		other.Begin(s.home)
	}
	goOn := func(prefix string, seconds int) {
		for i := range seconds {
			if repeats && (i >= 25 || other.Ended != nil) {
				other.Connect(s.home)
				s.await(clientTimeout, "the other's cursor is refused", func() bool { return other.Ended != nil })
			}
			s.endViolated(fmt.Sprint(prefix, i, "-"), 4)
			s.home.Do(func(c *core.Core) {
				if err := c.Calls().Hold(stuck, cluster.Part{}); err != nil {
					t.Error(err)
				}
			})
			s.Run(time.Second)
		}
	}
	goOn("before", 40)
	r.Connect(s.home)
	s.await(clientTimeout, "the cursor is refused", func() bool { return r.Ended != nil })
	if r.AcceptLoss() == nil {
		t.Fatalf("the read ends with %v", r.Ended)
	}
	goOn("after", 5)
	if _, losses := s.readOn(r); len(losses) > 0 {
		t.Errorf("the cursor past the loss is refused too: %v", losses)
	}
}
