package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/pace"
)

// timeBehind returns how long some work takes while events are behind. A busy machine only adds to that, so a test may rely on a lower bound.
func timeBehind(s *Store, work func()) time.Duration {
	s.Pace(disk.Idle)
	s.Pace(disk.Behind)
	began := time.Now()
	work()
	return time.Since(began)
}

func TestBothEndsOfACopyLeaveTheTimeToEventsThatAreBehind(t *testing.T) {
	s := filledStore(Options{fs: vfs.NewMem()}, "data", 1000, 1000)
	defer s.Close()
	var stream []byte
	read := func() {
		from := s.Export([]disk.Space{1}, whole)
		defer from.Close()
		stream = nil
		for last := false; !last; {
			var some []byte
			if some, last = from.Peek(len(stream)); len(some) == 0 {
				doze()
			}
			stream = append(stream, some...)
			from.Discard(len(stream))
		}
	}
	round := 0
	write := func() {
		round++
		to, left := s.Import(freshSpaces(round, 1)), len(stream)
		for part := range slices.Chunk(stream, partBytes) {
			for to.Room() < len(part) {
				doze()
			}
			left -= len(part)
			to.Write(part, left == 0)
		}
		for !must(to.Done()) {
			doze()
		}
	}
	if behind := timeBehind(s, read); behind < 10*time.Millisecond {
		t.Errorf("a megabyte was read in %v", behind)
	}
	if behind := timeBehind(s, write); behind < 2*slowestStart {
		t.Errorf("a megabyte was stored in %v", behind)
	}
	stream = []byte{disk.EndOfRows}
	if behind := timeBehind(s, write); behind < slowestStart {
		t.Errorf("the smallest copy was stored in %v", behind)
	}
}

func TestACopyEndsThoughEventsLeaveNoTimeAtAll(t *testing.T) {
	s := filledStore(Options{fs: vfs.NewMem()}, "data", 100, 1000)
	defer s.Close()
	ended, end := context.WithCancel(t.Context())
	end()
	s.Pace(disk.Behind)
	other := s.budget.Begin()
	other.Prepay(ended, time.Hour, pace.Never)
	from, to := s.Export([]disk.Space{1}, whole), s.Import(freshSpaces(0, 1))
	defer from.Close()
	for offset, last := 0, false; !last; doze() {
		var some []byte
		if some, last = from.Peek(offset); len(some) > 0 {
			to.Write(some, last)
			offset += len(some)
		}
	}
	for !must(to.Done()) {
		doze()
	}
}
