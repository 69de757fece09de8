package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/control/roster"
)

func TestHoldersRestartWithoutTheirGuests(t *testing.T) {
	for _, holders := range []string{"abc", "aaa", "aabb", "ababa"} {
		for _, guests := range []string{"-", "--", "cd", "ccd"} {
			for _, restarting := range []int{1, len(holders)} {
				t.Run(fmt.Sprint(holders, "/", guests, "/", restarting), func(t *testing.T) {
					t.Parallel()
					w := zoned(t, uint64(restarting), holders)
					kill(w.grow(guests)...)
					start(w.nodes[:restarting]...)
					w.until("leader", 5*time.Second, w.allLed)
				})
			}
		}
	}
}

// Nodes that lose the flag are like those that an earlier release gave votes to.
func TestOnlyNodesThatStayHelpThreeHoldersOutliveTwo(t *testing.T) {
	w := running(t, 1, 3, 16)
	others := []*machine{w.add(), w.add()}
	for _, m := range others {
		m.holds, m.stays = false, true
		m.start()
	}
	w.settle()
	kill(w.nodes[:2]...)
	w.run(2 * time.Second)
	if _, err := w.putRules(w.nodes[2], "text"); err != nil {
		t.Fatal(err)
	}
	start(w.nodes[:2]...)
	w.settle()
	for _, m := range others {
		m.stays = false
	}
	start(w.nodes...)
	w.settle()
	if voters := w.voters(); len(voters) != 3 || slices.ContainsFunc(voters, func(m *machine) bool { return !m.holds }) {
		t.Fatalf("the nodes are %+v", w.newest.Nodes)
	}
}

func TestFourHoldersAndAGuestOutliveAnyTwo(t *testing.T) {
	for first := range 5 {
		for second := range first {
			w := running(t, uint64(first), 4, 16)
			w.grow("-")
			kill(w.nodes[first], w.nodes[second])
			w.run(2 * time.Second)
			if _, err := w.putRules(w.alive()[0], "text"); err != nil {
				t.Fatalf("without nodes %d and %d: %v", first, second, err)
			}
		}
	}
}

func TestTwoRestartOnceASilentThirdIsGivenUp(t *testing.T) {
	w := running(t, 1, 3, 16)
	w.noHints = true
	kill(w.nodes[0])
	w.run(roster.Patience + 2*time.Second)
	start(w.nodes[1:]...)
	w.until("leader", 5*time.Second, w.allLed)
}

func TestFiveVotersKeepOneThatIsAwayForLong(t *testing.T) {
	w := running(t, 1, 5, 16)
	voters := w.voters()
	voters[4].paused = true
	if w.run(3 * roster.Patience); w.newest.UnderReplicated() > 0 {
		t.Fatal("four nodes that outlive another failure count as under-replicated")
	}
	kill(voters[1], voters[2])
	voters[4].resume()
	w.run(3 * time.Second)
	if _, err := w.putRules(voters[0], "text"); err != nil {
		t.Fatal(err)
	}
}
