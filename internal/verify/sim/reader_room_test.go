package sim

import (
	"errors"
	"io"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

func TestAReaderWithNoRoomGetsNothingWhilePausedAndAllInTheEnd(t *testing.T) {
	t.Parallel()
	s, all := longHistory(t)
	r := s.NewReader(verdict.AllOutcomes, false)
	paused, most, since := false, 0, 0
	r.OnVerdict = func(verdict.Verdict) {
		r.current.feed.Room, paused = func() int { return 0 }, true
		r.current.feed.Pause()
	}
	r.Connect(s.home)
	s.await(10*time.Minute, "the read is complete", func() bool {
		if paused && s.Now%(20*ms) < 10*ms {
			paused, most, since = false, max(most, len(r.Verdicts)-since), len(r.Verdicts)
			s.home.Do(func(*core.Core) { r.current.feed.Resume() })
		}
		return errors.Is(r.Ended, io.EOF)
	})
	if len(r.Verdicts) != all || most > 1000 {
		t.Errorf("%d of %d verdicts came, and %d at once", len(r.Verdicts), all, most)
	}
}
