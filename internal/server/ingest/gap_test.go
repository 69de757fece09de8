package ingest

import (
	"testing"
	"time"
)

func TestOnlyLastingSaturationCausesAGap(t *testing.T) {
	const ms = time.Millisecond
	var s spacing
	now := time.Now()
	for _, step := range []struct {
		name        string
		lasts, took time.Duration
		unanswered  int64
		deferrable  bool
		least, most time.Duration
	}{
		{"busy and quick", 3 * time.Second, 4 * ms, 1000, false, 0, 0},
		{"a hiccup", 80 * ms, 80 * ms, 1000, false, 0, 0},
		{"quick again", time.Second, 4 * ms, 1000, false, 0, 0},
		{"deferred commits", 3 * time.Second, 45 * ms, 1000, true, 0, 0},
		{"far away and idle", 3 * time.Second, 45 * ms, 20, false, 0, 0},
		{"saturated", 9 * time.Second, 45 * ms, 1000, false, 60 * ms, 70 * ms},
		{"overloaded", 9 * time.Second, time.Second, 9000, false, maxGap - minGap, maxGap},
		{"caught up", time.Second, 4 * ms, 20, true, 0, 0},
	} {
		s.unanswered.Store(step.unanswered)
		for end := now.Add(step.lasts); now.Before(end); now = now.Add(ms / 4) {
			s.sample(now.Add(-step.took), now, step.deferrable)
		}
		if gap := s.current(); gap < step.least || gap > step.most {
			t.Errorf("%s: the gap is %v, want %v to %v", step.name, gap, step.least, step.most)
		}
		if gap := s.gapAfter(quickAnswer); gap != 0 {
			t.Errorf("%s: a stream with quick answers has a gap of %v", step.name, gap)
		}
	}
}
