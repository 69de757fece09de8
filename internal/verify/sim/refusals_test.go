package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// askAndAnswer opens a deadline on many keys. The function that it returns sends their answers, and again a pause after each refusal.
func (s *stage) askAndAnswer(keys int, host *Node, pause time.Duration) (answer func()) {
	open := 0
	var send func(key int, kind string, seq uint64)
	send = func(key int, kind string, seq uint64) {
		host.Submit(ev(fmt.Sprint("k", key), kind, "asker", seq), func(r request.Result) {
			if r == request.Acked {
				open--
			} else {
				s.After(pause, func() { send(key, kind, seq) })
			}
		})
	}
	sendAll := func(kind string, seq uint64) {
		open = keys
		for key := range keys {
			send(key, kind, seq)
		}
		s.await(time.Minute, "all is acknowledged", func() bool { return open == 0 })
	}
	sendAll("ask", 1)
	return func() { sendAll("answer", 2) }
}

func TestADeadlineWaitsForEventsThatWereRefusedInAnOutage(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]func(*stage) []*Node{
		"all members":      func(s *stage) []*Node { return []*Node{s.home, s.backup, s.witness} },
		"both holders":     func(s *stage) []*Node { return []*Node{s.home, s.backup} },
		"all but the home": func(s *stage) []*Node { return []*Node{s.backup, s.witness} },
	} {
		for outage := 10 * time.Second; outage < 19*time.Second; outage += time.Second {
			t.Run(fmt.Sprint(name, " ", outage), func(t *testing.T) {
				s := heldStage(t, 0)
				answer := s.askAndAnswer(400, s.spares[0], limits.RefusedLease-time.Second)
				for _, n := range victims(s) {
					n.PowerOff()
					s.After(outage, n.Start)
				}
				answer()
				if err := s.noneOverdue(t); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// refuseOnce has timely answers on many keys refused together, at a home that never stands still.
func refuseOnce(t *testing.T, keys int) error {
	t.Helper()
	s := heldStage(t, 0)
	answer := s.askAndAnswer(keys, s.spares[0], limits.RefusedLease-time.Second)
	s.Run(2500 * ms)
	lossEnds := s.Now + limits.HostGiveUp + time.Second
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindCommit && s.Now < lossEnds })
	answer()
	return s.noneOverdue(t)
}

func TestADeadlineWaitsForEachOfManyRefusedKeys(t *testing.T) {
	if err := refuseOnce(t, 200); err != nil {
		t.Error(err)
	}
}

func TestADeadlineWaitsForEachOfThousandsOfRefusedKeys(t *testing.T) {
	if err := refuseOnce(t, 3000); err != nil {
		t.Error(err)
	}
}

// The node is unheard until it has refused the event.
func TestADeadlineWaitsForADistantNodesReportOfARefusal(t *testing.T) {
	s := heldStage(t, 0)
	far := s.followingSpare()
	s.Net.Delay += 100 * ms
	s.Run(2 * time.Second)
	answer := s.askAndAnswer(1, far, time.Second)
	s.Run(2550 * ms)
	lossEnds := s.Now + limits.HostGiveUp - 50*ms
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == far && (kind == peerproto.KindWatermark && s.Now < lossEnds || kind == peerproto.KindCommit && s.Now < lossEnds+time.Second)
	})
	answer()
	if err := s.noneOverdue(t); err != nil {
		t.Error(err)
	}
}

// A detour between distant nodes can take this long.
func TestADeadlineWaitsForANodeThatIsUpAndUnheardForSeconds(t *testing.T) {
	s := heldStage(t, 0)
	far := s.followingSpare()
	answer := s.askAndAnswer(1, far, time.Second)
	s.Run(2900 * ms)
	lossEnds := s.Now + limits.HostGiveUp + time.Second
	s.drop(func(from, _ *Node, _ peerproto.Kind) bool { return from == far && s.Now < lossEnds })
	answer()
	if err := s.noneOverdue(t); err != nil {
		t.Error(err)
	}
}

// The node restarts between its last refusal and the sender's next try, just before the shard returns.
func TestADeadlineWaitsForARefusalAtANodeThatHasRestarted(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			s := heldStage(t, 0)
			host, members := s.spares[0], []*Node{s.home, s.backup, s.witness}
			s.ack(host, askEvent)
			s.Run(2500 * ms)
			for _, n := range members {
				n.PowerOff()
			}
			refused := false
			host.Submit(answerEvent, func(r request.Result) { refused = r != request.Acked })
			s.await(time.Minute, "the answer is refused", func() bool { return refused })
			retry := s.Now + limits.RefusedLease - 500*ms
			if restarts {
				host.PowerOff()
				host.Start()
			}
			for _, n := range members {
				n.Start()
			}
			s.Run(retry - s.Now)
			s.ack(host, answerEvent)
			if err := s.noneOverdue(t); err != nil {
				t.Error(err)
			}
		})
	}
}

