package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
)

func TestOneFastClockDoesNotSetTheClustersTime(t *testing.T) {
	t.Parallel()
	const step = ms / 10 // a clock that leaps by more than a frame's delay has the others follow each leap
	for _, percent := range []time.Duration{1, 10} {
		for i := range 4 {
			t.Run(fmt.Sprintf("n%d by %d%%", i+1, int(percent)), func(t *testing.T) {
				t.Parallel()
				s := newStage(t, 4, 1)
				run := func(length time.Duration) {
					for end := s.Now + length; s.Now < end; s.Run(step) {
						s.Nodes[i].boot -= step * percent / 100
					}
				}
				run(10 * time.Second)
				before := s.home.clusterTime() - s.Now
				run(time.Minute)
				for _, n := range s.Nodes {
					if gain := n.clusterTime() - s.Now - before; gain.Abs() > 100*ms {
						t.Errorf("cluster time on %s has gained %v in a minute", n.Name, gain)
					}
				}
			})
		}
	}
}

// Each node takes its turn, so one is the home and one the control group's leader.
func TestAnAnswerThatIsSlightlyLateDoesNotPassAfterAStandstill(t *testing.T) {
	t.Parallel()
	for i := range 5 {
		for _, suspended := range []time.Duration{200 * ms, 350 * ms, 580 * ms, 1500 * ms} {
			for _, late := range []time.Duration{300 * ms, 550 * ms, 800 * ms} {
				t.Run(fmt.Sprintf("n%d for %v, %v late", i+1, suspended, late), func(t *testing.T) {
					s := raceStage(t)
					n := s.Nodes[i]
					s.ack(n, askEvent)
					s.Run(raceWithin + late - suspended)
					s.suspend(n, suspended)
					s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{n}, answerEvent))
					s.Run(promisedLateness)
					s.wantVerdicts("k answered inconclusive overdue")
				})
			}
		}
	}
}

// The answer goes to the home in a delegation, since a crowd is waiting for the disks.
func TestACrowdedKeysLateAnswerDoesNotPassAfterAStandstill(t *testing.T) {
	t.Parallel()
	for _, suspended := range []time.Duration{200 * ms, 350 * ms, 550 * ms} {
		t.Run(suspended.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 8, 1)
			s.putRules(raceRules)
			s.Run(5 * time.Second)
			n, crowd := s.others[len(s.others)-1], s.others[:len(s.others)-1]
			s.ack(n, askEvent)
			late := raceWithin + promisedSlack + suspended/2
			for round := range 30 {
				s.After(late+time.Duration(round-20)*ms, func() {
					for _, other := range crowd {
						s.submit(other, ev("k", "other", other.Name, uint64(round+1)))
					}
					for _, member := range s.members() {
						member.StickDisk(round >= 10 && round < 29)
					}
				})
			}
			s.Run(late - suspended)
			s.suspend(n, suspended)
			s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{n}, answerEvent))
			s.Run(promisedLateness)
			s.wantVerdicts("k answered inconclusive overdue")
		})
	}
}

func TestAnAnswerThatIsSlightlyLateDoesNotPassAfterAShortStandstill(t *testing.T) {
	const suspended, late = 70 * ms, promisedSlack + 20*ms
	s := raceStage(t)
	n, silent := s.backup, s.spares[0]
	s.ack(n, askEvent)
	s.Run(raceWithin)
	silent.Pause(true) // so the deadline does not fire yet
	s.Run(late - suspended)
	s.suspend(n, suspended)
	s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{n}, answerEvent))
	silent.Pause(false)
	s.Run(promisedLateness)
	if s.countOf("answered", verdict.Satisfied) > 0 {
		t.Error("the late answer has passed")
	}
}
