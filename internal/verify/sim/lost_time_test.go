package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// pausedVoters has stored a trigger, and then paused all voters but one until its answer is late.
func pausedVoters(t *testing.T) (s *stage, paused []*Node, awake *Node) {
	t.Helper()
	return pauseVoters(raceStage(t))
}

func pauseVoters(s *stage) (_ *stage, paused []*Node, awake *Node) {
	s.ack(s.home, askEvent)
	for _, n := range s.Nodes[1:] {
		n.Pause(true)
	}
	s.Run(2 * raceWithin)
	return s, s.Nodes[1:], s.Nodes[0]
}

func restart(nodes ...*Node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		n.Start()
	}
}

func wake(nodes ...*Node) {
	for _, n := range nodes {
		n.Pause(false)
	}
}

// answerPassesAt emits the answer a while after a node has begun to work.
func (s *stage) answerPassesAt(n *Node, after time.Duration) error {
	s.t.Helper()
	s.await(time.Minute, "the node works", n.Ready)
	s.Run(after)
	s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{n}, answerEvent))
	return s.lateAnswerPassed()
}

func TestTimeWithoutMostVotersCountsUnlessTheyRestartAlone(t *testing.T) {
	t.Parallel()
	for name, resume := range map[string]func(paused []*Node, awake *Node){
		"they wake":                  func(paused []*Node, _ *Node) { wake(paused...) },
		"the other restarts":         func(paused []*Node, awake *Node) { restart(awake); wake(paused...) },
		"one of them restarts":       func(paused []*Node, _ *Node) { restart(paused[0]); wake(paused[1:]...) },
		"the other dies, one starts": func(paused []*Node, awake *Node) { awake.Kill(); restart(paused[0]); wake(paused[1:]...) },
		"they restart":               func(paused []*Node, _ *Node) { restart(paused...) },
		"all restart together":       func(paused []*Node, awake *Node) { restart(append([]*Node{awake}, paused...)...) },
	} {
		t.Run(name, func(t *testing.T) {
			s, paused, awake := pausedVoters(t)
			resume(paused, awake)
			if err := s.answerPassesAt(paused[0], 0); err != nil {
				t.Error(err)
			}
		})
	}
}

// They can't tell the pause from a power cut. See journal/bugs/time-without-most-voters.md.
func TestVotersThatRestartAloneLoseOnlyTheTimeOfTheirPause(t *testing.T) {
	t.Parallel()
	answer := func(draw uint64, after time.Duration) error {
		s, paused, awake := pauseVoters(racing(drawnStage(t, draw, 5, 1)))
		awake.Kill()
		restart(paused...)
		return s.answerPassesAt(paused[0], after)
	}
	known.InSomeDraw(t, 10, "the late answer has passed", func(draw uint64) error { return answer(draw, 0) })
	if err := answer(0, raceWithin+promisedSlack); err != nil {
		t.Error(err)
	}
}

// To the first four, this looks just like the case above.
func TestAnOutageDoesNotCountThoughOneNodeIsBackLater(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent)
	s.emit(answerEvent, 0)
	for i, n := range s.Nodes {
		n.PowerOff()
		if i == 0 {
			s.After(time.Minute+5*time.Second, n.Start)
		} else {
			s.After(time.Minute, n.Start)
		}
	}
	s.Run(time.Minute)
	s.await(time.Minute, "a node works", s.Nodes[1].Ready)
	s.await(time.Minute, "the answer is acknowledged", s.insist(s.Nodes[1:2], answerEvent))
	s.Run(raceWithin + promisedLateness)
	s.wantVerdicts("k answered satisfied")
}

// The leader restarts, and stands still once it hears nobody. The voter that wakes has missed a change, and so elects it.
func TestALateAnswerDoesNotPassAfterOneVoterRestartsBesideTwoPausedOnes(t *testing.T) {
	t.Parallel()
	run := func(restarts bool) error {
		s := newStage(t, 3, 1)
		s.putRules(raceRules)
		leader := s.Node(s.Nodes[0].Core.Control().Leader())
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == leader })
		others[0].Pause(true)
		s.Run(5 * time.Second)
		if s.ack(leader, askEvent); restarts {
			restart(leader)
		}
		s.Run(100 * ms)
		others[1].Pause(true)
		s.Run(3 * raceWithin)
		wake(others[0])
		s.After(2*time.Second, func() { wake(others[1]) })
		return s.answerPassesAt(leader, 0)
	}
	for _, restarts := range []bool{false, true} {
		if err := run(restarts); err != nil {
			t.Errorf("with a restart: %v: %v", restarts, err)
		}
	}
}

// The restarted voter's time lacks the moment for which it was dead. The first to wake has missed its term.
func TestALateAnswerDoesNotPassAfterANewLeaderDiesBrieflyBesideTwoPausedVoters(t *testing.T) {
	t.Parallel()
	const within = 10 * time.Second
	run := func(dead time.Duration) error {
		s := newStage(t, 3, 1)
		s.putRules(strings.Replace(raceRules, raceWithin.String(), within.String(), 1))
		first := s.Node(s.Nodes[0].Core.Control().Leader())
		s.ack(first, askEvent)
		asked := s.Now
		first.Pause(true)
		s.Run(time.Second)
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == first })
		leader, second := others[0], others[1]
		if leader != s.Node(leader.Core.Control().Leader()) {
			leader, second = second, leader
		}
		second.Pause(true)
		s.Run(300 * ms)
		leader.Kill()
		s.Run(dead)
		leader.Start()
		s.Run(2 * time.Second)
		wake(first)
		s.Run(time.Second)
		wake(second)
		return s.answerPassesAt(first, asked+within+2*promisedSlack-s.Now)
	}
	for _, dead := range []time.Duration{2 * time.Second, 800 * ms} {
		if err := run(dead); err != nil {
			t.Errorf("dead for %v: %v", dead, err)
		}
	}
}
