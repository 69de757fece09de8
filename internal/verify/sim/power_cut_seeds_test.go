package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// In this seed a spare starts with verdicts in its log that it had written, and not yet synced, when all nodes lost power.
func TestAVerdictFromJustAsAThirdHolderReturnsIsOnThreeDisks(t *testing.T) {
	t.Parallel()
	if err := RunSeed(9804224, nil); err != nil {
		t.Error(err)
	}
}

// In this seed a node outside the backup starts in time for the last ping of a leader that has lost power.
func TestASecondRestoreThatLosesPowerBringsNoLaterRulesBack(t *testing.T) {
	t.Parallel()
	if err := RunDisasters(9806015, nil); err != nil {
		t.Error(err)
	}
}

// A spare has no tables, so a verdict that it has applied is only in its log.
func TestTheLedgerCountsTheLogThatASpareStartsWith(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.witness.PowerOff()
	for i := range uint64(2) { // the second tells the spare that the first is committed
		s.ack(s.home, event.Event{Entity: Entity, Key: string(rune('a' + i)), ID: event.ID{Source: "s", Seq: 1}, Dropped: true})
		s.Run(50 * ms)
	}
	s.WatchDisks()
	r := s.NewReader(verdict.AllOutcomes, true)
	r.Connect(s.home)
	s.await(time.Second, "both verdicts are published", func() bool { return len(r.Verdicts) == 2 })
}
