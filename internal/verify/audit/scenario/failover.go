package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const namesTheGap audit.Promise = "A monitor with a gap is pending, and names what it waits for"

func atLeast(name string, count, least int) audit.Figure {
	return audit.Figure{Name: name, Value: fmt.Sprint(count), Limit: fmt.Sprint("at least ", least), Missed: count < least}
}

func atMost(name string, value, most float64) audit.Figure {
	return audit.Figure{Name: name, Value: fmt.Sprintf("%.3g", value), Limit: fmt.Sprint(most), Missed: value > most}
}

// countFailovers returns a function that measures the changes since this call.
func (s *stage) countFailovers() func() {
	before := s.state()
	return func() {
		after := s.state()
		changes := float64(after.Epochs) - float64(before.Epochs)
		if after.Leader != before.Leader {
			changes++
		}
		s.measure(atMost("changes of a shard's epoch or of the leader", changes, 0))
	}
}

func healthy(s *stage) {
	defer s.countFailovers()()
	s.sleep(cmp.Or(s.Duration, pick(s, 2*time.Second, 30*time.Second)))
}

// killInFlight sends a node the next event of many monitors that are elsewhere, and kills it at its first answer.
func killInFlight(s *stage) {
	victim := s.anyNode()
	others := s.others(victim)
	keys := s.newKeys(pick(s, 8000, 20_000))
	s.send(s.clientOf(others...), steps(keys, "cleared")...)

	victimFirst := s.clientOf(append([]*local.Node{victim}, others...)...)
	var posts sync.WaitGroup
	answered, firstAnswer := context.WithCancel(s.ctx)
	defer firstAnswer()
	for part := range slices.Chunk(steps(keys, "paid", "cleared"), 500) {
		posts.Go(func() {
			s.send(victimFirst, part...)
			firstAnswer()
		})
	}
	<-answered.Done()
	s.freeze(victim)
	inFlight := 0
	for _, key := range keys {
		if sent, acked := s.History(key).Progress(); acked < sent {
			inFlight++
		}
	}
	kill.start(s, victim)
	s.measure(atLeast("monitors with an unanswered hop to the killed node", inFlight, 5000))
	posts.Wait()
	s.send(s.clientOf(others...), steps(keys, "released", "paid")...)
	kill.end(s, victim)
	s.awaitHealth()
}

func prepareNeededNode(s *stage) {
	withNetwork(s)
	s.config.PendingTimeout = pick(s, 4*time.Second, 10*time.Second)
}

// neededNode gives payments to a node that is cut off, and the releases that follow them to another.
func neededNode(s *stage) {
	for _, inTime := range []bool{true, false} {
		keys, needed := s.newKeys(20), s.anyNode()
		elsewhere := s.anyNode(needed).Client()
		s.send(elsewhere, steps(keys, "cleared")...)
		cut.start(s, needed)
		s.background.Go(func() { s.send(needed.Client(), steps(keys, "paid", "cleared")...) })
		began := time.Now()
		s.send(elsewhere, steps(keys, "released", "paid")...)
		for _, key := range keys {
			m, err := s.Look(s.ctx, elsewhere, s.History(key))
			if err == nil && time.Since(began) < s.config.PendingTimeout {
				waiting := m.Status == request.Pending && slices.Equal(m.WaitingFor, []event.ID{{Source: "paid", Seq: 1}})
				s.Assert(namesTheGap, waiting && len(m.Verdicts) == 0, "%s: %+v", key, m)
			}
		}
		if !inTime {
			s.awaitMarks(keys, verdict.MissingEvent, s.config.PendingTimeout+patience)
		}
		cut.end(s, needed)
		s.background.Wait()
		s.awaitHealth()
		if inTime {
			s.measure(atLeast("monitors decided in time after the short cut", len(keys)-s.countMarked(keys), len(keys)))
		}
	}
}

func (s *stage) countMarked(keys []string) int {
	count := 0
	for _, key := range keys {
		if _, marked := s.History(key).Mark(); marked {
			count++
		}
	}
	return count
}

// awaitMarks requires a "*" verdict with this reason for each key.
func (s *stage) awaitMarks(keys []string, want verdict.Reason, limit time.Duration) {
	s.await(limit, func() bool { return s.countMarked(keys) == len(keys) })
	for _, key := range keys {
		if reason, marked := s.History(key).Mark(); s.ctx.Err() == nil {
			s.Assert(audit.Marked, marked && reason == want, "%s should be marked %s; marked: %t, as %s", key, want, marked, reason)
		}
	}
}
