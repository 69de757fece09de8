package ingest

import (
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	// A node is saturated while it has saturatedEvents unanswered, and its median frame takes over quickAnswer.
	// The gap is then twice the time beyond that, if this is at least minGap.
	saturatedEvents = 256
	quickAnswer     = 10 * time.Millisecond
	minGap, maxGap  = 5 * time.Millisecond, limits.BatchGap
	// One in sampleEvery frames is timed, or every one while there is a gap. Each moves the median by one of its medianSteps.
	sampleEvery, medianSteps = 8, 32
	// The gap rises to its aim in about riseTime, so that a hiccup does not cause one, and falls in about fallTime.
	riseTime, fallTime = 2 * time.Second, 250 * time.Millisecond
	// A stream's longest time shrinks by one part in tookDecay with each frame.
	tookDecay = 8
	// worthAWrite is how many answers are written whatever the gap, so that a client's window stays open.
	worthAWrite = 64
)

// spacing chooses the gap: the time that streams should leave between their writes, in both directions. A write costs
// more than several events, so a saturated node catches up sooner with fewer. See journal/spacing-writes.md.
type spacing struct {
	gap, linger atomic.Int64
	unanswered  atomic.Int64 // events

	mu               sync.Mutex
	median, smoothed time.Duration
	adjustedAt       time.Time
}

func (s *spacing) current() time.Duration { return time.Duration(s.gap.Load()) }

// gapAfter returns the gap for a stream whose latest frames took up to so long. One that goes ahead of the backlog keeps its speed.
func (s *spacing) gapAfter(took time.Duration) time.Duration {
	return min(s.current(), max(took-quickAnswer, 0).Truncate(minGap))
}

// sample takes note of a timed frame's last answer. A deferrable frame's time says nothing of the load.
func (s *spacing) sample(began, now time.Time, deferrable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch step := max(s.median, quickAnswer) / medianSteps; {
	case deferrable:
	case now.Sub(began) < s.median:
		s.median -= step
	default:
		s.median += step
	}
	elapsed := now.Sub(s.adjustedAt)
	if elapsed < limits.Tick {
		return
	}
	var aim time.Duration
	if s.unanswered.Load() >= saturatedEvents {
		aim = min(2*max(s.median-quickAnswer, 0), maxGap)
	}
	share := float64(limits.Tick) / float64(riseTime)
	if aim < s.smoothed {
		share = min(float64(elapsed)/float64(fallTime), 1)
	}
	s.adjustedAt, s.smoothed = now, s.smoothed+time.Duration(share*float64(aim-s.smoothed))
	s.gap.Store(int64(s.smoothed.Truncate(minGap)))
}

// UseGaps says that the client has asked for Gap frames.
func (st *Stream) UseGaps() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.usesGaps = true
}

// SetLinger tells clients how long they may keep events back that can't decide anything, and that nobody waits for.
func (s *Server) SetLinger(linger time.Duration) { s.spacing.linger.Store(int64(linger)) }
