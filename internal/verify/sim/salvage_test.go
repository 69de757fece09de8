package sim

import (
	"testing"

	"rove.example/rove/internal/model/verdict"
)

// The home logs the answer while it reaches nobody, and never comes back.
func TestSalvagePrintsNoPassThatWasNeverCommitted(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent)
	s.Run(500 * ms)
	s.home.Cut(true, true)
	s.submit(s.home, answerEvent)
	s.Run(200 * ms)
	s.home.Kill()
	s.Run(raceWithin + promisedLateness)
	s.wantVerdicts("k answered inconclusive overdue")
	if got, undecided := s.home.Salvage(); len(got) != 0 || len(undecided) != 1 {
		t.Errorf("the cluster has published overdue, and its disk has %+v, and undecided %+v", got, undecided)
	}
}

func TestSalvagePrintsAPassThatItsDiskShowsAsCommitted(t *testing.T) {
	s := raceStage(t)
	s.ack(s.home, askEvent, answerEvent)
	s.ack(s.home, ev("k", "other", "s", 1))
	s.home.PowerOff()
	if got, undecided := s.home.Salvage(); len(got) != 1 || got[0].Outcome != verdict.Satisfied || len(undecided) != 0 {
		t.Errorf("the disk has %+v, and undecided %+v", got, undecided)
	}
}
