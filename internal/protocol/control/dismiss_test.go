package control_test

import (
	"testing"
	"time"
)

func TestOnlyTheSideThatIsToGoOnDismissesOlderNodes(t *testing.T) {
	for _, fate := range []string{"living", "restarted", "thawed"} {
		for _, side := range []string{"same", "earlier", "later", "marked", "foreign"} {
			for _, called := range []bool{false, true} {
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
				n.AnswerOlder(n.MessageOf(side), called, func(answer []byte) { dismissed = n.IsDismissal(answer) })
				w.run(10 * time.Second)
				if want := side == "same" || called && side != "foreign" && (side == "earlier" || fate == "living"); dismissed != want {
					t.Errorf("a %s node dismisses one of the %s line: %v. That has called: %v", fate, side, dismissed, called)
				}
			}
		}
	}
}

func TestAFinalizedNodeYieldsToASideThatHasGoneOnWithoutIt(t *testing.T) {
	for _, side := range []string{"recovered", "same"} {
		for _, called := range []bool{false, true} {
			n := running(t, 1, 3, 4).nodes[0]
			if side == "same" { // it has taken that side's view from an upgraded node
				n.TakeUnfinalizedState()
			}
			dismissed := false
			n.AnswerOlder(n.MessageOf(side), called, func(answer []byte) { dismissed = n.IsDismissal(answer) })
			if dismissed || n.Fatal() == nil {
				t.Errorf("a node of the %s side is dismissed: %v. This one ends with: %v", side, dismissed, n.Fatal())
			}
		}
	}
}
