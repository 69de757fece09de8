package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

func (s *stage) lateAnswerPassed() error {
	s.t.Helper()
	s.Run(raceWithin + promisedLateness)
	all, err := s.ReadAll()
	if err != nil || len(all) != 1 {
		s.t.Fatalf("the verdicts are %v (%v)", all, err)
	}
	if all[0].Outcome == verdict.Satisfied {
		return errors.New("the late answer has passed")
	}
	return nil
}

// The cluster runs all the while between the two emits, and their sender can't reach it.
func TestALateAnswerDoesNotPassThoughAllNodesRestartBeforeItsTriggerComes(t *testing.T) {
	withAndWithout(t, func(t *testing.T, restart bool) error {
		s := raceStage(t)
		s.emit(askEvent, 0)
		s.Run(30 * raceWithin)
		s.emit(answerEvent, 0)
		if s.Run(time.Second); restart {
			s.restartAll(nil, false)
		}
		s.ack(s.home, askEvent, answerEvent)
		return s.lateAnswerPassed()
	})
}

// Both events stay with their sender through an outage that begins after them.
func TestALateAnswerDoesNotPassAfterASlowStart(t *testing.T) {
	withAndWithout(t, func(t *testing.T, slow bool) error {
		s := raceStage(t)
		s.Run(10 * time.Second)
		s.emit(askEvent, 0)
		s.Run(raceWithin + time.Second)
		s.emit(answerEvent, 0)
		s.Run(time.Second)
		for _, n := range s.Nodes {
			if n.Kill(); slow {
				n.Recovery = 3 * time.Second
			}
			s.After(time.Minute, n.Start)
		}
		s.Run(time.Minute)
		s.await(time.Minute, "the cluster is healthy", s.Healthy)
		s.ack(s.home, askEvent, answerEvent)
		return s.lateAnswerPassed()
	})
}

func TestALateAnswerDoesNotPassAfterAStandstillThoughItOvertakesItsTrigger(t *testing.T) {
	t.Parallel()
	for name, hostOf := range map[string]func(*stage) *Node{"a host": (*stage).followingSpare, "the home": func(s *stage) *Node { return s.home }} {
		t.Run(name, func(t *testing.T) {
			withAndWithout(t, func(t *testing.T, overtakes bool) error {
				s := raceStage(t)
				host := hostOf(s)
				if s.emit(askEvent, 0); !overtakes {
					s.ack(s.home, askEvent)
				}
				s.Run(raceWithin)
				s.suspend(host, 450*ms)
				s.ack(host, answerEvent)
				s.Run(time.Second) // or the trigger's stamp would be just as early
				s.ack(s.home, askEvent)
				return s.lateAnswerPassed()
			})
		})
	}
}

// The standstill is too short for a takeover. It ends at any point between two heartbeats.
func TestACheckOfTheTimeCoversNoLaterStandstill(t *testing.T) {
	t.Parallel()
	const suspended, late = 350 * ms, 300 * ms
	for phase := range time.Duration(5) {
		t.Run(fmt.Sprint(phase*20*ms), func(t *testing.T) {
			s := raceStage(t)
			s.Run(phase * 20 * ms)
			s.ack(s.home, askEvent)
			due, other := s.Now+raceWithin, answerEvent
			other.Key = "other"
			s.submit(s.home, other)
			if s.Run(due + late - suspended - s.Now); s.home.Core.Control().TimeChecked() == 0 {
				t.Fatal("the home has not checked its time")
			}
			s.suspend(s.home, suspended)
			s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
			if err := s.lateAnswerPassed(); err != nil {
				t.Error(err)
			}
		})
	}
}

