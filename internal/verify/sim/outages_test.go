package sim

import (
	"fmt"
	"testing"
	"time"
)

// The voters go on from their own time, so the trigger has a later one. Cluster time may have passed that when its shard returns.
func TestALateAnswerDoesNotPassAfterItsTriggerWasStoredWithoutTheVoters(t *testing.T) {
	t.Parallel()
	const alone = 9 * time.Second
	for _, away := range []time.Duration{3 * time.Second, alone} {
		t.Run(fmt.Sprint("its shard is away for ", away), func(t *testing.T) {
			t.Parallel()
			s, key, voters := apartFromTheVoters(t)
			s.putRules(raceRules)
			s.stopVoters(voters, alone)
			s.ack(s.homeOf(key), ev(key, "ask", "asker", 1))
			s.cutPower()
			for _, n := range voters {
				n.Start()
			}
			s.await(5*time.Second, "the voters work", voters[0].Ready)
			s.Run(raceWithin + 2*promisedSlack)
			answer := ev(key, "answer", "asker", 2)
			s.emit(answer, 0)
			s.Run(away - raceWithin)
			s.startAllBut()
			s.await(time.Minute, "the answer is acknowledged", s.insist(voters, answer))
			if err := s.lateAnswerPassed(); err != nil {
				t.Error(err)
			}
		})
	}
}

// The shard's clock runs on behind the cut, and so is ahead by no more than the outage took.
func TestATimeoutIsNotEarlyThoughItsShardWorkedThroughAnOutage(t *testing.T) {
	t.Parallel()
	s, key, voters := apartFromTheVoters(t)
	survives := map[*Node]bool{}
	for _, m := range s.View().Shards[s.ShardOf(key)].Members {
		survives[s.Node(m.Node)] = !s.View().Node(m.Node).Voter
	}
	home := s.homeOf(key)
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return survives[from] != survives[to] }
	for _, n := range s.Nodes {
		if !survives[n] {
			n.Kill()
			n.Start()
		}
	}
	s.await(5*time.Second, "the voters work", voters[0].Ready)
	s.Run(20 * time.Second)
	s.ack(home, ev(key, "d", "s", 2))
	s.Net.Blocked = nil
	s.Run(s.Pending - 5*time.Second)
	s.wantVerdicts()
}

// Both are emitted while all nodes are down, and reach one whose disk can't say for how long.
func TestATimelyAnswerCountsAtANodeThatHasLostItsDiskInAnOutage(t *testing.T) {
	t.Parallel()
	for name, image := range map[string]func(*Node) Image{"empty": func(*Node) Image { return Image{} }, "old": (*Node).Snapshot} {
		for i := range 5 {
			t.Run(fmt.Sprint(name, " ", i), func(t *testing.T) {
				s := raceStage(t)
				n := s.Nodes[i]
				disk := image(n)
				s.Run(3 * raceWithin)
				s.cutPower()
				s.Run(time.Second)
				s.emit(askEvent, 0)
				s.emit(answerEvent, 0)
				s.Run(3 * raceWithin)
				n.Disk = disk
				s.startAllBut()
				s.await(time.Minute, "the node is back", n.Ready)
				s.await(time.Minute, "both are acknowledged", s.insist([]*Node{n}, askEvent, answerEvent))
				if err := s.noneOverdue(t); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The last node's frames wait for their links through its pause, and it dies as they leave. Most voters ran between the two emits.
func TestALateAnswerDoesNotPassAfterADeadNodesOldFrames(t *testing.T) {
	withAndWithout(t, func(t *testing.T, oldFrames bool) error {
		const pause, lastFrames = 6 * time.Second, 200 * ms
		s := raceStage(t)
		last := s.followingSpare()
		s.ack(s.home, askEvent)
		last.Cut(true, true) // which holds the timeout back
		s.Run(raceWithin + time.Second)
		s.emit(answerEvent, 0)
		s.Run(time.Second)
		for _, n := range s.Nodes {
			if n != last {
				n.Kill()
			}
		}
		last.Cut(false, false)
		if oldFrames {
			s.Net.Distance = func(_, _ *Node) time.Duration { return pause + lastFrames }
		}
		s.Run(lastFrames)
		s.Net.Distance = nil
		last.Pause(true)
		s.Run(pause)
		last.Kill()
		s.startAllBut()
		s.await(time.Minute, "the home is back", s.home.Ready)
		s.await(time.Minute, "the answer is acknowledged", s.insist([]*Node{s.home}, answerEvent))
		return s.lateAnswerPassed()
	})
}
