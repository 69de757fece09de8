package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

func TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader(t *testing.T) {
	w, lone := recoverAlone(t, 5)
	w.forked, w.lenient = true, true
	others := w.nodes[1:]
	kill(lone)
	start(others...)
	w.run(30 * time.Second)
	version, err := w.putRules(others[0], "kept")
	if err != nil {
		t.Fatal(err)
	}
	lone.start()
	w.run(time.Minute)
	var broken error
	if m := others[0]; m.Leader() == 0 {
		broken = errors.New(m.Why())
	} else if uint64(len(m.View().Rules)) != version {
		broken = errors.New("acknowledged rules are lost")
	}
	known.Bug(t, broken, "it needs 1 of its voters")
}
