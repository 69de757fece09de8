package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// rowsReadBy counts what a node reads of its tables meanwhile, in bytes. A row of a scan counts as 30.
func rowsReadBy(n *Node, meanwhile func()) int {
	before := n.disk.readBytes + 30*n.disk.scanned
	meanwhile()
	return n.disk.readBytes + 30*n.disk.scanned - before
}

// wantFlat requires that a cost is about the same among four times as many monitors.
func wantFlat(t *testing.T, cost func(thousands int) int) {
	t.Helper()
	if few, many := cost(2), cost(8); many > few*5/4+2000 {
		t.Errorf("%d bytes are read among 2,000 monitors, and %d among 8,000", few, many)
	}
}

func (s *stage) sleepers(thousands int) {
	for i := range thousands {
		s.ackAll(fmt.Sprint("asleep", i, "-"), 1000, "a", 1)
	}
}

func TestASweepReadsOnlyWhatIsDue(t *testing.T) {
	t.Parallel()
	wantFlat(t, func(thousands int) int {
		timeouts := Timeouts
		timeouts.Retain, timeouts.RetainIdle = 24*time.Hour, 720*time.Hour
		s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
		s.sleepers(thousands)
		s.ackAll("due", 50, "end", 1)
		s.outlast(12 * time.Hour)
		s.retain(thousands)
		read := rowsReadBy(s.homeNow(), func() { s.outlast(12 * time.Hour) })
		if _, err := s.lookup(s.home, "due49"); !errors.Is(err, request.ErrNotFound) {
			t.Errorf("a monitor has outlasted its retention (%v)", err)
		}
		s.wantMonitor(s.home, "old0-0-0", request.Ended, 2)
		return read
	})
}

func TestANewHomeDoesNotWalkAFilterAgain(t *testing.T) {
	t.Parallel()
	wantFlat(t, func(thousands int) int {
		s := newStage(t, 3, 1)
		s.sleepers(thousands)
		s.addDrops("asleep0-1")
		s.Run(5 * time.Second)
		defer s.wantVerdicts("asleep0-1 * inconclusive dropped")
		s.home.Kill()
		return rowsReadBy(s.backup, func() { s.Run(1500 * ms) })
	})
}

// The home dies between a suspect's birth and its mark.
func TestAMarkThatTheLastHomeOwedIsGiven(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.addDrops("k")
	s.Run(5 * time.Second)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.ack(s.home, ev("other", "a", "s", 1)) // so that the backup has applied the birth
	destroy(s.home)
	s.Run(markWithin)
	s.wantVerdicts("k * inconclusive dropped")
}

// The scan for a withdrawn rule's deadlines is over long before its home has ended them all.
func TestAWithdrawnRuleKeepsNoMonitorAfterACrash(t *testing.T) {
	t.Parallel()
	const keys = 2000
	s := newStage(t, 3, 1)
	s.putRules("entity: " + Entity + "\nrules: [{name: slow, when: a, expect: b, within: 700h}]\n")
	s.ackAll("k", keys, "a", 1)
	s.withdraw(s.home, "slow")
	before := s.home.applied(0)
	s.await(s.Retain, "the first deadlines are ended", func() bool { return s.home.applied(0) > before+keys/2 })
	s.home.Kill()
	s.Run(5 * time.Second)
	s.outlast(s.RetainIdle)
	s.outlast(s.RetainIdle)
	for i := 0; i < keys; i += 37 {
		s.wantGone(fmt.Sprint("k", i))
	}
}

func TestANewHomeDoesNotWalkTheTombstonesAgain(t *testing.T) {
	t.Parallel()
	wantFlat(t, func(thousands int) int {
		s := newStage(t, 3, 1)
		s.retain(thousands)
		s.outlast(s.Retain)
		s.outlast(s.RetainIdle / 4)
		s.home.Kill()
		return rowsReadBy(s.backup, func() { s.Run(1500 * ms) })
	})
}

func TestABackupReadsNoSmallSleeperThatWakes(t *testing.T) {
	s := sleepingStage(t, 1)
	if read := rowsReadBy(s.backup, func() { s.ackAll("k0-", 1000, "wake", 2); s.Run(time.Second) }); read > 1000 {
		t.Errorf("the backup read %d bytes", read)
	}
	s.CheckCopies()
}

// Their states are too large to be logged whole, so the backup has to fetch them.
func TestWakingLargeSleepersWaitsForNoDisk(t *testing.T) {
	s := sleepingStage(t, 0)
	for i := range 50 * 4 {
		s.ack(s.home, ev(fmt.Sprint("k", i/4), "sleep", fmt.Sprint(i, strings.Repeat("s", 140)), 1))
	}
	s.Run(time.Minute)
	s.ackAll("k", 50, "sleep", 1)
	s.Run(time.Second)
	s.CheckCopies()
}
