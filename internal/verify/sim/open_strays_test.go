package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
)

func TestAReturningDiskHandsOverOpenVerdictsThatArePastTheRetention(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	*s.OpenExpires = false
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	open := slices.DeleteFunc(s.verdictsAt(s.home), func(v verdict.Verdict) bool { return !v.Open() })
	s.recoverAt(s.witness)
	s.JumpClocks(s.Retain)
	s.Run(s.Retain / 4)
	s.rejoin(nil)
	s.Run(10 * time.Second)
	all, _ := s.ReadAll()
	if gone := slices.DeleteFunc(slices.Clone(open), func(v verdict.Verdict) bool { return slices.Contains(all, v) }); len(gone) > 0 || len(open) == 0 {
		t.Errorf("%d of %d open verdicts are gone", len(gone), len(open))
	}
}

func TestAnOlderCopyKeepsItsOpenVerdictsPastTheRetention(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	*s.OpenExpires = false
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	wantKept := s.published()
	s.returnWithoutACopy(s.backup, (*Node).Kill, func(*Node) {})
	s.JumpClocks(s.Retain)
	s.Run(70 * time.Second) // until its node has swept it
	destroy(s.home, s.witness)
	s.Net.Dropped = nil
	s.startAllBut()
	s.Run(10 * time.Second)
	s.recoverAt(s.backup)
	wantKept()
}
