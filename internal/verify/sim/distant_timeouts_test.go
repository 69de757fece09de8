package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// The pending timeout runs from the acknowledgement, which between distant nodes comes well after the fold.
func TestAPendingTimeoutBetweenDistantNodesIsNotEarly(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{10 * ms, 50 * ms, 90 * ms, 150 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			reader := s.follow(s.home)
			s.Net.Delay = delay
			for seq := range uint64(40) {
				s.ack(s.spares[0], ev("busy", "a", "s", seq+1))
			}
			s.ack(s.spares[0], ev("k", "c", "s", 2))
			acknowledged := s.Now
			s.await(2*s.Pending, "the trigger is given up", func() bool { return len(reader.Verdicts) > 0 })
			if waited := s.Now - acknowledged; waited < s.Pending || waited > s.Pending+2*time.Second {
				t.Errorf("the verdict came after %v, and the timeout is %v", waited, s.Pending)
			}
		})
	}
}

// The slack for slow commits must not outlast its cause.
func TestATimeoutIsPromptLongAfterAHiccup(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	reader := s.follow(s.home)
	for seq := range uint64(300) {
		if seq == 290 {
			for _, n := range []*Node{s.backup, s.witness} {
				n.Pause(true)
				s.After(400*ms, func() { n.Pause(false) })
			}
		}
		s.ack(s.home, ev("busy", "a", "s", seq+1))
	}
	s.ack(s.home, ev("k", "c", "s", 2))
	acknowledged := s.Now
	for seq := uint64(1); s.Now < acknowledged+s.Pending-time.Second; seq++ {
		s.ack(s.home, ev("quiet", "a", "s", seq))
		s.Run(time.Second)
	}
	s.await(2*s.Pending, "the trigger is given up", func() bool { return len(reader.Verdicts) > 0 })
	if late := s.Now - acknowledged - s.Pending; late > 300*ms {
		t.Errorf("the verdict came %v late", late)
	}
}

// distance makes a node's frames late by a delay, and each by some more. If that is negative, the frame is not late at all.
func (s *stage) distance(far *Node, delay time.Duration, more func(to *Node, frame []byte) time.Duration) {
	var late time.Duration
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if from != far || more(to, frame) < 0 {
			return false
		}
		frame = slices.Clone(frame)
		s.After(late+more(to, frame), func() { to.input(func() { _ = to.Core.Receive(frame) }) })
		return true
	}
	for ; late < delay; late += 20 * ms { // at once, it would be taken for dead
		s.Run(100 * ms)
	}
	s.Run(2 * time.Second)
}

// followingSpare returns a spare that does not lead the control group.
func (s *stage) followingSpare() *Node {
	leader := s.Node(s.home.Core.Control().Leader())
	return s.spares[slices.IndexFunc(s.spares, func(n *Node) bool { return n != leader })]
}

// answerFromAfar sends an answer, a little before its deadline, to a node whose frames are late. If busy, another commit is then on its way.
func answerFromAfar(t *testing.T, delay, early time.Duration, busy, onlyToHome bool) error {
	t.Helper()
	const within = 3 * time.Second
	s := heldStage(t, 0)
	if onlyToHome && s.Node(s.home.Core.Control().Leader()) == s.home {
		t.Fatal("the home leads the control group")
	}
	far := s.followingSpare()
	s.distance(far, delay, func(to *Node, _ []byte) time.Duration {
		if onlyToHome && to != s.home {
			return -1
		}
		return 0
	})
	due := s.Now + within
	s.ack(s.home, askEvent)
	if busy {
		s.After(due-early-delay-5*ms-s.Now, func() { s.submit(far, ev("k", "x", "far", 2)) })
	}
	s.Run(due - early - s.Now)
	s.ack(far, answerEvent)
	return s.noneOverdue(t)
}

func (s *stage) noneOverdue(t *testing.T) error {
	t.Helper()
	s.Run(promisedLateness) // an answer that was taken for late leaves its instance open until then
	all, err := s.ReadAll()
	if err != nil || len(all) == 0 {
		t.Fatalf("there is no verdict: %v", err)
	}
	if slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Reason == verdict.Overdue }) {
		return errors.New("an answer that reached its node in time is overdue")
	}
	return nil
}

// unmeasured is how much earlier an answer must be, since a link that slow can't be told from a host whose clock has stood still.
func unmeasured(delay time.Duration) time.Duration { return max(delay-promisedSlack, 0) }

