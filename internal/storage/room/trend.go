package room

import (
	"math"
	"time"
)

const (
	// trendMemory is the age at which a size counts for about a third of a new one. It spans a day's peak, and its erasures.
	trendMemory = 24 * time.Hour
	// TrendNeeds is how long a Trend must have watched before it knows anything.
	TrendNeeds = time.Minute
)

// Trend fits a line to the sizes of a store by weighted least squares, since merges and erasures make them rise and fall.
type Trend struct {
	first, last time.Duration
	// The sum of the weights, the means of the times in seconds and of the sizes, and the sums of the products of their deviations.
	weight, time, size, timeByTime, timeBySize float64
}

// Add notes the size at a time.
func (t *Trend) Add(at time.Duration, bytes uint64) {
	if t.weight == 0 {
		t.first = at
	}
	kept := math.Exp(-float64(at-t.last) / float64(trendMemory))
	t.last, t.weight = at, kept*t.weight+1
	since := at.Seconds() - t.time
	t.time += since / t.weight
	t.size += (float64(bytes) - t.size) / t.weight
	t.timeByTime = kept*t.timeByTime + since*(at.Seconds()-t.time)
	t.timeBySize = kept*t.timeBySize + since*(float64(bytes)-t.size)
}

// PerDay returns the growth in bytes, if that is known yet.
func (t *Trend) PerDay() (bytes int64, known bool) {
	if t.last-t.first < TrendNeeds {
		return 0, false
	}
	return int64(t.timeBySize / t.timeByTime * (24 * time.Hour).Seconds()), true
}

// Level bounds the size at which a store stops growing under a steady load, if its keys are kept for between two times.
func Level(bytes uint64, perDay int64, shortest, longest time.Duration) (least, most uint64) {
	in := func(d time.Duration) uint64 { return uint64(float64(max(perDay, 0)) * d.Hours() / 24) }
	return max(bytes, in(shortest)), bytes + in(longest+shortest/2) // what has expired is erased within the half
}
