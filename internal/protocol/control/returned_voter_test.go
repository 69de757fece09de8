package control_test

import (
	"testing"
	"time"
)

// At no time are more than two of the five out.
func TestANodeThatWasAwayHelpsTheGroupOutliveTwoFailures(t *testing.T) {
	w := running(t, 1, 5, 16)
	away := w.voters()[4]
	away.paused = true
	w.run(8 * time.Second)
	voters := w.voters()
	kill(voters[1])
	w.run(500 * ms)
	away.resume()
	w.run(500 * ms)
	kill(voters[2])
	w.run(30 * time.Second)
	if _, err := w.putRules(voters[0], "text"); err != nil {
		t.Fatal(err)
	}
}

// The second voter dies before the node that was away has its vote again.
func TestANodeThatHasOnlyJustReturnedHelpsTheGroupOutliveTwoFailures(t *testing.T) {
	w := running(t, 1, 5, 16)
	away := w.voters()[4]
	away.paused = true
	w.run(8 * time.Second)
	voters := w.voters()
	kill(voters[1])
	w.run(500 * ms)
	away.resume()
	kill(voters[2])
	w.run(30 * time.Second)
	if _, err := w.putRules(voters[0], "text"); err != nil {
		t.Fatal(err)
	}
}

// One of the three returns just as another dies.
func TestANodeThatWasAwayHelpsTheGroupOutliveOneOfThree(t *testing.T) {
	w := running(t, 1, 3, 16)
	voters := w.voters()
	voters[2].paused = true
	w.run(8 * time.Second)
	kill(voters[1])
	voters[2].resume()
	w.run(30 * time.Second)
	if _, err := w.putRules(voters[0], "text"); err != nil {
		t.Fatal(err)
	}
}

// The old process's last answers reach the leader after it has admitted the new one.
func TestAVoterCatchesUpAtANewAddressThoughItsOldProcessAnsweredLast(t *testing.T) {
	w := running(t, 1, 3, 16)
	w.lenient = true
	leader, other, old, moved := w.leader(), w.voters()[1], w.voters()[2], w.add()
	old.paused, moved.name = true, old.name
	w.run(200 * ms)
	moved.start()
	w.run(time.Second)
	old.resume()
	w.until("end of the old process", 5*time.Second, func() bool { return old.Fatal() != nil })
	kill(old, other)
	for range 200 {
		if w.run(10 * ms); w.leader() != leader {
			t.Fatal("the leader has lost its majority")
		}
	}
}
