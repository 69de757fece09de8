package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A voter, alone or with another node, is recovered while the four other voters are down. They boot later, or run on behind a cut.
func TestARecoveryThatNeverServedLeavesAHealthyClusterAlone(t *testing.T) {
	for few := 1; few <= 2; few++ {
		for _, cut := range []bool{false, true} {
			for seed := range uint64(5) {
				t.Run(fmt.Sprint(few, cut, seed), func(t *testing.T) { recoverBesideAHealthyCluster(t, seed+1, few, cut) })
			}
		}
	}
}

func recoverBesideAHealthyCluster(t *testing.T, seed uint64, few int, cut bool) {
	w := running(t, seed, 4+few, 16)
	others := w.voters()[1:]
	apart := slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return slices.Contains(others, m) })
	put := func(text string) {
		if _, err := w.putRules(others[0], text); err != nil {
			t.Fatal(err)
		}
	}
	put("first")
	w.run(5 * time.Second)
	kill(others...)
	w.forked, w.lenient = true, true
	w.run(5 * time.Second)
	if err := w.await(apart[0].Recover); (err == nil) != (few == 2) {
		t.Fatalf("the recovery gave %v", err)
	}
	for _, a := range apart {
		for _, b := range others {
			w.cut[[2]*machine{a, b}], w.cut[[2]*machine{b, a}] = cut, cut
		}
	}
	if !cut {
		kill(apart...)
	}
	start(others...)
	w.run(30 * time.Second)
	put("kept")
	if clear(w.cut); !cut {
		start(apart...)
	}
	w.run(time.Minute)
	for _, m := range others {
		if m.Fatal() != nil || m.Leader() == 0 || len(m.View().Rules) != 2 || m.LastRestore() != 0 {
			t.Fatalf("%s says %q", m.name, m.Why())
		}
	}
}

// The founder's saved state is all that is left of a founding, and it returns once the others have a leader again.
func TestAPledgeEndsWhenItsNodeHearsALeader(t *testing.T) {
	w := running(t, 1, 5, 16)
	founder, pledged, identity := w.nodes[0], w.nodes[1], w.nodes[0].Cluster()
	kill(w.nodes[2:]...)
	w.forked, w.lenient = true, true
	w.run(5 * time.Second)
	founder.Recover(func(error) {})
	w.run(time.Second)
	w.isolate(founder, true, true)
	w.run(5 * time.Second)
	if founder.Cluster() == identity {
		t.Fatal("nothing was founded")
	}
	start(w.nodes[2:]...)
	w.run(10 * time.Second)
	pledged.start()
	w.isolate(founder, false, false)
	if w.run(10 * time.Second); pledged.Cluster() != identity || pledged.Leader() == 0 {
		t.Errorf("the node has left its cluster, and says %q", pledged.Why())
	}
}