// retryAfterUnheardRefusal has a timely answer wait at a node, whose last rounds before it refuses the answer reach nobody.
// The node then restarts, and the sender tries again after a pause.
func retryAfterUnheardRefusal(t *testing.T, pause time.Duration) error {
	t.Helper()
	s := heldStage(t, 0)
	host := s.spares[0]
	s.ack(host, askEvent)
	s.Run(2500 * ms)
	unheardFrom := s.Now + 2*time.Second
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == host && (kind == peerproto.KindCommit || kind == peerproto.KindWatermark && s.Now >= unheardFrom)
	})
	s.expect(s.submit(host, answerEvent), request.Retry)
	host.PowerOff()
	s.Net.Dropped = nil
	host.Start()
	s.Run(pause)
	s.ack(host, answerEvent)
	return s.noneOverdue(t)
}

func TestAnUnheardRefusalAtANodeThatRestartsCountsForAPromptRetry(t *testing.T) {
	if err := retryAfterUnheardRefusal(t, limits.RefusedLease/2); err != nil {
		t.Error(err)
	}
}

func TestAnUnheardRefusalAtANodeThatRestartsCountsUntilSixSecondsPastItsDeadline(t *testing.T) {
	const refusedAfter = 3 * time.Second // the deadline
	if err := retryAfterUnheardRefusal(t, limits.RefusedLease-refusedAfter-100*ms); err != nil {
		t.Error(err)
	}
}

func TestADeadlineWaitsForEventsThatWereRefusedUnsubmitted(t *testing.T) {
	s := heldStage(t, 0)
	host := s.spares[0]
	s.ack(host, askEvent)
	const outage = 8 * time.Second
	for _, n := range []*Node{s.home, s.backup, s.witness} {
		n.PowerOff()
		s.After(outage, n.Start)
	}
	for range outage / time.Second { // the node is not ready, and its sender tries every second
		s.Run(time.Second)
		host.Refuse(0, answerEvent)
	}
	s.Run(limits.RefusedLease - 500*ms)
	s.ack(host, answerEvent)
	if err := s.noneOverdue(t); err != nil {
		t.Error(err)
	}
}

// No node has a copy of these answers. Those of even keys are refused in time, and the others late.
func TestThousandsOfRefusedEventsKeepTheirArrivalsAtAnotherNode(t *testing.T) {
	t.Parallel()
	const keys = 3000
	restart := func(n *Node) { n.PowerOff(); n.Start() }
	for name, c := range map[string]struct {
		nodes         int
		atHome, flood bool
		fault         func(s *stage, first *Node)
	}{
		"five nodes":               {nodes: 5},
		"twenty nodes":             {nodes: 20},
		"in an overload":           {nodes: 5, flood: true},
		"the first node restarts":  {nodes: 5, fault: func(_ *stage, first *Node) { restart(first) }},
		"the home had them first":  {nodes: 5, atHome: true, fault: func(_ *stage, first *Node) { restart(first) }},
		"the home dies":            {nodes: 5, fault: func(s *stage, _ *Node) { s.home.PowerOff() }},
		"both holders start again": {nodes: 5, fault: func(s *stage, _ *Node) { restart(s.home); restart(s.backup) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, c.nodes, 1)
			s.putRules(heldRules)
			first, second := s.others[0], s.others[1]
			if c.atHome {
				first = s.home
			}
			s.Run(5 * time.Second)
			s.askAndAnswer(keys, first, 0)
			answers := answersByParity(keys)
			if c.flood {
				first.Sick.Delay = 200 * ms
				s.flood("flood", []*Node{first}, 5000, 15_000)
			}
			for _, half := range answers {
				s.Run(2100 * ms)
				first.Refuse(0, half...)
			}
			if s.Run(100 * ms); c.fault != nil {
				c.fault(s, first)
			}
			s.Run(2 * time.Second)
			s.await(time.Minute, "the retries are acknowledged", s.insist([]*Node{second}, slices.Concat(answers[:]...)...))
			s.wantEvenKeysSatisfied(keys)
		})
	}
}

