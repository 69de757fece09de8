package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func (w *world) allLed() bool {
	return w.leader() != nil && !slices.ContainsFunc(w.alive(), func(m *machine) bool { return m.Why() != "" })
}

func (w *world) voterCount() (count int) {
	for _, n := range w.newest.Nodes {
		if n.Voter {
			count++
		}
	}
	return count
}

func TestVotersThatSwapAddressesElectALeader(t *testing.T) {
	for voters := 3; voters <= 5; voters++ {
		for first := range voters {
			for second := range first {
				w := running(t, uint64(first), 3, 16)
				start(w.add(), w.add())
				if voters == 3 {
					kill(w.nodes[3:]...)
				}
				for w.voterCount() < voters || w.newest.VotersBehind > 0 {
					w.run(ms / 10)
				}
				a, b := w.nodes[first], w.nodes[second]
				kill(a, b)
				a.addr, b.addr = b.addr, a.addr
				w.byAddr[a.addr], w.byAddr[b.addr] = a, b
				start(a, b)
				w.until("leader", 15*time.Second, w.allLed)
			}
		}
	}
}

func TestANodeThatHasHandedEverythingOverHasNoVote(t *testing.T) {
	for nodes := 3; nodes <= 6; nodes++ {
		for i := range nodes {
			w := running(t, uint64(i), nodes, 16)
			m := w.nodes[i]
			m.Leave()
			w.until("the handover", 10*time.Second, m.Left)
			if h := m.Handover(); h.Err != nil || w.newest.Node(m.Self()).Voter {
				t.Fatalf("node %d of %d is let go with %+v as %+v", i, nodes, h, w.newest.Node(m.Self()))
			}
			kill(m)
			w.alive()[0].start()
			w.until("leader", 5*time.Second, w.allLed)
		}
	}
}

func TestTwoVotersMayFailWhileAThirdLeaves(t *testing.T) {
	t.Parallel()
	for gap := time.Duration(0); gap < 80*ms; gap += ms {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			w := running(t, uint64(gap), 7, 8)
			voters := w.voters()
			w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			voters[0].Leave()
			w.run(gap)
			kill(voters[1], voters[2])
			w.run(time.Second)
			if _, err := w.putRules(voters[3], "new"); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// The next leader has heard none of the nodes that could take the vote, since they answer a little late.
func TestALeaderThatLeavesKeepsItsVoteUntilItHasASuccessor(t *testing.T) {
	w := running(t, 1, 7, 8)
	leaver, voters := w.leader(), w.voters()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return slices.Contains(voters, m) })
	for _, m := range others {
		m.paused = true
	}
	leaver.Leave()
	w.run(300 * ms)
	if w.leader() == leaver || w.voterCount() < 5 {
		t.Fatalf("there are %d voters, and %s leads", w.voterCount(), w.leader().addr)
	}
	for _, m := range others {
		m.resume()
	}
	w.until("the handover", 10*time.Second, leaver.Left)
}

// grow adds a node with no shards for each letter, in the zone of that name. A dash is no zone.
func (w *world) grow(zones string) (added []*machine) {
	for _, zone := range zones {
		m := w.add()
		m.holds, m.zone = false, strings.Trim(string(zone), "-")
		m.start()
		added = append(added, m)
	}
	w.run(5 * time.Second)
	return added
}

func TestANodeWithoutShardsVotesOnlyWhereItIsNeeded(t *testing.T) {
	for _, c := range []struct {
		holders, others string
		votes           int
	}{{"abcabc", "--", 0}, {"abcabc", "de", 0}, {"abcabc", "cc", 0}, {"ababab", "--", 0}, {"ababab", "-cc", 1}} {
		w := zoned(t, 1, c.holders)
		others := w.grow(c.others)
		if voting := slices.DeleteFunc(others, func(m *machine) bool { return !w.newest.Node(m.Self()).Voter }); len(voting) != c.votes {
			t.Errorf("beside holders in %s, %d of the nodes in %s vote, want %d", c.holders, len(voting), c.others, c.votes)
		}
	}
}

func TestALeaderWithoutShardsGivesItsVoteToAHolder(t *testing.T) {
	w := newWorld(t, 1, 8, 16)
	for _, m := range w.nodes[:3] {
		m.holds = false
	}
	start(w.nodes...)
	w.settle()
	w.run(5 * time.Second)
	for _, m := range w.voters() {
		if !m.holds {
			t.Errorf("%s votes", m.name)
		}
	}
}

func TestNothingIsUnderReplicatedOnlyIfTheVotersOutliveAZone(t *testing.T) {
	w := zoned(t, 1, "aaaaabbcc")
	for _, m := range w.nodes {
		if !w.newest.Node(m.Self()).Voter {
			continue
		}
		m.zone = "a"
		if slices.ContainsFunc(w.nodes[5:], func(o *machine) bool { return o == m }) {
			spare := w.add()
			spare.zone = []string{"b", "c"}[len(w.nodes)%2]
			spare.start()
			w.settle()
		}
		m.start()
		w.until("admission", 5*time.Second, func() bool { return m.View() != nil })
		w.settle()
	}
	for _, v := range w.byIndex {
		crowd, elsewhere := 0, map[string]int{}
		for _, n := range v.Nodes {
			if n.Voter && n.Zone == "a" {
				crowd++
			} else if n.Zone != "a" && n.State == cluster.Up {
				elsewhere[n.Zone]++
			}
		}
		if crowd > 2 && min(2, elsewhere["b"])+min(2, elsewhere["c"]) >= 3 && v.VotersBehind == 0 {
			t.Fatalf("view %d counts no voter, although one zone has %d", v.Index, crowd)
		}
	}
}

func TestANodeThatCannotReachTheLeaderIsAdmitted(t *testing.T) {
	for _, nodes := range []int{3, 7} {
		for i := range nodes + 1 {
			w := running(t, uint64(i), nodes, 16)
			if i == nodes {
				w.add()
			}
			m, leader := w.nodes[i], w.leader()
			if m == leader {
				continue
			}
			w.cut[[2]*machine{m, leader}], w.cut[[2]*machine{leader, m}] = i%3 != 0, i%3 != 1
			m.start()
			w.until("admission", 5*time.Second, func() bool { return m.View() != nil })
		}
	}
}

func TestNodesThatStartTogetherLeaveBusySeedsTimeToWork(t *testing.T) {
	w := running(t, 1, 3, 16)
	w.leader().stickDisk() // nobody is admitted, as when the seeds are far behind
	for _, m := range w.nodes {
		m.stuck = true
	}
	for range 400 {
		w.add().start()
	}
	w.run(8 * time.Second)
	w.messages = 0
	if w.run(2 * time.Second); w.messages > 400*12 {
		t.Errorf("400 waiting nodes cause %d messages in 2 s", w.messages)
	}
	for _, m := range w.nodes[:3] {
		m.resume()
	}
	w.until("admission of all", 10*time.Second, w.allLed)
}
