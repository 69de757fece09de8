package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
)

func TestANodeKnowsTheAnswersOfOlderRulesAfterARestart(t *testing.T) {
	s := raceStage(t)
	s.putRules("entity: " + Entity + "\nrules: [{name: answered, when: ask, expect: reply, within: 2s}]\n")
	s.witness.Kill()
	s.witness.Start()
	s.Run(5 * time.Second)
	for _, n := range s.Nodes {
		if types := *n.Core.AnswerTypes(); !slices.Contains(types, "answer") || !slices.Contains(types, "reply") || slices.Contains(types, "ask") {
			t.Errorf("%s takes %q for answers", n.Name, types)
		}
	}
}

func TestARefusedAnswerCountsThoughItsNodeEndsAtOnce(t *testing.T) {
	s := raceStage(t)
	n := s.followingSpare()
	s.ack(s.home, askEvent)
	n.Refuse(0, answerEvent)
	n.Kill()
	s.Run(raceWithin + time.Second)
	s.ack(s.home, answerEvent)
	s.wantVerdicts("k answered satisfied")
}

// The retry is stored before any round has told its host that the key is held.
func TestAnEventThatARestartingNodeRefusedHoldsNothingOnceItIsStored(t *testing.T) {
	s := raceStage(t)
	n, reader := s.followingSpare(), s.follow(s.home)
	n.Do(func(c *core.Core) { c.Control().Restart() })
	s.await(time.Minute, "the node may stop", func() bool { return n.Core.Handover().Over })
	s.Run(50 * ms)
	s.ack(s.home, askEvent)
	n.Refuse(0, causeEvent)
	s.ack(s.witness, causeEvent)
	n.Kill()
	s.await(raceWithin+2*time.Second, "the deadline fires", func() bool { return len(reader.Verdicts) > 0 })
}