// refuseBesideACut has a timely answer refused with no copy, and retried 2 s later. Its first node may be cut off meanwhile.
func refuseBesideACut(t *testing.T, cut bool, retry func(*stage)) error {
	t.Helper()
	s := heldStage(t, 0)
	first := s.followingSpare()
	s.ack(s.home, askEvent)
	s.Run(2 * time.Second)
	first.Cut(cut, cut)
	first.Refuse(0, answerEvent)
	s.Run(2 * time.Second)
	retry(s)
	first.Cut(false, false)
	return s.noneOverdue(t)
}

// retryBesideACut sends the late retry to the home.
func retryBesideACut(t *testing.T, cut bool) error {
	t.Helper()
	return refuseBesideACut(t, cut, func(s *stage) { s.ack(s.home, answerEvent) })
}

func TestAnAnswerThatIsRefusedDuringAShortCutKeepsItsArrival(t *testing.T) {
	t.Parallel()
	t.Run("with no cut", func(t *testing.T) {
		if err := retryBesideACut(t, false); err != nil {
			t.Error(err)
		}
	})
	t.Run("with one", func(t *testing.T) {
		if err := retryBesideACut(t, true); err != nil {
			t.Error(err)
		}
	})
}

// Answers on even keys are refused just in time, and the others late. All retries are stored before the true stamps reach the home.
func TestAnArrivalCountsThoughItsRetryHasOvertakenIt(t *testing.T) {
	t.Parallel()
	cut := func(first *Node, on bool) { first.Cut(on, on) }
	for fault, c := range map[string]struct {
		keys   int
		atHome bool
		hinder func(first *Node, on bool)
	}{
		"a host is cut off":       {2, false, cut},
		"the home is cut off":     {2, true, cut},
		"with thousands":          {3000, false, cut},
		"a link has a queue":      {200, false, func(first *Node, _ bool) { first.Sick.Delay = 1200 * ms }},
		"a link has a long queue": {200, false, func(first *Node, _ bool) { first.Sick.Delay = 2500 * ms }},
		"the links are full": {600, false, func(first *Node, on bool) {
			if w := first.world; on {
				w.ByteTime = 200 * time.Microsecond
				w.After(time.Second, func() { w.ByteTime = 0 })
			}
		}},
	} {
		for _, form := range []string{"expect: answer", "expect: answer, order: any", `until: 'count("answer") > 0'`} {
			t.Run(fault+"/"+form, func(t *testing.T) {
				t.Parallel()
				s := newStage(t, 5, 1)
				s.putRules("{entity: " + Entity + ", rules: [{name: answered, when: ask, within: 3s, " + form + "}]}")
				s.Run(5 * time.Second)
				first, second := s.followingSpare(), s.witness
				if c.atHome {
					first = s.home
				}
				due := s.Now + 3*time.Second
				s.askAndAnswer(c.keys, second, 0)
				answers := answersByParity(c.keys)
				s.Run(due - 100*ms - s.Now)
				c.hinder(first, true)
				for _, half := range answers {
					first.Refuse(0, half...)
					s.Run(700 * ms)
				}
				s.await(time.Minute, "the retries are acknowledged", s.insist([]*Node{second}, slices.Concat(answers[:]...)...))
				s.Run(time.Second)
				c.hinder(first, false)
				s.wantEvenKeysSatisfied(c.keys)
			})
		}
	}
}

func answersByParity(keys int) (answers [2][]event.Event) {
	for i := range keys {
		answers[i%2] = append(answers[i%2], ev(fmt.Sprint("k", i), "answer", "asker", 2))
	}
	return answers
}

func (s *stage) wantEvenKeysSatisfied(keys int) {
	s.t.Helper()
	s.Run(2 * promisedLateness)
	all, err := s.ReadAll()
	if err != nil || len(all) != keys {
		s.t.Fatalf("there are %d verdicts: %v", len(all), err)
	}
	for _, v := range all {
		if timely := v.Key[len(v.Key)-1]%2 == 0; timely != (v.Outcome == verdict.Satisfied) {
			s.t.Fatalf("%s is %v", v.Key, v.Outcome)
		}
	}
}

// retryAtAHostThatCrashes is retryBesideACut, but the node that has stored the retry loses its copy at once.
func retryAtAHostThatCrashes(t *testing.T, cut bool) error {
	t.Helper()
	return refuseBesideACut(t, cut, func(s *stage) {
		s.ack(s.witness, answerEvent)
		s.witness.PowerOff()
		s.witness.Start()
	})
}

func TestAnArrivalCountsThoughTheHostOfItsRetryCrashes(t *testing.T) {
	t.Parallel()
	withAndWithout(t, retryAtAHostThatCrashes)
}

