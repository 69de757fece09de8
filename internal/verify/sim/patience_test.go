package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
)

// patientStage has quick disks, so that a commit takes under 2 ms unless it is kept back.
func patientStage(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.missBeat()
	return s
}

// missBeat runs until a wave is over. The events that follow are deferrable, and too old to wait for another beat.
func (s *stage) missBeat() {
	s.Deferrable, s.Lingered, s.SyncTime = 1, 2*limits.Beat, 20*time.Microsecond
	s.Run(2*limits.Beat + 13*ms - s.Nodes[0].clusterTime()%limits.Beat)
}

func (s *stage) wantAnswered(after time.Duration, want bool, answers ...*answer) {
	s.t.Helper()
	s.Run(after)
	for i, a := range answers {
		if got := a.given && a.result == request.Acked; got != want {
			s.t.Fatalf("at %v: event %d acknowledged: %v", s.Now, i, got)
		}
	}
}

func TestDeferrableCommitsShareTheirSyncs(t *testing.T) {
	t.Parallel()
	s := patientStage(t)
	syncs := func() uint64 { return s.home.Syncs + s.backup.Syncs + s.witness.Syncs }
	before := syncs()
	var answers []*answer
	for i := range 6 {
		answers = append(answers, s.submit(s.others[i%2], ev(fmt.Sprint(i), "a", "p", 1)))
		s.wantAnswered(3*ms, false, answers...)
	}
	s.wantAnswered(2*env.TickEvery, true, answers...)
	if got := syncs() - before; got > 6 { // each member may also save the time
		t.Errorf("six commits took %d syncs", got)
	}
}

func TestNobodyWaitsForADeferrableCommit(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*stage){
		"a verdict of another key":  func(s *stage) { s.submit(s.others[1], ev("other", "c", "p", 1)) },
		"the key's next event here": func(s *stage) { s.submit(s.others[0], ev("k", "b", "p", 2)) },
		"a verdict at another host": func(s *stage) { s.submit(s.others[1], ev("k", "c", "p", 2)) },
		"a lookup":                  func(s *stage) { s.others[1].Lookup(Entity, "k", func(request.Monitor, error) {}) },
		"its sender":                func(s *stage) { s.others[0].Hurry() },
		"another sender": func(s *stage) {
			s.Deferrable = 0
			s.submit(s.others[1], ev("other", "a", "p", 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := patientStage(t)
			first := s.submit(s.others[0], ev("k", "a", "p", 1))
			s.wantAnswered(3*ms, false, first)
			interrupt(s)
			s.wantAnswered(3*ms, true, first)
		})
	}
}

func TestPatientHomeStillSyncsForOthers(t *testing.T) {
	t.Parallel()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 12, Timeouts: Timeouts}))
	s.missBeat()
	for i := range 12 { // every home has some to keep back
		s.submit(s.home, ev(fmt.Sprint("deferrable", i), "a", "p", 1))
	}
	s.Run(2 * ms)
	s.wantAnswered(3*ms, true, s.submit(s.backup, ev("urgent", "c", "p", 1)))
}
