package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/thread"
	"rove.example/rove/internal/verify/crowded"
)

func TestEventsGoFirstAndThenCopiesAndThenMerges(t *testing.T) {
	var a aside
	now := time.Now()
	for _, step := range []struct {
		name                           string
		after                          time.Duration
		copied, needed, copies, merges bool
	}{
		{name: "a copy with cores to spare", copied: true},
		{name: "a backlog during it", needed: true, copies: true, merges: true},
		{name: "its end", after: time.Second, merges: true},
		{name: "more copies", after: time.Minute, copied: true, merges: true},
		{name: "their end", after: copiesOverAfter},
		{name: "a backlog with no copy", needed: true, copies: true, merges: true},
		{name: "the end of that"},
	} {
		now = now.Add(step.after)
		if step.copied {
			a.afterPart()
		}
		a.set(step.needed, now)
		if copies, merges := a.copies.Load(), a.merges.Load(); copies != step.copies || merges != step.merges {
			t.Errorf("at %s, standing aside is %v for copies and %v for merges", step.name, copies, merges)
		}
	}
}

func TestEvenTheSmallestCopyStandsAside(t *testing.T) {
	s := filledStore(Options{fs: vfs.NewMem()}, "data", 1, 1)
	defer s.Close()
	s.StandAside(true)
	took := crowded.Time(func() {
		to := s.Import(freshSpaces(0, 1))
		to.Write([]byte{disk.EndOfRows}, true)
		for done := false; !done; done = must(to.Done()) {
			doze()
		}
	})
	if took < thread.AsideRest {
		t.Errorf("it left a rival only %v", took)
	}
}
