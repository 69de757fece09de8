package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
)

// handOver runs until the node's process may end.
func (s *stage) handOver(n *Node, begin func(*control.Control)) {
	s.t.Helper()
	n.Do(func(c *core.Core) { begin(c.Control()) })
	s.await(time.Minute, "the node may stop", func() bool { return n.Core.Handover().Over })
}

// A node turns senders away in its last moments, when no round asks for its word any more. They try again after a second.
func TestADeadlineWaitsForAnAnswerThatAStoppingNodeHasRefused(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*control.Control){"a restart": (*control.Control).Restart, "a leave": (*control.Control).Leave} {
		for _, farewell := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", farewell ", farewell), func(t *testing.T) {
				s := raceStage(t)
				n := s.followingSpare()
				s.putRules("{entity: " + Entity + ", rules: [{name: answered, when: ask, expect: answer, within: 300ms}]}")
				s.handOver(n, begin)
				s.ack(s.home, askEvent)
				if n.Refuse(0, answerEvent); farewell {
					n.Do((*core.Core).Farewell)
				}
				n.Kill()
				s.Run(time.Second)
				s.ack(s.home, answerEvent)
				if err := s.noneOverdue(t); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The node's absence holds timeouts back, and so does its start.
func TestATimeoutIsPromptWheneverARestartedNodeReturns(t *testing.T) {
	t.Parallel()
	for away := 100 * ms; away < 4*time.Second; away += 450 * ms {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			s := raceStage(t)
			n, reader, due := s.followingSpare(), s.follow(s.home), s.Now+raceWithin
			s.ack(s.home, askEvent)
			s.Run(raceWithin - 200*ms)
			s.stopForRestart(n)
			s.After(away, n.Start)
			s.await(due+promisedAfterARestart-s.Now, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
		})
	}
}
