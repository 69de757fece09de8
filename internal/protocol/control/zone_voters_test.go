package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestANodeWithoutShardsNeverMakesTheGroupHangOnAZone(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zone   string
		stays  bool
		voters int
	}{{"", false, 3}, {"", true, 3}, {"a", false, 3}, {"b", false, 5}, {"b", true, 5}} {
		w := zoned(t, 1, "abca")
		m := w.add()
		m.zone, m.holds, m.stays = test.zone, false, test.stays
		m.start()
		w.run(20 * time.Second)
		if v := w.newest; len(w.voters()) != test.voters || v.HangsOnAZone || v.UnderReplicated() > 0 {
			t.Fatalf("%+v: the nodes are %+v", test, v.Nodes)
		}
		if test.zone == "" {
			m.zone = "a" // where it has been all along
		}
		kill(w.inZone('a')...)
		w.until("service without a zone", 10*time.Second, func() bool { w.run(time.Second); return w.serving() })
	}
}

func TestTheGroupOutlivesAZoneThatGoesWhileItsVoterLeaves(t *testing.T) {
	t.Parallel()
	for seed, zones := range []string{"abca", "abcaba", "abcabab"} {
		w := zoned(t, uint64(seed), zones)
		doomed, voters := w.inZone('a'), w.voters()
		ids := map[*machine]cluster.NodeID{}
		for _, m := range doomed {
			ids[m] = m.Self()
		}
		leaving := voters[slices.IndexFunc(voters, func(m *machine) bool { return m.zone == "a" })]
		leaving.Leave()
		for began := w.now; w.voterCount() == len(voters); w.run(ms / 10) {
			if w.now-began > 10*time.Second {
				t.Fatal("no successor comes")
			}
		}
		kill(doomed...)
		w.until("a leader without zone a of "+zones, time.Minute, func() bool {
			w.run(time.Second)
			return !slices.ContainsFunc(doomed, func(m *machine) bool { return w.newest.Node(ids[m]).Working() })
		})
	}
}

// outlivesEachZone loses each zone in turn at each of the first moments after a change has altered the number of voters.
func outlivesEachZone(t *testing.T, zones string, change func(*world)) {
	for _, zone := range "abc" {
		for delay := time.Duration(0); delay < 30*ms; delay += 9 * ms {
			w := zoned(t, 1, zones)
			voters := w.voterCount()
			change(w)
			for began := w.now; w.voterCount() == voters; w.run(ms / 10) {
				if w.now-began > time.Minute {
					t.Fatal("the group keeps its size")
				}
			}
			w.run(delay)
			kill(w.inZone(zone)...)
			if w.run(5 * time.Second); !slices.ContainsFunc(w.alive(), func(m *machine) bool { return m.Leader() != 0 }) {
				t.Fatalf("after %v, the zones but %c have no leader", delay, zone)
			}
		}
	}
}

func TestTheGroupOutlivesAZoneThatGoesWhileItGrowsToFive(t *testing.T) {
	t.Parallel()
	outlivesEachZone(t, "abca", func(w *world) {
		fifth := w.add()
		fifth.zone = "b"
		fifth.start()
	})
}

func TestTheGroupOutlivesAZoneThatGoesWhileItShrinksToThree(t *testing.T) {
	t.Parallel()
	for _, leaving := range []int{0, 4} {
		outlivesEachZone(t, "abcab", func(w *world) { w.nodes[leaving].Leave() })
	}
}
