package sim

import (
	"fmt"
	"testing"
	"time"
)

// latestDeadline sets a deadline every 100 ms while something is done, and returns how late the latest has fired.
func (s *stage) latestDeadline(at *Node, do func()) (latest time.Duration) {
	s.t.Helper()
	due, over := map[string]time.Duration{}, false
	var set func()
	set = func() {
		if key := fmt.Sprint("due", s.Now); !over {
			due[key] = s.Now + raceWithin
			s.submit(at, ev(key, "ask", "asker", 1))
			s.After(100*ms, set)
		}
	}
	reader := s.follow(at)
	set()
	s.Run(raceWithin)
	do()
	s.Run(time.Second)
	over = true
	s.await(time.Minute, "all deadlines fire", func() bool { return len(reader.Verdicts) == len(due) })
	for _, v := range reader.Verdicts {
		latest = max(latest, time.Duration(v.UnixMilli)*ms-due[v.Key])
	}
	return latest
}

// Only a node that falls silent may have events that no other knows of.
func TestPlannedChangesOfNodesHardlyDelayDeadlines(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*stage, *Node)
		most   time.Duration
	}{
		"replaced": {func(s *stage, n *Node) {
			s.AddNode(true)
			n.Leave()
			s.await(time.Minute, "it stops", func() bool { return n.Core == nil })
		}, 1500 * ms},
		"restarted": {func(s *stage, n *Node) {
			s.stopForRestart(n)
			s.Run(500 * ms)
			n.Start()
		}, 4 * time.Second}, // its senders get 2 s
	} {
		for _, nodes := range []int{5, 30} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				t.Parallel()
				s := newStage(t, nodes, 32)
				s.putRules(raceRules)
				late := s.latestDeadline(s.Nodes[4], func() {
					for _, n := range s.Nodes[:4] {
						c.change(s, n)
						s.await(time.Minute, "the cluster is whole", s.Healthy)
					}
				})
				if t.Log(late); late > c.most {
					t.Errorf("a deadline fired %v late", late)
				}
			})
		}
	}
}
