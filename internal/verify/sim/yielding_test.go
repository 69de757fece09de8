package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

// slowestVerdict is the longest that a follower waits for one, from its events on.
func (s *stage) slowestVerdict(at *Node, during func()) (slowest time.Duration) {
	sent, reader, read, over := map[string]time.Duration{}, s.follow(at), 0, false
	var step func()
	step = func() {
		for ; read < len(reader.Verdicts); read++ {
			if key := reader.Verdicts[read].Key; sent[key] != 0 {
				slowest = max(slowest, s.Now-sent[key])
				delete(sent, key)
			}
		}
		if key := fmt.Sprint(s.Now); !over {
			sent[key] = s.Now
			s.submit(at, ev(key, "ask", "asker", 1))
			s.submit(at, ev(key, "answer", "asker", 2))
		}
		if len(sent) > 0 {
			s.After(4*ms, step)
		}
	}
	step()
	during()
	over = true
	s.await(time.Minute, "all verdicts have come", func() bool { return len(sent) == 0 })
	return slowest
}

func TestMovesHoldNoVerdictBack(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](4, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 256, Lanes: 3, Timeouts: Timeouts}))
			s.putRules(raceRules)
			s.Net.Jitter, s.SyncTime = time.Duration(seed%4)*3*ms, time.Duration(1+seed%3*4)*ms
			slowest := s.slowestVerdict(s.Nodes[0], func() {
				s.Run(time.Second)
				n := s.AddNode(true)
				s.Run(2 * time.Second)
				n.Leave()
				s.await(time.Minute, "it has left", func() bool { return n.Core == nil })
			})
			if slowest > 500*ms {
				t.Errorf("a verdict took %v", slowest)
			}
		})
	}
}

// For a moment, more keys wait than a watermark can name.
func TestAHiccupOfManyKeysDelaysNoLaterDeadline(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	s.putRules(sleepingRules)
	late := s.latestDeadline(s.home, func() {
		for hiccup := range 5 {
			release := s.holdKind(peerproto.KindCommit)
			for i := range 800 {
				s.submit(s.Nodes[i%len(s.Nodes)], ev(fmt.Sprint(hiccup, "-", i), "sleep", "s", 1))
			}
			s.Run(160 * ms)
			release()
			s.Run(1440 * ms)
		}
	})
	if t.Log(late); late > 350*ms {
		t.Errorf("a deadline fired %v late", late)
	}
}

func TestSteadyDeadlinesStayPromptWhenCommitsSlowDown(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]time.Duration{"at once": 20 * ms, "gradually": ms / 25} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Lanes: 1, Timeouts: Timeouts}))
			s.putRules(raceRules)
			reader, due := s.follow(s.home), map[string]time.Duration{}
			for round := range 1200 {
				for i := range 25 {
					key := fmt.Sprint(round, "-", i)
					due[key] = s.Now + raceWithin
					s.submit(s.home, ev(key, "ask", "asker", 1))
				}
				if s.Run(10 * ms); round >= 300 {
					s.SyncTime = min(s.SyncTime+step, 20*ms)
				}
			}
			s.await(time.Minute, "all deadlines fire", func() bool { return len(reader.Verdicts) == len(due) })
			var latest time.Duration
			for _, v := range reader.Verdicts {
				latest = max(latest, time.Duration(v.UnixMilli)*ms-due[v.Key])
			}
			if t.Log(latest); latest > 2*time.Second {
				t.Errorf("a deadline fired %v late", latest)
			}
		})
	}
}

// Each of the lost node's shards has far more than a first request asks for.
func TestANodePullsOnlyAFewLargeCopiesAtATime(t *testing.T) {
	t.Parallel()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 32, Lanes: 1, Timeouts: Timeouts}))
	s.ackAll(strings.Repeat("long-key-", 100), 3000, "scanned", 1)
	n, open, most := s.witness, map[uint64]bool{}, 0
	s.Net.Dropped = func(from, _ *Node, message []byte) bool {
		if from == n && message[0] == peerproto.KindPull {
			var m peerproto.Pull
			in := codec.NewReader(message[1:])
			peerproto.ReadRoute(&in)
			if m.Read(&in); m.Over {
				delete(open, m.ID)
			} else if m.From > 0 && m.Bytes > 0 {
				open[m.ID] = true
			}
			most = max(most, len(open))
		}
		return false
	}
	destroy(n)
	n.Start()
	s.Run(time.Second)
	s.await(time.Minute, "all is copied again", s.Healthy)
	if most < 2 || most > 4 {
		t.Errorf("it pulled %d at a time", most)
	}
}
