package room

import (
	"math"
	"testing"
	"time"
)

// stored is the size of a store that gains a byte a second and keeps a share of them for ten days, and the rest for one. It erases twice a day.
func stored(age time.Duration, idle float64) uint64 {
	const day = 24 * time.Hour
	erased := age.Truncate(day / 2)
	return uint64(age.Seconds() - (1-idle)*max(erased-day, 0).Seconds() - idle*max(erased-10*day, 0).Seconds())
}

func TestATrendBoundsTheSizeThatAStoreReaches(t *testing.T) {
	const day = 24 * time.Hour
	for _, idle := range []float64{0, 0.1, 1} {
		var trend Trend
		final := stored(40*day-time.Second, idle)
		for age := time.Duration(0); age < 20*day; age += time.Minute {
			trend.Add(age, stored(age, idle))
			perDay, known := trend.PerDay()
			if known != (age > 0) {
				t.Fatalf("after %v the growth is known: %v", age, known)
			}
			if age%day != day-time.Minute { // just before an erasure
				continue
			}
			if least, most := Level(stored(age, idle), perDay, day, 10*day); least > final || float64(most) < 0.99*float64(final) {
				t.Errorf("with %v idle, after %v: %d to %d, but it reaches %d", idle, age, least, most, final)
			}
			if age < day && math.Abs(float64(perDay)-day.Seconds()) > 1 || age > 19*day && math.Abs(float64(perDay)) > day.Seconds()/20 {
				t.Errorf("with %v idle, after %v it grows by %d a day", idle, age, perDay)
			}
		}
	}
}
