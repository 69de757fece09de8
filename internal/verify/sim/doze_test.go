package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/verify/known"
)

func idleStage(t *testing.T, seed uint64, nodes int, wakeful bool) *stage {
	t.Helper()
	s := stageOn(t, New(Options{Seed: seed, Nodes: nodes, Shards: 8, Timeouts: Timeouts}))
	s.KeepsLanes, s.NeverDozes = true, wakeful
	s.spreadAll(false)
	s.Run(14 * time.Second) // a new home stays awake for a while
	return s
}

// passHeartbeat runs until just after one of the leader's, which is when a failure takes longest to notice.
func (s *stage) passHeartbeat() {
	leader := s.Node(s.home.Core.Control().Leader())
	for sent := leader.ControlFrames; ; sent = leader.ControlFrames {
		if s.Run(ms); leader.ControlFrames >= sent+2*uint64(len(s.Nodes)-1) {
			s.Run(5 * ms)
			return
		}
	}
}

func TestAnIdleNodeTicksTwiceInAHeartbeat(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5, 40} {
		s := idleStage(t, *firstSeed, nodes, false)
		span := s.measure(func() { s.Run(4 * time.Second) })
		ticks := span.Sum(func(c Counts) uint64 { return c.Ticks }) / float64(nodes) / float64(span.Length/limits.Heartbeat)
		if t.Log(nodes, ticks); ticks > 2.5 {
			t.Errorf("each of %d nodes ticks %.1f times in a heartbeat", nodes, ticks)
		}
	}
}

func TestNodesThatDozeNoticeFailuresAndDeadlinesNoLater(t *testing.T) {
	t.Parallel()
	goesDown := func(fail func(*Node), leader bool) func(*stage) {
		return func(s *stage) {
			victim := s.Node(s.home.Core.Control().Leader())
			for !leader && victim.Core.Control().Self() == victim.Core.Control().Leader() {
				victim = s.Nodes[s.Rand.IntN(len(s.Nodes))]
			}
			id := victim.Core.Control().Self()
			fail(victim)
			s.await(5*time.Second, "it is down", func() bool { return !s.View().Node(id).Working() })
		}
	}
	for name, wait := range map[string]func(*stage){
		"a kill":              goesDown((*Node).Kill, false),
		"a power cut":         goesDown((*Node).PowerOff, false),
		"the leader's kill":   goesDown((*Node).Kill, true),
		"the leader's outage": goesDown((*Node).PowerOff, true),
		"a deadline": func(s *stage) {
			reader := s.follow(s.home)
			s.ack(s.backup, ev("k", "ask", "asker", 1))
			s.await(time.Minute, "it fires", func() bool { return len(reader.Verdicts) > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compare := func(draw uint64) error {
				var longest [2]time.Duration
				for seed := range uint64(4) {
					for i, wakeful := range []bool{false, true} {
						s := idleStage(t, 4*draw+seed, 5, wakeful)
						if name == "a deadline" {
							s.putRules(raceRules)
						}
						s.passHeartbeat()
						began := s.Now
						wait(s)
						longest[i] = max(longest[i], s.Now-began)
					}
				}
				if t.Log(longest); longest[0] > longest[1]+limits.Heartbeat+limits.Tick {
					t.Error("the nodes that doze are later than the known bug makes them")
				}
				if longest[0] > longest[1]+limits.Tick { // a timer that ends just after a tick waits for the next
					return fmt.Errorf("it took up to %v, and %v among nodes that never doze", longest[0], longest[1])
				}
				return nil
			}
			if name == "a kill" {
				known.InFewDraws(t, 40, "among nodes that never doze", compare)
			} else if err := compare(0); err != nil {
				t.Error(err)
			}
		})
	}
}
