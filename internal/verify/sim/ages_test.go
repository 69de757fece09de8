package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// The node hears the time only after it has refused the answer.
func TestALateAnswerDoesNotPassOnceItsNodesClockHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, suspended := range []time.Duration{2 * time.Second, 4 * time.Second} {
		for _, delay := range []time.Duration{0, 50 * ms, 300 * ms} {
			t.Run(fmt.Sprint(suspended, ", with a delay of ", delay), func(t *testing.T) {
				s := heldStage(t, 0)
				first := s.followingSpare()
				s.ack(s.home, askEvent)
				s.Run(4*time.Second - suspended)
				s.suspend(first, suspended)
				first.Sick.Delay = delay
				deafUntil := s.Now + 50*ms
				s.Net.Blocked = func(_, to *Node, _ []byte) bool { return to == first && s.Now < deafUntil }
				first.Refuse(0, answerEvent)
				s.Run(1500 * ms)
				s.ack(s.home, answerEvent)
				if s.noneOverdue(t) == nil {
					t.Error("an answer that came a second late has passed")
				}
			})
		}
	}
}

// Both events lie with their sender for a while, and then come together.
func TestAnAnswerCountsFromItsTriggersEmit(t *testing.T) {
	t.Parallel()
	for apart, want := range map[time.Duration]string{raceWithin - 100*ms: "satisfied", raceWithin + promisedSlack: "inconclusive overdue"} {
		for _, form := range []string{"expect: answer", "expect: answer, order: any", `until: 'count("answer") > 0'`} {
			for first, order := range map[string][]event.Event{"ask": {askEvent, answerEvent}, "answer": {answerEvent, askEvent}} {
				t.Run(fmt.Sprint(apart, "/", form, "/", first), func(t *testing.T) {
					s := newStage(t, 3, 1)
					s.putRules("{entity: " + Entity + ", rules: [{name: answered, when: ask, within: 2s, " + form + "}]}")
					s.emit(askEvent, 0)
					s.Run(apart)
					s.emit(answerEvent, 0)
					s.Run(time.Minute)
					s.ack(s.home, order[0])
					s.Run(raceWithin - 200*ms)
					s.wantVerdicts()
					s.ack(s.witness, order[1])
					s.Run(2 * raceWithin)
					s.wantVerdicts("k answered " + want)
				})
			}
		}
	}
}

func TestAnAgeLeavesOutTheTimeInWhichTheClusterWasDown(t *testing.T) {
	t.Parallel()
	for ran, want := range map[time.Duration]string{0: "satisfied", raceWithin + time.Second: "inconclusive overdue"} {
		t.Run(ran.String(), func(t *testing.T) {
			s := raceStage(t)
			s.ack(s.home, askEvent)
			s.home.Refuse(0, causeEvent) // it holds the timeout back
			s.Run(ran)
			s.emit(answerEvent, 0)
			s.Run(time.Second)
			for _, n := range s.Nodes {
				n.Kill()
				s.After(time.Minute, n.Start)
			}
			s.await(2*time.Minute, "the home is ready", s.home.Ready)
			s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
			s.Run(promisedLateness)
			s.wantVerdicts("k answered " + want)
		})
	}
}

func TestARetryThatStatesNoAgeCountsFromItsFirstTryAtThatNode(t *testing.T) {
	t.Parallel()
	for same, want := range map[bool]string{true: "satisfied", false: "inconclusive overdue"} {
		t.Run(want, func(t *testing.T) {
			s := raceStage(t)
			s.Ageless = true
			s.ack(s.home, askEvent)
			s.witness.Refuse(0, answerEvent)
			s.Run(raceWithin + time.Second)
			s.ack(map[bool]*Node{true: s.witness, false: s.home}[same], answerEvent)
			s.Run(promisedLateness)
			s.wantVerdicts("k answered " + want)
		})
	}
}

// The first copy of its commit lies in the home's socket until past the cutoff, which looks like a host whose clock is behind.
func TestATimelyAnswerCountsThoughItsHomePausesAtTheDeadline(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{400 * ms, 700 * ms} {
		t.Run(pause.String(), func(t *testing.T) {
			s := raceStage(t)
			host := s.followingSpare()
			s.ack(host, askEvent)
			s.Run(raceWithin - 50*ms)
			s.home.Pause(true)
			s.After(pause, func() { s.home.Pause(false) })
			s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{host}, answerEvent))
			s.wantVerdicts("k answered satisfied")
		})
	}
}

