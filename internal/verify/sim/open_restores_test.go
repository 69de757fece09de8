package sim

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// The trigger's past arrives in time only after the restore.
func TestAnIDHasOneTextBetweenTwoResets(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	judge := func() verdict.Verdict {
		s.ack(s.AnyReady(), ev("k", "c", "s", 3))
		s.Run(s.Pending + markWithin)
		all, err := s.ReadAll()
		i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Rule == "in-order" })
		if err != nil || i < 0 {
			t.Fatalf("the verdicts are %v (%v)", all, err)
		}
		return all[i]
	}
	backup := s.snapshots()
	first := judge()
	s.restartAll(backup, true)
	s.orderedPair()
	second := judge()
	if first.ID() != second.ID() || first.Outcome != verdict.Inconclusive || second.Outcome != verdict.Satisfied {
		t.Errorf("the verdict was %+v, and is %+v", first, second)
	}
	if err := s.unmarked("k"); err != nil {
		t.Error(err)
	}
	s.restartAll(nil, false)
	if third := judge(); third != second {
		t.Errorf("with no reset, %+v has become %+v", second, third)
	}
}

func TestNoTwoRestoresOfOneBackupGiveTheRulesTheSameTag(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	backup, reached := s.backUpStopped(), map[string]bool{}
	for range 50 {
		s.await(time.Minute, "the cluster is whole", s.Healthy)
		s.putRules(edition(len(reached) + 1))
		tag := schema.ETag(uint64(len(s.View().Rules)), s.View().RulesTag)
		if reached[tag] {
			t.Fatalf("restore %d reaches %s again", len(reached), tag)
		}
		reached[tag] = true
		s.putBackDeclared(backup)
	}
}

// Only the second of two restores has the verdict, which the reader had before the first.
func TestAVerdictThatALaterRestoreBringsBackComesAgainOnlyAfterA410(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	reader, older := s.NewReader(violations, false), s.snapshots()
	s.violate("k", 1)
	newer := s.snapshots()
	s.wantRead(reader, 0, map[string]int{"k": 1})
	first := reader.Verdicts
	s.restartAll(older, true)
	s.wantRead(reader, 1, map[string]int{})
	s.restartAll(newer, true)
	s.wantRead(reader, 1, map[string]int{"k": 1})
	if slices.ContainsFunc(reader.Verdicts, func(v verdict.Verdict) bool { return !slices.Contains(first, v) }) {
		t.Errorf("the reader had %v, and now gets %v", first, reader.Verdicts)
	}
}
