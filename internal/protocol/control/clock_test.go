package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/control"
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
	if w.settle(); cut.Control != process {
		t.Error("the node that was cut off has started again")
	}
}

// The survivor has not started again on the word of a disk, and soon has the newest state, so it can win the election.
func TestASurvivorThatIsElectedGivesTheClusterNoTime(t *testing.T) {
	for seed := range uint64(4) {
		w := running(t, seed, 5, 16)
		w.lenient = true
		survivor, others := w.nodes[0], w.nodes[1:]
		w.isolate(survivor, true, true)
		kill(others...)
		w.run(time.Minute)
		start(others...)
		w.until("leader", 10*time.Second, func() bool { return others[0].Why() == "" })
		w.run(500 * ms)
		if _, err := w.putRules(others[0], "saved at once"); err != nil { // so the state that it fetches is as new as any log
			t.Fatal(err)
		}
		w.run(20 * ms)
		before, since := others[0].clock, w.now
		kill(others...)
		w.isolate(survivor, false, false)
		start(others...)
		for _, m := range others {
			m.SetDiskStalled(true) // so it votes, and does not stand
		}
		w.run(3 * time.Second)
		for _, m := range others {
			m.SetDiskStalled(false)
		}
		w.settle()
		if gain := w.leader().clock - before - (w.now - since); gain > 100*ms {
			t.Errorf("seed %d: cluster time has gained %v", seed, gain)
		}
	}
}

// It does not count its pause. If it gave the cluster its time before the others had spoken, they would be ahead of it.
func TestALeaderThatIsPausedAsItStartsTakesTheOthersTime(t *testing.T) {
	pauseAStartingLeader(t, 3, func(w *world) []*machine { return w.nodes })
}

func TestALeaderThatIsPausedAsItStartsTakesTheTimeOfThoseThatWorkedOn(t *testing.T) {
	pauseAStartingLeader(t, 8, (*world).voters)
}

func pauseAStartingLeader(t *testing.T, nodes int, restarted func(*world) []*machine) {
	t.Helper()
	for seed := range uint64(8) {
		w := running(t, seed, nodes, 16)
		w.delay = 20 * ms
		before, since, voters := w.leader().clock, w.now, restarted(w)
		start(voters...)
		var elected *machine
		for elected == nil && w.now < since+5*time.Second {
			w.run(ms / 10)
			if i := slices.IndexFunc(voters, func(m *machine) bool { return m.Leader() != 0 }); i >= 0 {
				elected = voters[i]
			}
		}
		for _, m := range w.nodes {
			m.SetDiskStalled(m != elected) // so none stands in its place
		}
		elected.paused = true
		w.run(1500 * ms)
		for _, m := range w.nodes {
			m.resume()
		}
		w.settle()
		if lost := w.now - since - (w.leader().clock - before); lost > 500*ms {
			t.Errorf("seed %d: cluster time has lost %v", seed, lost)
		}
	}
}

// It learns that its time is ahead only by a round trip, which can end after it has been admitted.
func TestAProcessThatIsAdmittedWhileItChecksItsTimeDoesNotStartAgain(t *testing.T) {
	w := running(t, 1, 4, 16)
	w.lenient = true
	m := w.nodes[slices.IndexFunc(w.nodes, func(m *machine) bool { return !slices.Contains(w.voters(), m) })]
	kill(m) // it misses a term, so nobody takes its time
	w.leader().start()
	w.run(10 * time.Second)
	m.clock += time.Minute
	start(w.nodes...) // a leader that is only starting raises no doubt
	process := m.Control
	w.tap = func(msg []byte) {
		if control.IsClockCheck(msg) {
			clear(msg)
		}
	}
	w.run(1500 * ms)
	w.tap = nil
	w.run(time.Second)
	if w.settle(); m.Control != process {
		t.Error("the process has started again")
	}
}

// The survivor's last message has waited for a link through its pause. An age that spans the time which is then left out must be cut.
func TestAMessageFromBeforeAPauseHidesNoOutage(t *testing.T) {
	hearAnOldMessage(t, 1, (*machine).resume)
}

func TestADeadProcessesLastMessageHidesNoOutage(t *testing.T) {
	hearAnOldMessage(t, 1, (*machine).start)
}

// They come for longer than a leader waits for an answer.
func TestCopiesOfAnOldMessageHideNoOutage(t *testing.T) {
	hearAnOldMessage(t, 30, (*machine).start)
}

func hearAnOldMessage(t *testing.T, copies time.Duration, endPause func(*machine)) {
	t.Helper()
	for seed := range uint64(16) {
		w := running(t, seed, 3, 16)
		w.lenient = true
		survivor, others := w.nodes[0], w.nodes[1:]
		if _, err := w.putRules(survivor, "with deadlines"); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		kill(others...)
		var last []byte
		w.tap = func(msg []byte) { last = msg }
		w.run(7 * time.Second)
		w.tap, survivor.paused = nil, true
		before, since := survivor.Now(survivor.time()), w.now
		start(others...)
		for _, m := range others {
			m.SetDiskStalled(true) // so they elect nobody yet
		}
		w.run(6 * time.Second)
		for _, m := range others {
			for i := range copies {
				w.after(i*100*ms, func() {
					m.do(m.Control, func() { _ = m.Receive(m.time(), slices.Clone(last)) }) // only its time matters
				})
			}
		}
		w.run(0)
		endPause(survivor)
		w.run(20 * ms)
		for _, m := range others {
			m.SetDiskStalled(false)
		}
		w.settle()
		for _, m := range w.nodes {
			if lost, steady := w.now-since-(m.Now(m.time())-before), m.Clock(m.time()).SteadySince; lost > 100*ms && steady < before-time.Second {
				t.Errorf("seed %d: %s has left out %v after %v, and takes its time for steady since %v", seed, m.name, lost, before, steady)
			}
		}
	}
}

// Only a starter stands for election, so it is the survivor's answer that spares the cluster an outage.
func TestVotersThatRestartBesideASurvivorNoteNoOutage(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 3, 16)
		w.lenient, w.delay = true, time.Duration(1+4*seed)*ms
		survivor := w.nodes[0]
		if _, err := w.putRules(survivor, "with deadlines"); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		before := survivor.Now(survivor.time())
		survivor.SetDiskStalled(true)
		start(w.nodes[1:]...)
		w.run(3 * time.Second)
		survivor.SetDiskStalled(false)
		w.settle()
		for _, m := range w.nodes {
			if steady := m.Clock(m.time()).SteadySince; len(m.View().Outages) > 0 || steady > before-time.Second {
				t.Errorf("seed %d: %s has the outages %v, and takes its time for steady since %v", seed, m.name, m.View().Outages, steady)
			}
		}
	}
}

func TestALeaderThatFirstHearsASurvivorAfterItsElectionNotesNoOutage(t *testing.T) {
	for seed := range uint64(8) {
		w := running(t, seed, 8, 16)
		w.lenient = true
		voters := w.voters()
		if _, err := w.putRules(voters[0], "with deadlines"); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		for _, m := range w.nodes {
			if !slices.Contains(voters, m) {
				w.isolate(m, true, true)
			}
		}
		w.run(10 * ms)
		start(voters...)
		w.until("leader", 5*time.Second, func() bool {
			return slices.ContainsFunc(voters, func(m *machine) bool { return m.Leader() != 0 })
		})
		w.heal()
		if w.settle(); len(w.newest.Outages) > 0 {
			t.Errorf("seed %d: the outages are %v", seed, w.newest.Outages)
		}
	}
}
