package load

import (
	"maps"
	"slices"
	"time"
)

// Second is one second of the measured window. Its times are for the instances that became decidable in it.
type Second struct {
	Emitted  int64   `json:"emitted"`
	Acked    int64   `json:"acked"`
	Verdicts int     `json:"verdicts"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	Max      float64 `json:"max_ms"`
	// Waits counts a part's times by their microseconds, rounded up to two digits. Among many parts, the worst one's p99 would be the maximum.
	Waits map[int64]int `json:"waits_us,omitempty"`
}

func newSecond(emitted, acked int64, took []time.Duration, ofPart bool) Second {
	s := Second{Emitted: emitted, Acked: acked, Verdicts: len(took)}
	if n := len(took); n > 0 {
		slices.Sort(took)
		s.P50, s.P99, s.Max = milliseconds(took[n/2]), milliseconds(took[n*99/100]), milliseconds(took[n-1])
	}
	if ofPart {
		s.Waits = map[int64]int{}
		for _, d := range took {
			s.Waits[upToTwoDigits(d.Microseconds())]++
		}
	}
	return s
}

func upToTwoDigits(n int64) int64 {
	unit := int64(1)
	for n > 100*unit {
		unit *= 10
	}
	return (n + unit - 1) / unit * unit
}

func (s *Second) merge(o Second) {
	s.Emitted += o.Emitted
	s.Acked += o.Acked
	s.Verdicts += o.Verdicts
	s.Max = max(s.Max, o.Max)
	if o.Verdicts == 0 {
		return
	}
	if s.Waits == nil {
		s.Waits = map[int64]int{}
	}
	for wait, count := range o.Waits {
		s.Waits[wait] += count
	}
	s.P50, s.P99 = s.waitOfRank(s.Verdicts/2), s.waitOfRank(s.Verdicts*99/100)
}

// waitOfRank returns an upper bound, in milliseconds, on the time that has so many before it.
func (s *Second) waitOfRank(rank int) float64 {
	for _, wait := range slices.Sorted(maps.Keys(s.Waits)) {
		if rank -= s.Waits[wait]; rank < 0 {
			return min(float64(wait)/1000, s.Max)
		}
	}
	return s.Max
}