func TestATimeoutWaitsForTheRetryOfABodyThatNobodyHasRead(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, ev("k", "ask", "asker", 1, causeEvent.ID))
	s.Run(s.Pending - 100*ms)
	s.witness.Do(func(c *core.Core) { c.NoteUnread(0) })
	s.Run(1500 * ms)
	s.ack(s.backup, causeEvent)
	s.wantVerdicts()
}

// The sender has had its events since before the outage, and takes 20 s to come round to the cause.
func TestAGapWaitsForASenderThatIsWorkingThroughOldEvents(t *testing.T) {
	s := raceStage(t)
	var backlog []event.Event
	for i := range 10 {
		backlog = append(backlog, ev(fmt.Sprint(i), "x", "s", 1))
	}
	backlog = append(backlog, causeEvent)
	for _, e := range backlog {
		s.emit(e, 0)
	}
	s.ack(s.home, ev("k", "x", "s", 1, causeEvent.ID), ev("never", "x", "s", 1, causeEvent.ID))
	s.Run(s.Pending - 2*time.Second)
	for _, e := range backlog {
		s.ack(s.followingSpare(), e)
		s.Run(2 * time.Second)
	}
	s.wantVerdicts()
	s.Run(limits.RefusedLease + s.Pending/3)
	s.wantVerdicts("never * inconclusive missing_event")
}

// Both events stay with their sender until the cluster is back. It is down for a minute, from a time after the trigger's emit.
func TestOnlyAnOutagesOwnTimeIsLeftOutOfATriggersAge(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fails, answered time.Duration
		want            string
	}{
		"timely, and just before it": {500 * ms, 300 * ms, "satisfied"},
		"timely but for it":          {500 * ms, 50 * time.Second, "satisfied"},
		"both during it":             {-10 * time.Second, 30 * time.Second, "satisfied"},
		"late before it":             {time.Minute, 3 * time.Second, "inconclusive overdue"},
		"late, and during it":        {5 * time.Second, 30 * time.Second, "inconclusive overdue"},
	} {
		for _, first := range []event.Event{askEvent, answerEvent} {
			t.Run(name+"/"+first.Type, func(t *testing.T) {
				s := raceStage(t)
				const lead = 20 * time.Second
				s.After(lead, func() { s.emit(askEvent, 0) })
				s.After(lead+c.answered, func() { s.emit(answerEvent, 0) })
				s.Run(lead + c.fails)
				for _, n := range s.Nodes {
					n.Kill()
					s.After(time.Minute, n.Start)
				}
				s.Run(time.Minute)
				s.await(time.Minute, "the cluster is healthy", s.Healthy)
				s.ack(s.witness, first)
				s.ack(s.home, map[string]event.Event{"ask": answerEvent, "answer": askEvent}[first.Type])
				s.Run(promisedLateness)
				s.wantVerdicts("k answered " + c.want)
			})
		}
	}
}

// The trigger waits for its past, and is an answer too.
func TestAnEventThatMayBeOlderCountsSoOnlyAsATrigger(t *testing.T) {
	s := raceStage(t)
	s.putRules("{entity: " + Entity + ", rules: [{name: a, when: ask, expect: answer, within: 2s}, {name: b, when: answer, expect: done, within: 2s}]}")
	s.ack(s.home, askEvent)
	s.home.Refuse(0, causeEvent) // it holds the timeout back
	s.Run(3 * time.Second)
	vague := ev("k", "answer", "asker", 2, causeEvent.ID)
	vague.Earlier = 2500 * ms
	s.ack(s.witness, vague, ev("k", "done", "asker", 3), causeEvent)
	s.Run(promisedLateness)
	s.wantVerdicts("k a inconclusive overdue", "k b inconclusive overdue")
}

// The late retry is folded first, and the first try's host still has its copy.
func TestAKeptFirstTryCountsThoughItsRetryStatesNoAge(t *testing.T) {
	t.Parallel()
	for _, unready := range []bool{false, true} {
		t.Run(fmt.Sprint("unready=", unready), func(t *testing.T) {
			s := raceStage(t)
			s.Ageless = true
			first, answer := s.followingSpare(), answerEvent
			if unready {
				answer.After = []event.ID{causeEvent.ID}
			}
			s.ack(s.home, askEvent)
			s.home.Refuse(0, causeEvent) // it holds the timeout back
			s.holdUpHost(first, 4*time.Second)
			s.expect(s.submit(first, answer), request.Retry)
			s.ack(s.home, answer)
			s.Run(2200 * ms)
			s.ack(s.home, causeEvent)
			s.Run(promisedLateness)
			s.wantVerdicts("k answered satisfied")
		})
	}
}
