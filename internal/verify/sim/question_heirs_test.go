package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
)

const promisedAfterARestart = 5 * time.Second

// plannedStops are the ways in which a home stops on purpose.
var plannedStops = map[string]func(*stage){
	"a restart": func(s *stage) { s.restartOnPurpose(s.home) },
	"a leave": func(s *stage) {
		s.home.Leave()
		s.await(time.Minute, "the home has left", func() bool { return s.home.Core == nil })
	},
	"a rolling restart": rollingRestart(time.Second),
}

func rollingRestart(gap time.Duration) func(*stage) {
	return func(s *stage) {
		s.restartOnPurpose(s.home)
		for _, n := range []*Node{s.backup, s.witness} {
			s.Run(gap)
			s.restartOnPurpose(n)
		}
	}
}

func (s *stage) restartOnPurpose(n *Node) {
	s.t.Helper()
	s.stopForRestart(n)
	n.Start()
	s.await(time.Minute, n.Name+" is back", n.Ready)
}

// eachPlannedStop runs a test for each way to stop, beginning so long before a question's time is up.
func eachPlannedStop(t *testing.T, before []time.Duration, test func(s *stage, before time.Duration, stop func(*stage))) {
	for name, stop := range plannedStops {
		for _, before := range before {
			t.Run(fmt.Sprint(name, " ", before), func(t *testing.T) {
				t.Parallel()
				test(newStage(t, 5, 1), before, stop)
			})
		}
	}
}

// giveUpAcross reports whether triggers that name a dead writer's note still wait when the promised time after a stop is over.
func (s *stage) giveUpAcross(keys []string, before time.Duration, stop func(*stage)) error {
	s.keepDoubt()
	reader, due := s.follow(s.others[0]), s.Now+s.Pending/2
	var answers []*answer
	for _, key := range keys {
		answers = append(answers, s.submit(s.home, ev(key, "c", "t", 1, reference("dead", 0))))
	}
	for _, a := range answers {
		s.expect(a, request.Acked)
	}
	s.Run(due - before - s.Now)
	stop(s)
	s.Run(max(due-s.Now, 0) + promisedAfterARestart)
	judged := map[string]bool{}
	for _, v := range reader.Verdicts {
		judged[v.Key] = true
	}
	if len(judged) < len(keys) {
		return fmt.Errorf("%d triggers still wait for a dead writer's note", len(keys)-len(judged))
	}
	return nil
}

func TestAPlannedStopProlongsNoQuestion(t *testing.T) {
	t.Parallel()
	eachPlannedStop(t, []time.Duration{15 * time.Second, 8 * time.Second, 3 * time.Second, 200 * ms}, func(s *stage, before time.Duration, stop func(*stage)) {
		if err := s.giveUpAcross([]string{"k"}, before, stop); err != nil {
			s.t.Error(err)
		}
	})
}

func TestATimelyNoteCountsAcrossAPlannedStop(t *testing.T) {
	t.Parallel()
	eachPlannedStop(t, []time.Duration{15 * time.Second, 3 * time.Second, 200 * ms}, func(s *stage, before time.Duration, stop func(*stage)) {
		b := s.orderedPair()
		p := s.NewWriter("p", nil)
		_, ref := lateNews(p, b)
		p.Kill()
		s.ack(s.home, ev("k", "c", "t", 1, ref))
		s.After(s.Pending/2-2500*ms, func() { lateNews(s.NewWriter("p", s.others[0]), b) })
		s.Run(s.Pending/2 - before)
		stop(s)
		s.Run(s.Pending)
		s.cast()
		s.wantJudged()
	})
}

// A node passes on only a mebibyte of them.
func TestAPlannedRestartProlongsNoneOfThousandsOfQuestions(t *testing.T) {
	t.Parallel()
	var keys []string
	for i := range 5000 {
		keys = append(keys, fmt.Sprint(strings.Repeat("k", 240), i))
	}
	known.Bug(t, newStage(t, 5, 1).giveUpAcross(keys, 3*time.Second, plannedStops["a restart"]), "still wait")
}

// An heir that has had no round of watermarks yet may be cut off, so it asks for longer.
func TestRestartsWithNoGapProlongNoQuestion(t *testing.T) {
	t.Parallel()
	known.Bug(t, newStage(t, 5, 1).giveUpAcross([]string{"k"}, 200*ms, rollingRestart(0)), "still wait")
}