// The home's machine is suspended too briefly for a takeover, and with it another voter, which is then the first to tell it the time.
func TestALateAnswerDoesNotPassAtAHomeThatStoodStillWithAnotherVoter(t *testing.T) {
	t.Parallel()
	const suspended, late = 350 * ms, 300 * ms
	for _, overtakes := range []bool{false, true} {
		for phase := range time.Duration(5) {
			t.Run(fmt.Sprint("overtakes ", overtakes, " ", phase*20*ms), func(t *testing.T) {
				s := raceStage(t)
				fellow := s.followingSpare()
				s.Run(phase * 20 * ms)
				due := s.Now + raceWithin
				if s.emit(askEvent, 0); !overtakes {
					s.ack(s.home, askEvent)
				}
				s.Run(due + late - suspended - s.Now)
				heardFrom := s.Now + suspended + 30*ms
				s.Net.Blocked = func(from, _ *Node, frame []byte) bool {
					return from != s.home && from != fellow && frame[0] != peerproto.Data && s.Now > heardFrom-50*ms && s.Now < heardFrom
				}
				s.suspend(s.home, suspended, fellow)
				s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
				s.Run(time.Second)
				s.ack(s.home, askEvent)
				if err := s.lateAnswerPassed(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The instance's deadline is then far off, though its cutoff has passed.
func TestALateAnswerDoesNotPassAfterAStandstillThoughItsTriggerWasLongOnItsWay(t *testing.T) {
	t.Parallel()
	const within = 90 * time.Second
	s := newStage(t, 5, 1)
	s.putRules(fmt.Sprintf("{entity: %s, rules: [{name: answered, when: ask, expect: answer, within: %v}]}", Entity, within))
	host, due := s.followingSpare(), s.Now+within
	s.emit(askEvent, 0)
	s.Run(within - time.Second)
	s.ack(s.home, askEvent)
	s.Run(due - s.Now)
	s.suspend(host, 450*ms)
	s.ack(host, answerEvent)
	s.Run(within)
	if err := s.lateAnswerPassed(); err != nil {
		t.Error(err)
	}
}

// Their ages show that the answer was in time, however long the outage was.
func TestATimelyAnswerCountsThoughAllNodesRestartBeforeItsTriggerComes(t *testing.T) {
	knownOnlyWith(t, "in time is overdue", func(t *testing.T, restart bool) error {
		s := raceStage(t)
		s.emit(askEvent, 0)
		s.Run(10 * ms)
		s.emit(answerEvent, 0)
		if s.Run(5 * raceWithin); restart {
			s.restartAll(nil, false)
		}
		s.ack(s.home, askEvent, answerEvent)
		return s.noneOverdue(t)
	})
}

// An answer that overtakes its trigger at its own home waits for a check of the time.
func TestAPausedVoterHoldsNoCheckOfTheTimeUp(t *testing.T) {
	s := raceStage(t)
	s.followingSpare().Pause(true)
	for i, most := range []time.Duration{70 * ms, 15 * ms, 15 * ms} {
		answer, began := answerEvent, s.Now
		answer.Key = fmt.Sprint("k", i)
		if s.ack(s.home, answer); s.Now-began > most {
			t.Errorf("answer %d has waited %v", i, s.Now-began)
		}
	}
}

// Only the leader knows the time, and its word comes last.
func TestALateAnswerDoesNotPassAtAHomeThatStoodStillWithAllVotersButOne(t *testing.T) {
	const suspended, late = 350 * ms, 300 * ms
	s := raceStage(t)
	leader := s.Node(s.home.Core.Control().Leader())
	if leader == s.home {
		leader.Pause(true)
		s.Run(2 * time.Second)
		leader.Pause(false)
		s.Run(20 * time.Second)
		leader = s.Node(s.home.Core.Control().Leader())
	}
	due := s.Now + raceWithin
	leader.Sick.Delay = 10 * ms
	s.emit(askEvent, 0)
	s.Run(due + late - suspended - s.Now)
	wakes := s.Now + suspended
	s.Net.Blocked = func(from, _ *Node, _ []byte) bool { return from == leader && s.Now < wakes }
	s.suspend(s.home, suspended, slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == s.home || n == leader })...)
	s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
	s.Run(time.Second)
	s.ack(s.home, askEvent)
	if err := s.lateAnswerPassed(); err != nil {
		t.Error(err)
	}
}

// A sender has had both events since before the cluster was founded.
func TestALateAnswerDoesNotPassInABacklogThatIsOlderThanTheCluster(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		age, took time.Duration
		want      verdict.Outcome
	}{
		"late":             {time.Hour, raceWithin + promisedSlack, verdict.Inconclusive},
		"timely":           {time.Hour, raceWithin - promisedSlack, verdict.Satisfied},
		"late, for years":  {3 * year, raceWithin + promisedSlack, verdict.Inconclusive},
		"late, for a year": {year, raceWithin + promisedSlack, verdict.Inconclusive},
	} {
		t.Run(name, func(t *testing.T) {
			s, ask, answer := raceStage(t), askEvent, answerEvent
			ask.Age, answer.Age = c.age+c.took, c.age
			s.ack(s.home, ask, answer)
			s.Run(raceWithin + promisedLateness)
			if all, err := s.ReadAll(); err != nil || len(all) != 1 || all[0].Outcome != c.want {
				t.Errorf("the verdicts are %v (%v)", all, err)
			}
		})
	}
}
