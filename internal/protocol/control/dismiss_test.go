package control_test

import (
	"testing"
	"time"
)

func TestOnlyTheSideThatIsToGoOnDismissesOlderNodes(t *testing.T) {
	for _, fate := range []string{"living", "restarted", "thawed"} {
		for _, side := range []string{"same", "earlier", "later", "marked", "foreign", "empty"} {
			for _, how := range []string{"called", "spoken", "silent"} {
				w := running(t, 1, 3, 4)
				n := w.nodes[0]
				if err := w.await(func(done func(error)) { n.DeclareRestore(0, done) }); err != nil {
					t.Fatal(err)
				}
				w.settle()
				if fate != "living" {
					n.paused = true
					kill(w.nodes[1:]...)
					w.run(5 * time.Second)
					n.resume()
				}
				if fate == "restarted" {
					n.start()
				}
				dismissed := false
				n.Meet(side, side, how, func() { dismissed = true })
				w.run(10 * time.Second)
				stranger := side == "foreign" || side == "empty"
				if want := side == "same" || how == "called" && !stranger && (side == "earlier" || fate == "living"); dismissed != want {
					t.Errorf("a %s node dismisses one of the %s line: %v. It is met as %q", fate, side, dismissed, how)
				}
			}
		}
	}
}

func TestAFinalizedNodeYieldsToASideThatHasGoneOnWithoutIt(t *testing.T) {
	for _, side := range []string{"recovered", "same"} {
		for _, how := range []string{"called", "spoken", "silent"} {
			n := running(t, 1, 3, 4).nodes[0]
			if side == "same" { // it has taken that side's view from an upgraded node
				n.TakeUnfinalizedState()
			}
			dismissed := false
			n.Meet(side, side, how, func() { dismissed = true })
			if dismissed || n.Fatal() == nil {
				t.Errorf("a node of the %s side is dismissed: %v. This one ends with: %v", side, dismissed, n.Fatal())
			}
		}
	}
}

func TestAMessageFromBeforeARecoveryDoesNotEndTheSurvivor(t *testing.T) {
	n := running(t, 1, 3, 4).nodes[0]
	n.Meet("same", "recovered", "called", func() { t.Error("the survivor is dismissed") })
	if n.Fatal() == nil {
		t.Error("the finalized node goes on")
	}
	n.Meet("same", "same", "called", func() { t.Error("a node that is ending dismisses another") })
}

func TestANodeWithNoStateDismissesNobody(t *testing.T) {
	n := newWorld(t, 1, 3, 4).nodes[0]
	n.start()
	for _, side := range []string{"same", "earlier", "later", "marked"} {
		n.Meet(side, side, "called", func() { t.Errorf("it dismisses one of the %s line", side) })
	}
}

func TestOnlyAnUnfinishedRecoveryIsDismissed(t *testing.T) {
	for _, served := range []bool{false, true} {
		w, lone := recoverAlone(t, 5)
		w.forked, w.lenient = true, true
		others := w.nodes[1:]
		if served {
			newcomers := []*machine{w.add(), w.add()}
			start(newcomers...)
			w.run(20 * time.Second)
			kill(newcomers...)
		}
		for _, m := range others {
			w.cut[[2]*machine{lone, m}], w.cut[[2]*machine{m, lone}] = true, true
		}
		lone.start()
		start(others...)
		n := others[0]
		if dismissed := n.MeetRecovery(lone.Control); dismissed || (n.Fatal() != nil) != served {
			t.Fatalf("the recovery has served: %v, and a node with no leader dismisses it: %v. That ends with: %v", served, dismissed, n.Fatal())
		}
		if served {
			continue
		}
		if w.run(30 * time.Second); !n.MeetRecovery(lone.Control) || n.Fatal() != nil {
			t.Errorf("a node with a leader does not dismiss an unfinished recovery. It ends with: %v", n.Fatal())
		}
	}
}
