package archive

import (
	"slices"
	"sort"
	"time"

	"rove.example/rove/internal/model/schema"
)

// A backtest runs by the cluster's clock, which stands in an outage. Each event has its own reading of that. Gaps, breaks and verdicts
// have only the wall clock's times, which a timeline converts. See journal/bugs/backtest-counts-an-outage.md.

const (
	// sameZero is how far the two clocks may drift apart within a stretch.
	sameZero = 100 * time.Millisecond
	// strayBy is how far a reading may lie from its timeline, before its node's clock is taken to have stood still or leapt.
	strayBy = time.Second
)

// stretch is a time in which cluster time ran as the wall clock did. It has the reading at From.
type stretch struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	schema.ClockReading
}

func millis(count int64) time.Duration { return time.Duration(count) * time.Millisecond }

// zero is when its cluster time would have been 0.
func (s *stretch) zero() time.Time { return s.From.Add(-millis(s.Now)) }

// withStretch prolongs a stretch that the list has already. Cluster time is never the faster, so it ran all the way between two such.
func withStretch(all []stretch, s stretch) []stretch {
	zero := s.zero()
	for i := range slices.Backward(all) {
		if old := &all[i]; old.Resumed == s.Resumed && old.zero().Sub(zero).Abs() <= sameZero {
			if old.To = later(old.To, s.To); s.From.Before(old.From) {
				old.Now, old.From = old.Now-old.From.Sub(s.From).Milliseconds(), s.From
			}
			return all
		}
	}
	return append(all, s)
}

func (h *hour) noteClock(at time.Time, reading schema.ClockReading) {
	if at = at.Truncate(time.Millisecond); reading.Now != 0 {
		h.Clock = withStretch(h.Clock, stretch{at, at, reading})
	}
}

// timeline gives running times: those that the wall clock would show if it had stood whenever the cluster's did.
// Where cluster time went back, as in a restore, running time goes on from the latest that was seen. With no readings, it is the wall clock's.
type timeline struct {
	runs []run // in order of their starts and of their ends
	eras []era
}

// era is a time in which cluster time has not gone back. In it, zero is the running time of cluster time 0.
type era struct {
	resumed    int64
	from, zero time.Time
}

// run is a stretch whose running time is behind the wall clock's by so much.
type run struct {
	from, to time.Time
	behind   time.Duration
}

func newTimeline(hours []*hour) *timeline {
	var all []stretch
	for _, h := range hours {
		for _, s := range h.Clock {
			all = withStretch(all, s)
		}
	}
	slices.SortFunc(all, func(s, t stretch) int { return s.From.Compare(t.From) })
	t := &timeline{}
	var reached, wall time.Time
	for _, s := range all {
		from, resumed := s.From, millis(s.Resumed)
		zero, known := t.zeroOf(s.Resumed, s.From)
		if !known || s.From.After(wall) && reached.Sub(zero.Add(millis(s.Now))) > strayBy { // the same backup may be restored again
			if zero = s.zero(); len(t.eras) > 0 {
				zero = later(t.eras[len(t.eras)-1].zero, reached.Add(-resumed))
				from = earlier(from, later(wall, s.zero().Add(resumed)))
			}
			t.eras = append(t.eras, era{s.Resumed, from, zero})
		}
		if s.To.After(wall) { // one that lies within another is of a node whose clock was off
			r := run{from, s.To, s.zero().Sub(zero)}
			t.runs, wall, reached = append(t.runs, r), r.to, later(reached, r.to.Add(-r.behind))
		}
	}
	return t
}

// zeroOf returns that of the era in which a reading was taken.
func (t *timeline) zeroOf(resumed int64, wall time.Time) (zero time.Time, known bool) {
	for _, e := range slices.Backward(t.eras) {
		if e.resumed == resumed && !wall.Before(e.from) {
			return e.zero, true
		}
	}
	return zero, false
}

// between returns the earliest and the latest running time of a moment. They differ where no reading shows when the cluster's clock stood.
func (t *timeline) between(wall time.Time) (earliest, latest time.Time) {
	if len(t.runs) == 0 {
		return wall, wall
	}
	i := sort.Search(len(t.runs), func(i int) bool { return !t.runs[i].to.Before(wall) })
	if i == 0 || i < len(t.runs) && !wall.Before(t.runs[i].from) {
		return wall.Add(-t.runs[i].behind), wall.Add(-t.runs[i].behind)
	}
	last := t.runs[i-1]
	earliest, latest = last.to.Add(-last.behind), wall.Add(-last.behind)
	if i < len(t.runs) {
		next := t.runs[i]
		earliest, latest = later(earliest, wall.Add(-next.behind)), earlier(latest, next.from.Add(-next.behind))
	}
	return earlier(earliest, latest), later(earliest, latest)
}

func (t *timeline) earliest(wall time.Time) time.Time {
	at, _ := t.between(wall)
	return at
}

func (t *timeline) latest(wall time.Time) time.Time {
	_, at := t.between(wall)
	return at
}

// wall undoes latest.
func (t *timeline) wall(at time.Time) time.Time {
	if len(t.runs) == 0 {
		return at
	}
	i := sort.Search(len(t.runs), func(i int) bool { return !t.runs[i].to.Before(at.Add(t.runs[i].behind)) })
	if i == len(t.runs) || i > 0 && at.Add(t.runs[i].behind).Before(t.runs[i].from) {
		i--
	}
	return at.Add(t.runs[i].behind)
}

// date returns an event's running time, and how much sooner than its stamp says it may have been emitted.
// A host corrects the stamps of a clock that stood still or leapt only after they are logged. Here too, that doubt counts against the answer.
func (t *timeline) date(a *arrival) (at time.Time, doubt time.Duration) {
	earliest, latest := t.between(a.at)
	zero, known := t.zeroOf(a.stamp.Resumed, a.at)
	if a.stamp.Now == 0 || !known {
		return latest, latest.Sub(earliest)
	}
	switch at = zero.Add(millis(a.stamp.Now)); {
	case earliest.Sub(at) > strayBy:
		return earliest, earliest.Sub(at)
	case at.Sub(latest) > strayBy:
		return at, at.Sub(latest)
	}
	return at, 0
}
