package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// The node that returns has seen a later term, but its time stood still while it was down.
func TestANodeThatMissedAnElectionTakesNoTimeFromADisk(t *testing.T) {
	w := running(t, 1, 5, 16)
	w.lenient = true
	cut := w.leader()
	w.isolate(cut, true, true)
	w.run(5 * time.Second)
	returning := w.leader()
	kill(returning)
	w.run(10 * time.Second)
	w.isolate(returning, true, true)
	delete(w.cut, [2]*machine{cut, returning})
	delete(w.cut, [2]*machine{returning, cut})
	process := cut.Control
	returning.start()
	w.run(time.Second)
	w.heal()
	var broken error
	if w.settle(); cut.Control != process {
		broken = errors.New("the node that was cut off has started again")
	}
	known.Bug(t, broken)
}
