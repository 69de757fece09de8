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
	t.Parallel()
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

const sleepingRules = "entity: " + Entity + "\nrules:\n  - {name: answered, when: ask, expect: answer, within: 2s}\n  - {name: woken, when: sleep, expect: wake, within: 5m}\n"

// sleepingStage has so many monitors with distant deadlines, in a shard whose sweep is not due for minutes.
func sleepingStage(t *testing.T, thousands int) *stage {
	t.Helper()
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ColdReads = 0.3
	s.putRules(sleepingRules)
	for i := range thousands {
		s.ackAll(fmt.Sprint("k", i, "-"), 1000, "sleep", 1)
	}
	s.Run(time.Minute)
	return s
}

func TestANewHomeReadsNoSleepingMonitors(t *testing.T) {
	const thousands = 4
	s := sleepingStage(t, thousands)
	scanned, read := s.backup.disk.scanned, s.backup.disk.readBytes
	s.stopForRestart(s.home)
	s.ack(s.backup, askEvent)
	s.Run(raceWithin + time.Second)
	s.wantVerdicts("k answered inconclusive overdue")
	s.Run(45 * time.Second)
	if scanned, read = s.backup.disk.scanned-scanned, s.backup.disk.readBytes-read; scanned > thousands*1000/4 || read > thousands*1000 {
		t.Errorf("the new home went through %d rows, and read %d bytes by their keys", scanned, read)
	}
	reader := s.follow(s.backup)
	s.home.Start()
	s.await(5*time.Minute, "every sleeper is overdue", func() bool { return len(reader.Verdicts) == thousands*1000+1 })
}

func TestSleepingMonitorsCostOnlyTheVotersSyncs(t *testing.T) {
	t.Parallel()
	s := newStage(t, 8, 16)
	s.putRules(sleepingRules)
	s.ackAll("k", 200, "sleep", 1)
	s.Run(20 * time.Second)
	for _, n := range s.Nodes {
		n.Syncs = 0
	}
	s.Run(time.Minute)
	for _, n := range s.Nodes {
		if n.Syncs > 150 || n.Syncs > 45 && !s.votes(n) {
			t.Errorf("%s synced %d times in a minute", n.Name, n.Syncs)
		}
	}
}

// The backup has had the sleepers only in its tables for a minute.
func TestWakingSleepersWaitsForNoDisk(t *testing.T) {
	s := sleepingStage(t, 1)
	s.ackAll("k0-", 500, "wake", 2)
	reader := s.follow(s.home)
	s.await(5*time.Minute, "each sleeper has its verdict", func() bool { return len(reader.Verdicts) == 1000 })
	s.checkIndexes()
}