func TestAnArrivalCountsThoughAHolderCrashesAfterItsRetry(t *testing.T) {
	withAndWithout(t, func(t *testing.T, isHome bool) error {
		return refuseBesideACut(t, true, func(s *stage) {
			host := s.backup
			if isHome {
				host = s.home
			}
			s.ack(host, answerEvent)
			host.PowerOff()
			host.Start()
		})
	})
}

// Both tries are late, and the first is well before the second.
func TestALateAnswerDoesNotPassOnceTheHostOfItsRetryHasCrashed(t *testing.T) {
	s := raceStage(t)
	first := s.followingSpare()
	s.ack(s.home, askEvent)
	first.Cut(true, true)
	s.Run(raceWithin + promisedSlack)
	first.Refuse(0, answerEvent)
	s.Run(time.Second)
	s.ack(s.witness, answerEvent)
	s.witness.PowerOff()
	s.witness.Start()
	first.Cut(false, false)
	s.Run(promisedLateness)
	s.wantVerdicts("k answered inconclusive overdue")
}

// retryAfterASlowNodesDeath has a node with slow commits refuse a timely answer, and die with its copy.
func retryAfterASlowNodesDeath(t *testing.T, overloaded bool) error {
	t.Helper()
	s := heldStage(t, 0)
	first := s.followingSpare()
	first.Sick.Delay = 250 * ms
	if overloaded {
		s.flood("flood", []*Node{first}, 600, 10_000)
	}
	s.ack(s.home, askEvent)
	s.Run(2 * time.Second)
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == first && kind == peerproto.KindCommit })
	refused := false
	first.Submit(answerEvent, func(r request.Result) { refused = r != request.Acked })
	s.await(time.Minute, "the answer is refused", func() bool { return refused })
	s.Run(time.Second)
	first.PowerOff()
	s.ack(s.home, answerEvent)
	return s.noneOverdue(t)
}

func TestAnAnswerKeepsItsArrivalIfItsOverloadedNodeDies(t *testing.T) {
	t.Parallel()
	t.Run("with no overload", func(t *testing.T) {
		if err := retryAfterASlowNodesDeath(t, false); err != nil {
			t.Error(err)
		}
	})
	t.Run("with one", func(t *testing.T) {
		if err := retryAfterASlowNodesDeath(t, true); err != nil {
			t.Error(err)
		}
	})
}

// A client keeps a window of its refused events in flight, and they take turns. So in an outage each is tried seldom,
// and a starved cluster then takes far longer than limits.RefusedLease for the backlog.
func TestADeadlineWaitsForABacklogThatTakesTurns(t *testing.T) {
	t.Parallel()
	const keys, window, pace = 400, 100, 4 * time.Second
	for name, nodes := range map[string]int{"at one node": 1, "at two in turn": 2} {
		t.Run(name, func(t *testing.T) {
			s := heldStage(t, 0)
			s.askAndAnswer(keys, s.spares[0], time.Second)
			for _, n := range []*Node{s.home, s.backup, s.witness} {
				n.PowerOff()
				s.After(40*time.Second, n.Start)
			}
			var backlog []event.Event
			open := keys
			send := func(n *Node, e event.Event) {
				n.Submit(e, func(r request.Result) {
					if r == request.Acked {
						open--
					} else {
						backlog = append(backlog, e)
					}
				})
			}
			for key := range keys {
				send(s.spares[0], ev(fmt.Sprint("k", key), "answer", "asker", 2))
			}
			for turn := 0; open > 0 && turn < 100; turn++ {
				s.Run(pace)
				for i := 0; i < window && len(backlog) > 0; i++ {
					send(s.spares[turn/3%nodes], backlog[0])
					backlog = backlog[1:]
				}
			}
			if err := s.noneOverdue(t); err != nil || open > 0 {
				t.Errorf("%d answers are unacknowledged: %v", open, err)
			}
		})
	}
}

// Other refused events keep coming back, but none that was refused before it.
func TestAnEventThatNeverComesBackHoldsItsDeadlineBriefly(t *testing.T) {
	s := heldStage(t, 0)
	reader, host := s.follow(s.home), s.spares[0]
	s.ack(s.home, askEvent)
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == host && (kind == peerproto.KindAcquire || kind == peerproto.KindCommit)
	})
	s.insist([]*Node{host}, ev("stalled", "x", "s", 1))
	s.Run(2 * time.Second)
	host.Refuse(0, answerEvent) // it is refused unsubmitted, so no copy is kept
	if s.Run(limits.RefusedLease - time.Second); len(reader.Verdicts) > 0 {
		t.Fatal("the deadline has not waited")
	}
	s.await(3*time.Second, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
}