// A hop takes three trips over the link, and the first alone can outlast a deadline's usual slack.
func TestADeadlineWaitsForAnEventThatReachedADistantNodeInTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{60 * ms, 200 * ms, 800 * ms} {
		for _, early := range []time.Duration{10 * ms, 250 * ms, 900 * ms} {
			for _, busy := range []bool{false, true} {
				t.Run(fmt.Sprint(delay, " ", early, " ", busy), func(t *testing.T) {
					if err := answerFromAfar(t, delay, early+unmeasured(delay), busy, false); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// TCP holds a frame back for a round trip whenever its window is full.
func TestADeadlineWaitsForAFrameThatIsHeldBack(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]struct{ delay, from, until, by time.Duration }{
		"the request": {400 * ms, 0, 10 * ms, 180 * ms},
		"the commit":  {80 * ms, 40 * ms, 160 * ms, 320 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			s := heldStage(t, 0)
			far := s.followingSpare()
			var more time.Duration
			s.distance(far, held.delay, func(*Node, []byte) time.Duration { return more })
			due := s.Now + 3*time.Second
			s.ack(s.home, askEvent)
			s.Run(due - 5*ms - unmeasured(held.delay) - s.Now)
			s.After(held.from, func() { more = held.by })
			s.After(held.until, func() { more = 0 })
			s.Run(ms)
			s.ack(far, answerEvent)
			if err := s.noneOverdue(t); err != nil {
				t.Error(err)
			}
		})
	}
}

// A distant node is easily taken for dead, and goes on taking events meanwhile.
func TestADeadlineWaitsForADistantNodeThatHasJustBeenDeclaredDown(t *testing.T) {
	s := heldStage(t, 0)
	far := s.AddNode(false) // its fall gives no shard a grace
	s.Run(5 * time.Second)
	var more time.Duration
	s.distance(far, 300*ms, func(_ *Node, frame []byte) time.Duration {
		if frame[0] == peerproto.Data {
			return 0
		}
		return more
	})
	due := s.Now + 3*time.Second
	s.ack(s.home, askEvent)
	s.Run(due - 1200*ms - s.Now)
	more = 2 * time.Second
	s.Run(due - 30*ms - unmeasured(300*ms) - s.Now)
	if s.View().Node(far.Core.Control().Self()).State != cluster.Down {
		t.Fatal("the node is not down")
	}
	s.ack(far, answerEvent)
	if err := s.noneOverdue(t); err != nil {
		t.Error(err)
	}
}

func TestADeadlineWaitsForAHopThatBeganInTimeOverOneSlowLink(t *testing.T) {
	if err := answerFromAfar(t, 300*ms, 300*ms, false, true); err != nil {
		t.Error(err)
	}
}

func TestADeadlineWaitsForTheFirstWordOverAVerySlowLink(t *testing.T) {
	if err := answerFromAfar(t, 1400*ms, 10*ms+unmeasured(1400*ms), false, false); err != nil {
		t.Error(err)
	}
}

// answerBesideACut sends an answer, a little before its deadline, to a node whose link to the home is cut just then.
func (s *stage) answerBesideACut(t *testing.T, far *Node, early time.Duration, ways [2]bool) error {
	t.Helper()
	due := s.Now + 3*time.Second
	s.ack(s.home, askEvent)
	s.Run(due - early - s.Now)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return ways[0] && from == far && to == s.home || ways[1] && from == s.home && to == far
	}
	s.ack(far, answerEvent)
	return s.noneOverdue(t)
}

// The request or its grant is lost, and the repeat waits for the detour.
func TestADeadlineWaitsForTheFirstWordOverALinkThatHasJustBeenCut(t *testing.T) {
	t.Parallel()
	for _, ways := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		for _, delay := range []time.Duration{0, 25 * ms, 60 * ms} {
			for _, early := range []time.Duration{10 * ms, 200 * ms} {
				t.Run(fmt.Sprint(ways, " ", delay, " ", early), func(t *testing.T) {
					s := heldStage(t, 0)
					s.Net.Delay += delay
					s.Run(2 * time.Second)
					if err := s.answerBesideACut(t, s.followingSpare(), early, ways); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// The link is too slow for a deadline's usual slack, and too quick to get a detour.
func TestADeadlineWaitsForTheFirstWordOverOneSlowLink(t *testing.T) {
	if err := answerFromAfar(t, 160*ms, 10*ms, false, true); err != nil {
		t.Error(err)
	}
}

// The words of a large cluster pass through carriers.
func TestADeadlineWaitsForTheFirstWordInALargeCluster(t *testing.T) {
	s := heldStage(t, 0)
	far := s.followingSpare()
	for len(s.Nodes) <= 32 {
		s.AddNode(false)
	}
	s.Run(10 * time.Second)
	if err := s.answerBesideACut(t, far, 10*ms, [2]bool{true, true}); err != nil {
		t.Error(err)
	}
}

// A node that is up and gives no watermark would otherwise stop every timeout.
func TestADeadlineFiresAlthoughANodeGivesNoWatermark(t *testing.T) {
	s := heldStage(t, 0)
	reader := s.follow(s.home)
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == s.others[0] && kind == peerproto.KindWatermark
	})
	s.ack(s.home, askEvent)
	s.await(limits.RefusedLease+2*time.Second, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
}

func TestAnotherKeysWaitingEventHoldsNoDeadlineBack(t *testing.T) {
	s := heldStage(t, 0)
	reader := s.follow(s.home)
	s.ack(s.home, askEvent)
	s.Run(2900 * ms)
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == s.others[0] && kind == peerproto.KindCommit
	})
	s.submit(s.others[0], ev("other", "x", "s", 1))
	s.await(300*ms, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
}
